package org.lossmeter.adapters.redis;

import java.util.Locale;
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

  private RedisFormat() {}

  @Override
  public String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace("slave", "replica");
  }

  @Override
  protected boolean isReserved(String name) {
    return RESERVED_NAME.matcher(name).matches();
  }
}
