package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapter.SupervisorPatterns;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Creates the files and command lines of Patroni, etcd and HAProxy. */
final class PatroniSetup {
  static final String CONFIGURATION_FILE = "patroni.yml";

  /**
   * etcd has no authentication, so its client and peer ports are not in the topology, and only the
   * trial's namespaces reach them. Its main port serves metrics.
   */
  static final int ETCD_CLIENT_PORT = 2379;

  /** Under {@code log_error_verbosity = verbose}, the SQLSTATE follows the severity. */
  private static final String LOG_PREFIX = "LOG:  (?:[0-9A-Z]{5}: )?+";

  /** The texts by which Patroni logs why it does not promote a node, with their meanings. */
  static final Map<String, String> PROMOTION_OBSTACLES =
      Map.of(
          "My wal position exceeds maximum replication lag",
          "its lag exceeds maximum_lag_on_failover",
          "is behind last known cluster timeline",
          "check_timeline excludes its timeline",
          "because I am not allowed to promote",
          "it has the tag nofailover");

  /**
   * A trial drops the user's {@code log} section, so Patroni logs at INFO. The startup process
   * fails on damaged files, which the restore judges. A reload may raise {@code log_min_messages}.
   */
  static final SupervisorPatterns SUPERVISOR_PATTERNS =
      new SupervisorPatterns(
          Pattern.compile("^postgres: (\\S+: )?checkpointer\\b"),
          Pattern.compile("^postgres: (\\S+: )?wal(writer|receiver)\\b"),
          Pattern.compile("INFO: postmaster pid=(\\d+)"),
          Pattern.compile(
              "INFO: (Demoting self \\(|running pg_rewind from|reinitializing due to)"
                  + "|"
                  + LOG_PREFIX
                  + "startup process .* (signal 6:|exit code 1$)"),
          Pattern.compile("WARNING: Postgresql is not running"),
          Pattern.compile(
              LOG_PREFIX
                  + "(?!startup process .* signal 6:).*\\(PID \\d+\\) was terminated by signal"
                  + "|FATAL:  .*due to unexpected postmaster exit"),
          Pattern.compile(LOG_PREFIX + "starting PostgreSQL "),
          Pattern.compile(LOG_PREFIX + "received \\w+ shutdown request"),
          Pattern.compile(
              LOG_PREFIX
                  + "(database system is shut down|received SIGHUP)"
                  + "|WARNING: Sending SIGKILL to Postmaster"),
          // Patroni starts a stopped server again by itself.
          Pattern.compile("(?!)"));

  private static final int ETCD_PEER_PORT = 2380;
  private static final String ALTERED_FILE = "altered.conf";
  private static final int TIMELINE_DIGIT_COUNT = 8;
  private static final Duration OWN_TIMELINE_TIMEOUT = Duration.ofSeconds(30);
  private static final String ROUTER_FILE = "haproxy.cfg";
  private static final int HEALTH_CHECKS_PER_TTL = 10;

  /**
   * Patroni detaches the server from itself. The first process of a PID namespace adopts the
   * server, so that signals reach the whole node and the server cannot outlive it.
   */
  private static final List<String> NAMESPACE_PREFIX =
      List.of("unshare", "--map-current-user", "--pid", "--ipc", "--mount-proc", "--kill-child");

  /**
   * The namespace's first process: reaps orphans, forwards SIGTERM and exits with Patroni's status.
   * As PID 1, Patroni 3.0.2 logs from a SIGCHLD handler, which can deadlock on its log queue.
   */
  private static final List<String> INIT_PREFIX =
      List.of("sh", "-c", "trap 'kill $!; wait $!; exit $?' TERM; \"$@\" & wait $!", "init");

  private PatroniSetup() {}

  static void writeConfiguration(
      ProcessConfiguration node,
      NodeConfiguration configuration,
      ServerDirectory directory,
      Path serverProgram)
      throws IOException {
    // Outside a network namespace, every local user could connect as the superuser.
    ServerFaults.requireNamespaces(node.plan().settings());
    directory.writeFile(
        CONFIGURATION_FILE,
        Json.getMapper()
            .writerWithDefaultPrettyPrinter()
            .writeValueAsString(
                PatroniConfiguration.createConfiguration(
                    node, configuration, directory, serverProgram)));
    directory.writeFile(ALTERED_FILE, configuration.formatAlteredFile());
  }

