package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapter.SupervisorPatterns;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.server.ServerSetup;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/**
 * Creates a node's data directory. The nodes must share a system identifier, so the first node runs
 * initdb and the others copy it once it has started.
 */
final class PostgresqlSetup implements ServerSetup {
  /** Relative to the data directory, which is the server's working directory. */
  static final String PASSWORD_FILE_PATH = "../passwords";

  /** A slot with this prefix retains the WAL that a new copy needs until it streams. */
  static final String COPY_SLOT_PREFIX = "lossmeter_copy_";

  static final String CONFIGURATION_FILE = "postgresql.conf";
  static final String DATA_DIRECTORY = "data";
  static final String STANDBY_FILE = DATA_DIRECTORY + "/standby.signal";
  static final String PARAMETER_FILE = DATA_DIRECTORY + "/postgresql.auto.conf";
  private static final String LOCK_FILE = DATA_DIRECTORY + "/postmaster.pid";
  private static final String SERVICE_FILE = "pg_service.conf";
  private static final String FIRST_NODE = Role.DATABASE.formatName(1);
  private static final Duration FIRST_NODE_TIMEOUT = Duration.ofSeconds(60);

  /**
   * The only role that can log in is no superuser, so the attempt's token does not let its holder
   * run programs on the machine. Patroni queries that role's database as the superuser, whose fixed
   * {@code search_path} excludes the role's functions and operators.
   */
  private static final String SETUP_SCRIPT =
      """
      CREATE ROLE lossmeter LOGIN REPLICATION PASSWORD '%s' IN ROLE pg_monitor
      GRANT EXECUTE ON FUNCTION pg_promote, pg_reload_conf, pg_wal_replay_pause, \
      pg_wal_replay_resume TO lossmeter
      ALTER DATABASE postgres OWNER TO lossmeter
      ALTER ROLE postgres SET search_path = pg_catalog
      %s
      GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA public TO lossmeter
      """;

  /**
   * What pg_rewind and {@link PatroniSettings} need. The functions reach only the data directory.
   */
  private static final String FILE_ACCESS_SCRIPT =
      """
      GRANT EXECUTE ON FUNCTION pg_read_file(text, bigint, bigint, boolean) TO lossmeter
      GRANT EXECUTE ON FUNCTION pg_ls_dir(text, boolean, boolean), pg_stat_file(text, boolean), \
      pg_read_binary_file(text), pg_read_binary_file(text, bigint, bigint, boolean) TO lossmeter
      """;

  @Override
  public List<String> prepareServer(ProcessConfiguration node, ServerDirectory directory)
      throws IOException {
    // The token is the password, and becomes part of a script that a superuser runs.
    if (!node.plan().token().matches("[\\w-]+")) {
      throw new IOException("the token of the attempt must match [A-Za-z0-9_-]+");
    }
    if (node.plan().getProcess(node.name()).role() != Role.DATABASE) {
      return PatroniSetup.prepareService(node, directory);
    }
    Path serverProgram =
        ServerPrograms.findProgram(node, PostgresqlAdapter.SERVER_PROGRAM).toRealPath();
    // A file that the user edits during the trial must not change a restarted server.
    if (!Files.exists(directory.resolveLocalPath(CONFIGURATION_FILE))) {
      writeConfiguration(node, directory, serverProgram);
    }
    directory.writeFile(
        "pg_hba.conf",
        PostgresqlToolAccess.formatAccessRules(node.plan()) + formatAccessRule(node.plan()) + "\n");
    directory.writeFile("pg_ident.conf", "");
    directory.writeFile("passwords", "*:*:*:*:" + node.plan().token() + "\n");
    resetChangedSettings(node, directory);
    boolean restarted = Files.exists(directory.resolveLocalPath(DATA_DIRECTORY));
    if (PatroniTool.isSelected(node.plan().settings())) {
      if (node.incarnation() == 1 && node.name().equals(FIRST_NODE)) {
        initializeData(node.plan(), directory, serverProgram);
      }
      PatroniSetup.includeAlteredFile(directory);
      return PatroniSetup.createNodeCommand(ServerPrograms.loadConfiguration(node), serverProgram);
    }
    if (restarted) {
      removeLockFile(directory);
    } else if (node.name().equals(FIRST_NODE)) {
      initializeData(node.plan(), directory, serverProgram);
    } else {
      copyFirstNode(node.plan().getProcess(FIRST_NODE).address(), directory, serverProgram);
    }
    // Only the built-in manager's restart policy demotes a restarted primary. A standby keeps its
    // file.
    FailoverSettings failover = node.plan().settings().failover();
    boolean restartsAsStandby = failover.hasBuiltinManager() && !failover.restartAsPrimary();
    if (restarted ? restartsAsStandby : !node.name().equals(FIRST_NODE)) {
      directory.writeFile(STANDBY_FILE, "");
    }
    return SharedMemory.wrapServerCommand(
        LOCK_FILE,
        List.of(
            "env",
            "PGSERVICEFILE=" + directory.resolveServerPath(SERVICE_FILE),
            serverProgram.toString(),
            "-D",
            directory.resolveServerPath(""),
            "--data-directory=" + directory.resolveServerPath(DATA_DIRECTORY)));
  }

