package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.server.ServerRecovery;
import org.lossmeter.adapters.server.ServerSetup;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Failures;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** Writes the configuration file of a server or a Sentinel. Both keep their role in that file. */
final class RedisSetup implements ServerSetup {
  /** Nothing listens on port 0, so a replica of it neither receives nor accepts writes. */
  static final Endpoint NO_UPSTREAM = new Endpoint("127.0.0.1", 0);

  private static final String FILE_NAME = "server.conf";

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
      lines.addAll(sentinel ? listSentinelLines(node) : listServerLines(node));
      directory.writeFile(FILE_NAME, String.join("\n", lines) + "\n");
    } else if (!sentinel) {
      resetChangedSettings(node, directory);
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
      request.reportObservation(
          RestoreObservation.Kind.UNREADABLE, 0, Failures.describeFailure(damage));
      request.stopForRebuild(damage);
      eraseData(request.node(), directory);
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

  /**
   * A server keeps its configuration file, and with it its role. That file is all the data of a
   * Sentinel.
   */
  @Override
  public void eraseData(ProcessConfiguration node, ServerDirectory directory) throws IOException {
    boolean server = node.plan().getProcess(node.name()).role() == Role.DATABASE;
    // The names of the data files depend on the version, so only the retained file is named.
    for (Path file : directory.listFiles("", ".*")) {
      if (!server || !file.endsWith(FILE_NAME)) {
        directory.deleteRecursively(file.toFile().getName());
      }
    }
  }

  @Override
  public boolean isConfigurationFile(Path file) {
    return file.equals(Path.of(FILE_NAME));
  }

  @Override
  public Path findLogFile(ServerDirectory directory) throws IOException {
    return AppendOnlyFile.findNewestFile(directory);
  }

  @Override
  public long findLogStart(Path logFile) throws IOException {
    return AppendOnlyFile.findFirstCommand(logFile);
  }

  private static String formatUpstream(Endpoint upstream) {
    return "replicaof " + quoteValue(upstream.host()) + " " + upstream.port();
  }

  private static List<String> listSentinelLines(ProcessConfiguration process) throws IOException {
    List<String> lines = new ArrayList<>(List.of("sentinel resolve-hostnames yes"));
    SentinelOptions.readOptions(
            process.plan().settings(), ServerPrograms.loadConfiguration(process))
        .processLines()
        .forEach(line -> lines.add(line.text()));
    return lines;
  }

  private static List<String> listServerLines(ProcessConfiguration process) throws IOException {
    AttemptPlan plan = process.plan();
    String node = process.name();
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
    listParameterLines(process).forEach(line -> lines.add(line.text()));
    return lines;
  }

  /** A failover tool's CONFIG REWRITE also stores the value of a change-setting step. */
  private static void resetChangedSettings(ProcessConfiguration node, ServerDirectory directory)
      throws IOException {
    for (String name : RedisFormat.INSTANCE.listChangedNames(node.plan().settings())) {

      directory.writeFile(
          FILE_NAME,
          Stream.concat(
                  Files.readAllLines(directory.resolveLocalPath(FILE_NAME)).stream()
                      .filter(
                          line -> !RedisFormat.INSTANCE.normalizeName(line).startsWith(name + " ")),
                  listParameterLines(node).stream()
                      .filter(line -> line.getName().equals(name))
                      .map(RedisLine::text))
              .collect(Collectors.joining("\n", "", "\n")));
    }
  }

  private static String quoteValue(String value) {
    return '"' + HexFormat.of().withPrefix("\\x").formatHex(value.getBytes(UTF_8)) + '"';
  }

  private static List<RedisLine> listParameterLines(ProcessConfiguration node) throws IOException {
    return ServerLines.readLines(
            node.plan().settings(), ServerPrograms.loadConfiguration(node), node.name())
        .listAppliedLines();
  }
}