  /**
   * Gives the node's own values of ALTER SYSTEM precedence over Patroni's parameters. They are
   * outside the data directory, so a copy or a rewind transfers only the include.
   */
  static void includeAlteredFile(ServerDirectory directory) throws IOException {
    Path file = directory.resolveLocalPath(PostgresqlSetup.PARAMETER_FILE);
    String include = ServerParameters.formatLine("include", "../" + ALTERED_FILE);
    if (Files.exists(file) && !Files.readString(file).contains(include)) {
      directory.writeFile(PostgresqlSetup.PARAMETER_FILE, include + Files.readString(file));
    }
  }

  static List<String> createPatroniCommand(LocalConfiguration machine, String argument) {
    List<String> command = new ArrayList<>(NAMESPACE_PREFIX);
    command.addAll(INIT_PREFIX);
    command.addAll(createCommand(machine, PatroniTool.PATRONI, argument));
    return command;
  }

  /**
   * The variable overrides the file's {@code bin_dir}, so that a restart can upgrade the server.
   */
  static List<String> createNodeCommand(LocalConfiguration machine, Path serverProgram) {
    List<String> command = createPatroniCommand(machine, CONFIGURATION_FILE);
    command.add(command.size() - 2, "PATRONI_POSTGRESQL_BIN_DIR=" + serverProgram.getParent());
    return command;
  }

  /** Returns the command of an etcd member or a router. */
  static List<String> prepareService(ProcessConfiguration process, ServerDirectory directory)
      throws IOException {
    AttemptPlan plan = process.plan();
    ServerFaults.requireNamespaces(plan.settings());
    String name = process.name();
    LocalConfiguration machine = ServerPrograms.loadConfiguration(process);
    if (!PatroniTool.ETCD_MEMBERS.contains(name)) {
      directory.writeFile(ROUTER_FILE, formatRouterFile(plan, plan.getProcess(name)));
      return createCommand(machine, PatroniTool.HAPROXY, "-db", "-f", ROUTER_FILE);
    }
    String clientUrl = formatUrl(plan, name, ETCD_CLIENT_PORT);
    String peerUrl = formatUrl(plan, name, ETCD_PEER_PORT);
    return createCommand(
        machine,
        PatroniTool.ETCD,
        "--name=" + name,
        "--data-dir=etcd",
        "--listen-metrics-urls=http://" + plan.getProcess(name).address(),
        "--listen-client-urls=" + clientUrl,
        "--advertise-client-urls=" + clientUrl,
        "--listen-peer-urls=" + peerUrl,
        "--initial-advertise-peer-urls=" + peerUrl,
        PatroniTool.ETCD_MEMBERS.stream()
            .map(member -> member + "=" + formatUrl(plan, member, ETCD_PEER_PORT))
            .collect(Collectors.joining(",", "--initial-cluster=", "")));
  }

  /**
   * Patroni rewinds a node itself. One that does not catch up within {@code failover.deadline}
   * loses its data, and Patroni then copies the leader's.
   */
  static void restoreNode(RestoreRequest request, ServerDirectory directory, SqlSessionPool pool)
      throws IOException {
    new PatroniSyncKey(request).correctLeader();
    // A diverged standby also streams at each retry, but only the WAL before the fork.
    String target =
        pool.runQuery(
            request.primary(),
            PostgresqlObserver.STATUS_TIMEOUT,
            session -> session.queryText("SELECT pg_current_wal_flush_lsn()"));
    String query =
        "SELECT 1 FROM pg_stat_replication WHERE application_name = ? AND state IN ('catchup', 'streaming') AND sent_lsn >= ?::pg_lsn";
    Polling.Condition<IOException> replicating =
        () ->
            !pool.runQuery(
                    request.primary(),
                    PostgresqlObserver.STATUS_TIMEOUT,
                    session -> session.queryRows(query, request.node().name(), target))
                .isEmpty();
    if (request.process().startProcess()
        && Polling.waitUntil(request.node().plan().settings().failover().deadline(), replicating)) {
      return;
    }
    // The data is deleted only while there is a primary to copy.
    if (!pool.runQuery(request.primary(), PostgresqlObserver.STATUS_TIMEOUT, WalState::queryState)
        .writable()) {
      throw new IOException(request.primary() + " is no longer the primary");
    }
    if (isAnswering(pool, request.node().name()) || startOnOwnTimeline(request, directory, pool)) {
      RestoreCheck.reportDamage(request);
    } else {
      request.reportObservation(
          RestoreObservation.Kind.UNREADABLE,
          0,
          "Patroni did not start its server within failover.deadline");
    }
    request.stopForRebuild(new IOException("Patroni did not make it a standby"));
    directory.deleteRecursively(PostgresqlSetup.DATA_DIRECTORY);
    request.process().startOrThrow();
  }