  /**
   * Patroni copies the leader into an empty directory. Any other node gets a new, empty instance.
   */
  @Override
  public void eraseData(ProcessConfiguration node, ServerDirectory directory) throws IOException {
    boolean standby = Files.exists(directory.resolveLocalPath(STANDBY_FILE));
    if (node.plan().getProcess(node.name()).role() != Role.DATABASE) {
      ServerSetup.super.eraseData(node, directory);
      return;
    }
    // Patroni renames a data directory that it gives up, by a suffix.
    for (Path data : directory.listFiles("", DATA_DIRECTORY + ".*")) {
      directory.deleteRecursively(data.toFile().getName());
    }
    if (!PatroniTool.isSelected(node.plan().settings())) {
      initializeData(
          node.plan(),
          directory,
          ServerPrograms.findProgram(node, PostgresqlAdapter.SERVER_PROGRAM).toRealPath());
      if (standby) {
        directory.writeFile(STANDBY_FILE, "");
      }
    }
  }

  /** The server reads no data from outside its data directory, and keeps none at the top level. */
  @Override
  public boolean isConfigurationFile(Path file) {
    return file.getNameCount() == 1;
  }

  @Override
  public Path findLogFile(ServerDirectory directory) throws IOException {
    for (Path segment : directory.listFiles(DATA_DIRECTORY + "/pg_wal", "[0-9A-F]{24}")) {
      if (findLogEnd(segment) > 0) {
        return segment;
      }
    }
    throw new IOException("no WAL segment holds a record");
  }

  @Override
  public long findLogEnd(Path segment) throws IOException {
    return WalSegment.findEndOffset(segment);
  }

  private static void writeConfiguration(
      ProcessConfiguration node, ServerDirectory directory, Path serverProgram) throws IOException {
    TrialSettings settings = node.plan().settings();
    NodeConfiguration configuration =
        NodeConfiguration.resolveNodes(settings, ServerPrograms.loadConfiguration(node)).stream()
            .filter(candidate -> candidate.name.equals(node.name()))
            .findFirst()
            .orElseThrow();
    if (PatroniTool.isSelected(settings)) {
      PatroniSetup.writeConfiguration(node, configuration, directory, serverProgram);
    }
    directory.writeFile(SERVICE_FILE, configuration.formatServiceFile());
    directory.writeFile(
        CONFIGURATION_FILE, ServerParameters.formatConfiguration(node, configuration));
  }

  /** ALTER SYSTEM is durable, but a change-setting step ends with the server's process. */
  private static void resetChangedSettings(ProcessConfiguration node, ServerDirectory directory)
      throws IOException {
    Path file = directory.resolveLocalPath(PARAMETER_FILE);
    for (String name : PostgresqlFormat.INSTANCE.listChangedNames(node.plan().settings())) {
      if (Files.exists(file)) {
        directory.writeFile(
            PARAMETER_FILE, Files.readString(file).replaceAll("(?mi)^" + name + " = .*\n", ""));
      }
    }
  }

  /** SIGTERM would end the WAL senders at once, and make the postmaster wait for its clients. */
  @Override
  public boolean shutsDownOnInterrupt(ProcessConfiguration node) {
    return !PatroniTool.isSelected(node.plan().settings());
  }

  @Override
  public @Nullable SupervisorPatterns findSupervisorPatterns(ProcessConfiguration node) {
    return PatroniTool.isSelected(node.plan().settings())
            && node.plan().getProcess(node.name()).role() == Role.DATABASE
        ? PatroniSetup.SUPERVISOR_PATTERNS
        : null;
  }

  @Override
  public void releaseResources(ServerDirectory directory) throws IOException {
    // Under Patroni, the segment ends with the node's IPC namespace.
    if (!Files.exists(directory.resolveLocalPath(PatroniSetup.CONFIGURATION_FILE))) {
      SharedMemory.removeSegment(directory.resolveLocalPath(LOCK_FILE));
    }
  }

  @Override
  public void restoreServer(RestoreRequest request, ServerDirectory directory) throws IOException {
    try (SqlSessionPool pool =
        new SqlSessionPool(PostgresqlConnector.forAdministration(request.context()))) {
      if (PatroniTool.isSelected(request.node().plan().settings())) {
        PatroniSetup.restoreNode(request, directory, pool);
      } else {
        new StandbyRestore(request, directory, pool).restoreStandby();
      }
    }
  }

  /** Returns the line of pg_hba.conf that admits the attempt's role. */
  static String formatAccessRule(AttemptPlan plan) {
    return (plan.settings().database().tls() ? "hostssl" : "host")
        + " all,replication lossmeter all scram-sha-256";
  }

