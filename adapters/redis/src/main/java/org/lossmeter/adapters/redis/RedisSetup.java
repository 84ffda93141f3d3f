package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.server.ServerRecovery;
import org.lossmeter.adapters.server.ServerSetup;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** Writes the configuration file of a server or a Sentinel. Both keep their role in that file. */
final class RedisSetup implements ServerSetup {
  /** Nothing listens on port 0, so a replica of it neither receives nor accepts writes. */
  static final Endpoint NO_UPSTREAM = new Endpoint("127.0.0.1", 0);

  private static final String FILE_NAME = "server.conf";

  /** None of these names a path, loads code, evicts keys or changes a role or an account. */
  private static final Pattern ALLOWED_NAME =
      Pattern.compile(
          "appendonly|appendfsync|no-appendfsync-on-rewrite|save|hz|io-threads|loglevel|maxclients|maxmemory"
              + "|client-output-buffer-limit|replica-priority|stop-writes-on-bgsave-error"
              + "|(aof|auto-aof|repl|min-replicas|list|lazyfree|tcp)-[a-z-]+");

  private static final Pattern ALLOWED_VALUE = Pattern.compile("[A-Za-z0-9 -]*");

  /**
   * Returns the parameters that follow from {@code settings}, or throws a {@link UsageException}.
   */
  static SortedMap<String, String> deriveParameters(TrialSettings settings) {
    validateSettings(settings.database().settings());
    AckPoint ackPoint = settings.replication().ackPoint();
    SortedMap<String, String> parameters = new TreeMap<>();
    parameters.put("save", "");
    parameters.put(RedisConfiguration.APPEND_ONLY, "yes");
    parameters.put(
        RedisConfiguration.APPEND_FSYNC, ackPoint == AckPoint.FSYNC ? "always" : "everysec");
    parameters.put("repl-diskless-sync-delay", "0");
    parameters.put("repl-backlog-size", "64mb");
    parameters.putAll(settings.database().settings());
    SettingConflict conflict = new RedisConfiguration(parameters).findConflict(settings);
    if (conflict != null) {
      throw conflict.toUsageException();
    }
    return parameters;
  }

  private static void validateSettings(Map<String, String> settings) {
    settings.forEach(
        (name, value) -> {
          if (!ALLOWED_NAME.matcher(name).matches()) {
            throw new UsageException(
                "database.settings."
                    + name
                    + " is not supported; the name must match "
                    + ALLOWED_NAME);
          }
          if (!ALLOWED_VALUE.matcher(value).matches()) {
            throw new UsageException(
                "database.settings."
                    + name
                    + " may contain only letters, digits, spaces and hyphens");
          }
        });
  }

  static String formatProgramName(String type) {
    return type + "-server";
  }

  @Override
  public List<String> prepareServer(ProcessConfiguration node, ServerDirectory directory)
      throws IOException {
    TrialSettings settings = node.plan().settings();
    boolean sentinel = node.plan().getProcess(node.name()).role() == Role.FAILOVER_MANAGER;
    if (!Files.exists(directory.resolveLocalPath(FILE_NAME))) {
      List<String> lines = new ArrayList<>();
      lines.add("bind " + quoteValue(node.bindHost()));
      lines.addAll(listPortLines(node, directory));
      lines.add("requirepass " + quoteValue(node.plan().token()));
      lines.add("set-proc-title no");
      lines.addAll(
          sentinel
              ? List.of("sentinel resolve-hostnames yes")
              : listServerLines(node.plan(), node.name()));
      directory.writeFile(FILE_NAME, String.join("\n", lines) + "\n");
    }
    List<String> command = new ArrayList<>();
    command.add(
        ServerPrograms.findProgram(node, formatProgramName(settings.database().type())).toString());
    command.add(directory.resolveServerPath(FILE_NAME));
    if (sentinel) {
      command.add("--sentinel");
    } else if (settings.failover().hasBuiltinManager() && !settings.failover().restartAsPrimary()) {
      // Overrides the role in the file, so that a restarted node waits for the failover manager.
      command.addAll(
          List.of("--replicaof", NO_UPSTREAM.host(), Integer.toString(NO_UPSTREAM.port())));
    }
    return command;
  }

  /**
   * A replica with another history resynchronizes itself. One whose files do not load starts
   * without them.
   */
  @Override
  public void restoreServer(RestoreRequest request, ServerDirectory directory) throws IOException {
    String node = request.node().name();
    if (!request.process().isRunning()) {
      request.process().killProcess();
      Endpoint upstream = request.node().plan().resolveRoute(node, request.primary());
      // The last directive wins.
      directory.writeFile(
          FILE_NAME,
          Files.readString(directory.resolveLocalPath(FILE_NAME))
              + "\n"
              + formatUpstream(upstream)
              + "\n");
    }
    RedisConnector connector = new RedisConnector(request.context());
    Polling.Condition<IOException> loaded =
        () -> connector.queryInfo(node).getText("loading").equals("0");
    try {
      ServerRecovery.startServer(request.process(), loaded);
    } catch (IOException damage) {
      request.stopForRebuild(damage);
      directory.deleteRecursively("appendonlydir");
      directory.deleteRecursively("dump.rdb");
      ServerRecovery.startServer(request.process(), loaded);
    }
  }

  private static List<String> listPortLines(ProcessConfiguration node, ServerDirectory directory) {
    int port = node.plan().getProcess(node.name()).address().port();
    if (!node.plan().settings().database().tls()) {
      return List.of("port " + port);
    }
    String certificate = quoteValue(directory.resolveServerPath(ServerDirectory.CERTIFICATE_FILE));
    return List.of(
        "port 0",
        "tls-port " + port,
        "tls-cert-file " + certificate,
        "tls-ca-cert-file " + certificate,
        "tls-key-file " + quoteValue(directory.resolveServerPath(ServerDirectory.KEY_FILE)),
        "tls-auth-clients no",
        "tls-replication yes");
  }

  private static String formatUpstream(Endpoint upstream) {
    return "replicaof " + quoteValue(upstream.host()) + " " + upstream.port();
  }

  private static List<String> listServerLines(AttemptPlan plan, String node) {
    TrialSettings settings = plan.settings();
    List<String> lines = new ArrayList<>();
    lines.add("masterauth " + quoteValue(plan.token()));
    // A Sentinel dials the address that a replica announces, and must do so through its link proxy.
    Endpoint announced = plan.resolveRoute(Sentinel.PROCESS_NAME, node);
    lines.add("replica-announce-ip " + quoteValue(announced.host()));
    lines.add("replica-announce-port " + announced.port());
    String firstPrimary = Role.DATABASE.formatName(1);
    boolean builtinManager = settings.failover().hasBuiltinManager();
    if (builtinManager || !node.equals(firstPrimary)) {
      Endpoint upstream = builtinManager ? NO_UPSTREAM : plan.resolveRoute(node, firstPrimary);
      lines.add(formatUpstream(upstream));
    }
    deriveParameters(settings)
        .forEach(
            (name, value) -> lines.add(name + " " + (value.isBlank() ? quoteValue("") : value)));
    return lines;
  }

  private static String quoteValue(String value) {
    return '"' + HexFormat.of().withPrefix("\\x").formatHex(value.getBytes(UTF_8)) + '"';
  }
}
