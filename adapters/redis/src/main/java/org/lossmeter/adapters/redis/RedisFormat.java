package org.lossmeter.adapters.redis;

import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.lossmeter.adapters.configuration.ConfigurationFormat;

/** The parameters of redis.conf that lossmeter keeps from its servers. */
final class RedisFormat extends ConfigurationFormat {
  static final RedisFormat INSTANCE = new RedisFormat();

  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          "port|dir|.*(file|filename|dirname)|daemonize|supervised|protected-mode|include|loadmodule"
              + "|(master|primary)?user|rename-command|replicaof|sentinel|.*proc-title.*|replica-serve-stale-data"
              + "|(bind|unixsocket|replica-announce-).*|(tls|rdma|socket|syslog|cluster|enable|search|ts|bf|cf)-.*");

  /** The only directives that a trial may drop from a user's file. */
  private static final Pattern ISOLATED_NAME =
      Pattern.compile(
          "port|bind|bind-source-addr|unixsocket(group|perm)?|socket-mark-id|protected-mode|replicaof|replica-announce-(ip|port)"
              + "|dir|dbfilename|appendfilename|appenddirname|pidfile|logfile|syslog-(enabled|ident|facility)"
              + "|daemonize|supervised|set-proc-title|proc-title-template|enable-(debug-command|module-command|protected-configs)"
              + "|requirepass|(master|primary)(auth|user)|user|aclfile|rename-command|replica-serve-stale-data"
              + "|loadmodule|(search|ts|bf|cf)-.*|.*\\..*|(tls|rdma|cluster)-.*");

  /**
   * The isolated directives that the reply to {@code CONFIG GET} lacks without a module, or in
   * Redis 6.
   */
  private static final Pattern UNLISTED_NAME =
      Pattern.compile(
          "user|rename-command|replicaof|cluster-config-file|loadmodule|(search|ts|bf|cf)-.*|.*\\..*");

  private static final Map<String, String> ALIASES =
      Map.of(
          "lua-time-limit", "busy-reply-threshold",
          "lua-enable-deprecated-api", "lua-enable-insecure-api",
          "slowlog-log-slower-than", "commandlog-execution-slower-than",
          "slowlog-max-len", "commandlog-slow-execution-max-len");

  private RedisFormat() {}

  /** Returns one key for all names of a parameter. */
  String resolveAlias(String name) {
    String normalized = normalizeName(name).replace("ziplist", "listpack");
    return ALIASES.getOrDefault(normalized, normalized);
  }

  /**
   * Returns whether the canonical {@code name} is known to set only an identity or an outside
   * resource.
   */
  boolean isIsolated(String name) {
    return ISOLATED_NAME.matcher(name).matches();
  }

  /**
   * Returns whether a server with {@code parameters} accepts the isolated directive {@code name}.
   */
  boolean isKnownToServer(String name, Map<String, String> parameters) {
    // The trial's server may be built without the transport of the user's.
    String transport = name.replaceFirst("^(tls|rdma)-.*", "$1-port");
    return parameters.containsKey(name)
        || UNLISTED_NAME.matcher(name).matches()
        || (name.matches("(tls|rdma)-.*") && !parameters.containsKey(transport));
  }

  @Override
  public String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace("slave", "replica");
  }

  @Override
  protected boolean isReserved(String name) {
    return RESERVED_NAME.matcher(name).matches();
  }
}