  /** The PID in a stale lock file may belong to another node by now. */
  static void removeLockFile(ServerDirectory directory) throws IOException {
    SharedMemory.removeSegment(directory.resolveLocalPath(LOCK_FILE));
    Files.deleteIfExists(directory.resolveLocalPath(LOCK_FILE));
  }

  /** Returns the connection string of a program that runs in the server's directory. */
  static String formatConnection(Endpoint source) {
    return PostgresqlConnector.formatConnectionInfo(source, "passwords");
  }

  private static void initializeData(
      AttemptPlan plan, ServerDirectory directory, Path serverProgram) throws IOException {
    directory.runProgram(
        List.of(
            serverProgram.resolveSibling("initdb").toString(),
            "--pgdata=" + DATA_DIRECTORY,
            "--username=postgres",
            "--auth=reject",
            "--encoding=UTF8",
            "--no-locale"));
    ProbeTable table = ProbeTable.forAttempt(plan.attemptId());
    boolean hasRounds = plan.settings().fault().count() > 1;
    runScript(
        directory,
        serverProgram,
        "postgres",
        SETUP_SCRIPT.formatted(plan.token(), PostgresqlDialect.formatCreateTable(plan))
            + PostgresqlToolAccess.formatSetupScript(plan)
            + WriteFence.formatSetupScript(plan.settings())
            + DelegatedCommands.formatSetupScript(
                plan.settings(), new ServerProgram(serverProgram).queryVersionNumber())
            + (hasRounds || PatroniTool.isSelected(plan.settings()) ? FILE_ACCESS_SCRIPT : "")
            + (hasRounds
                ? "CREATE INDEX ON %s (%s)\n"
                    .formatted(table.name(), PostgresqlRowReader.IDENTITY_EXPRESSION)
                : ""));
    runScript(
        directory, serverProgram, "template1", "ALTER DATABASE postgres RENAME TO lossmeter\n");
  }

  /** Runs one statement per line as the superuser. None is logged, since one holds the password. */
  private static void runScript(
      ServerDirectory directory, Path serverProgram, String database, String script)
      throws IOException {
    directory.writeFile("setup.sql", script);
    directory.runProgram(
        List.of(
            "sh",
            "-c",
            "exec \"$@\" <setup.sql",
            "sh",
            serverProgram.toString(),
            "--single",
            "-D",
            DATA_DIRECTORY,
            "--exit_on_error=on",
            // The control file keeps this value, and a standby refuses to start with a lower one.
            "--max_connections=10",
            "--log_min_error_statement=panic",
            database));
  }

  private static void copyFirstNode(Endpoint source, ServerDirectory directory, Path serverProgram)
      throws IOException {
    String connection = "--dbname=" + formatConnection(source);
    Polling.awaitCondition(
        FIRST_NODE + " to accept connections",
        FIRST_NODE_TIMEOUT,
        IOException::new,
        () -> isAccepting(serverProgram, connection + " dbname=" + PostgresqlConnector.USER));
    copyData(source, directory, serverProgram);
  }

  /** Creates the data directory as a copy of the server at {@code source}. */
  static void copyData(Endpoint source, ServerDirectory directory, Path serverProgram)
      throws IOException {
    // pg_basebackup's own slot follows its checkpoint, and another copy's can remove WAL in
    // between.
    String slot = COPY_SLOT_PREFIX + UUID.randomUUID().toString().replace('-', '_');
    directory.runProgram(
        List.of(
            serverProgram.resolveSibling("psql").toString(),
            "--dbname=" + formatConnection(source),
            "--no-psqlrc",
            "--no-password",
            "--command=SELECT pg_create_physical_replication_slot('" + slot + "', true)"));
    List<String> command =
        new ArrayList<>(
            List.of(
                serverProgram.resolveSibling("pg_basebackup").toString(),
                "--dbname=" + formatConnection(source),
                "--pgdata=" + DATA_DIRECTORY,
                "--checkpoint=fast",
                "--no-manifest",
                "--no-password",
                "--slot=" + slot));
    if (!runCopy(directory, command)) {
      // This method needs one WAL sender instead of two.
      command.set(command.size() - 1, "--wal-method=fetch");
      Polling.awaitCondition(
          "one of the primary's max_wal_senders",
          FIRST_NODE_TIMEOUT,
          IOException::new,
          () -> runCopy(directory, command));
    }
  }

  /** Returns false if the source has too few free WAL senders. */
  private static boolean runCopy(ServerDirectory directory, List<String> command)
      throws IOException {
    try {
      directory.runProgram(command);
      return true;
    } catch (IOException e) {
      if (!String.valueOf(e.getMessage()).contains("max_wal_senders")) {
        throw e;
      }
      return false;
    }
  }

  private static boolean isAccepting(Path serverProgram, String connection) {
    try {
      ServerPrograms.runProgram(
          List.of(serverProgram.resolveSibling("pg_isready").toString(), connection));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