  /**
   * Returns whether the server starts on its own timeline. Patroni starts it on the latest one,
   * which an intact server refuses if it has a checkpoint after the fork.
   */
  private static boolean startOnOwnTimeline(
      RestoreRequest request, ServerDirectory directory, SqlSessionPool pool) throws IOException {
    request.process().killProcess();
    deleteLaterTimelines(directory);
    return request.process().startProcess()
        && Polling.<IOException>waitUntil(
            OWN_TIMELINE_TIMEOUT, () -> isAnswering(pool, request.node().name()));
  }

  /**
   * Deletes the history files of the timelines after that of the last WAL segment. With another
   * {@code recovery_target_timeline} than {@code latest}, Patroni would keep restarting the server.
   */
  private static void deleteLaterTimelines(ServerDirectory directory) throws IOException {
    String walDirectory = PostgresqlSetup.DATA_DIRECTORY + "/pg_wal";
    if (!Files.isDirectory(directory.resolveLocalPath(walDirectory))) {
      return;
    }
    List<Path> segments = directory.listFiles(walDirectory, "[0-9A-F]{24}");
    for (Path history : directory.listFiles(walDirectory, "[0-9A-F]{8}\\.history")) {
      if (!segments.isEmpty() && parseTimeline(history) > parseTimeline(segments.get(0))) {
        Files.delete(history);
      }
    }
  }

  private static long parseTimeline(Path walFile) {
    return Long.parseLong(walFile.toFile().getName().substring(0, TIMELINE_DIGIT_COUNT), 16);
  }

  private static boolean isAnswering(SqlSessionPool pool, String node) {
    try {
      pool.runQuery(node, PostgresqlObserver.STATUS_TIMEOUT, WalState::queryState);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static List<String> createCommand(
      LocalConfiguration machine, String tool, String... arguments) {
    return createCommand(ServerPrograms.findTool(tool, machine).toString(), arguments);
  }

  /** The tools get an empty environment, because variables would override their configuration. */
  static List<String> createCommand(String program, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "env",
                "-i",
                "LANG=C.UTF-8",
                "PATH=" + System.getenv().getOrDefault("PATH", "/usr/bin:/bin"),
                program));
    command.addAll(List.of(arguments));
    return command;
  }

  static String formatUrl(AttemptPlan plan, String member, int port) {
    return "http://" + plan.getProcess(member).address().host() + ":" + port;
  }

  private static String formatRouterFile(AttemptPlan plan, ProcessPlan router) throws IOException {
    long intervalMillis =
        plan.settings().failover().detectionTimeout().toMillis() / HEALTH_CHECKS_PER_TTL;
    StringBuilder text =
        new StringBuilder(
            """
            listen primary
              bind %s
              mode tcp
              timeout connect 4s
              timeout client 30m
              timeout server 30m
              option httpchk OPTIONS /primary
              default-server check inter %sms fall 3 rise 2 on-marked-down shutdown-sessions
            """
                .formatted(requireNumeric(router.address()), intervalMillis));
    for (ProcessPlan node : plan.getProcesses(Role.DATABASE)) {
      text.append(
          "  server %s %s port %s\n"
              .formatted(
                  node.name(),
                  requireNumeric(node.address()),
                  node.resolvePort(PatroniTool.API_PORT).port()));
    }
    return text.toString();
  }

  /** The plan arrives over the network, and must not add a line to a file. */
  static Endpoint requireNumeric(Endpoint address) throws IOException {
    if (!address.host().matches("[0-9.]+")) {
      throw new IOException("the address " + address + " is not an IPv4 address");
    }
    return address;
  }
}
