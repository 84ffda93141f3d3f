package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.server.ServerRecovery;
import org.lossmeter.adapters.server.ServerSetup;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.Link;

/** Creates a node's data directory and option file. No system-wide option file is read. */
final class MysqlServerSetup implements ServerSetup {
  private static final String DATA_DIRECTORY = "data";
  private static final String OPTION_FILE = "my.cnf";
  private static final String INIT_SCRIPT = "init.sql";
  static final String RESTART_SCRIPT = "restart.sql";
  private static final String SOCKET_FILE = "server.sock";
  private static final String INSTALL_SCRIPT = "install.sql";

  private static final int MAX_ADMIN_CONNECTION_COUNT = 10_000;

  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** The options that cannot change after the installation. */
  private static final List<String> INSTALL_OPTIONS =
      List.of("innodb_page_size", "lower_case_table_names");

  private final Flavor flavor;
  private final Set<String> restoringDirectories = ConcurrentHashMap.newKeySet();

  MysqlServerSetup(Flavor flavor) {
    this.flavor = flavor;
  }

  @Override
  public List<String> prepareServer(ProcessConfiguration node, ServerDirectory directory)
      throws IOException {
    Path server = ServerPrograms.findProgram(node, flavor.getServerProgram());
    if (!Files.exists(directory.resolveLocalPath(OPTION_FILE))) {
      TrialSettings settings = node.plan().settings();
      LocalConfiguration machine = ServerPrograms.loadConfiguration(node);
      ServerOptions options =
          OptionResolver.resolveOptions(
              settings,
              new ServerProgram(server, flavor),
              machine.findFiles(settings, node.name()),
              machine.findFiles(settings, Role.DATABASE.formatName(1)));
      installServer(node, directory, options);
      String script = NodeSchema.formatInitScript(node.plan());
      directory.writeFile(
          INIT_SCRIPT,
          script + NodeSchema.formatRoleScript(settings, flavor, options.variables(), false));
      directory.writeFile(
          RESTART_SCRIPT,
          script
              + NodeSchema.formatRoleScript(
                  settings, flavor, options.variables(), options.restartsWritable()));
      directory.writeFile(OPTION_FILE, formatOptionFile(options, deriveIdentity(node, directory)));
    }
    // MySQL exits if another process has reused the PID in a killed server's lock file.
    directory.deleteRecursively(DATA_DIRECTORY + "/" + SOCKET_FILE + ".lock");
    String script =
        node.incarnation() == 1 || restoringDirectories.contains(node.dataDirectory())
            ? INIT_SCRIPT
            : RESTART_SCRIPT;
    return List.of(
        server.toString(),
        "--defaults-file=" + directory.resolveServerPath(OPTION_FILE),
        "--init-file=" + directory.resolveServerPath(script));
  }

  /**
   * MariaDB takes the device of /dev/shm for persistent memory, and maps its redo log there. Every
   * commit then survives a crash, and no option prevents that.
   */
  @Override
  public boolean changesDurabilityOn(Path directory) throws IOException {
    return flavor instanceof MariadbFlavor
        && Files.exists(SHARED_MEMORY)
        && Files.getAttribute(directory, "unix:dev")
            .equals(Files.getAttribute(SHARED_MEMORY, "unix:dev"));
  }

  /**
   * The built-in manager's fence writes to Aria tables, and Aria retries a refused write only after
   * 60 s.
   */
  @Override
  public String getControlFilePattern(ProcessConfiguration node) {
    return flavor instanceof MariadbFlavor && node.plan().settings().failover().hasBuiltinManager()
        ? "aria_log\\.\\d+|node_control\\.MA[DI]"
        : "";
  }

  @Override
  public void restoreServer(RestoreRequest request, ServerDirectory directory) throws IOException {

    try (MysqlClusterAdmin admin = MysqlClusterAdmin.createAdmin(request.context(), flavor);
        ReplicaRewind rewind = new ReplicaRewind(request, admin, flavor)) {

      try {
        startReadOnly(request, admin);
      } catch (IOException damage) {
        request.reportObservation(
            RestoreObservation.Kind.UNREADABLE, 0, "the server does not start on its files");
        request.stopForRebuild(damage);
        directory.deleteRecursively(OPTION_FILE);
        startReadOnly(request, admin);
        directory.syncVolume();
      }
      admin.runWithWriteAccess(
          request.node().name(), () -> rewind.rewindReplica(directory.isDamaged()));
    }
  }

  @Override
  public Path findLogFile(ServerDirectory directory) throws IOException {
    return directory.listFiles(DATA_DIRECTORY, "binlog\\.\\d+").stream()
        .findFirst()
        .orElseThrow(() -> new IOException("the node has no binary log"));
  }

  /** MariaDB does not start without the header events. */
  @Override
  public long findLogStart(Path logFile) throws IOException {
    try (InputStream log = Files.newInputStream(logFile)) {
      return BinlogDecoder.findHeaderEnd(log);
    }
  }

  /** A restore is no part of the measurement, so it must not start a second primary. */
  private void startReadOnly(RestoreRequest request, MysqlClusterAdmin admin) throws IOException {
    restoringDirectories.add(request.node().dataDirectory());
    try {
      ServerRecovery.startServer(
          request.process(),
          () -> !admin.getStatus(request.node().name()).processIdentity().isEmpty());
    } finally {
      restoringDirectories.remove(request.node().dataDirectory());
    }
  }

  private void installServer(
      ProcessConfiguration node, ServerDirectory directory, ServerOptions options)
      throws IOException {
    ServerVariables variables = options.variables();
    // An installation that failed part of the way starts again from nothing.
    directory.deleteRecursively(DATA_DIRECTORY);
    List<String> arguments =
        new ArrayList<>(
            List.of("--no-defaults", "--datadir=" + directory.resolveServerPath(DATA_DIRECTORY)));
    INSTALL_OPTIONS.forEach(name -> arguments.add("--" + name + "=" + variables.getText(name)));
    directory.writeFile(
        INSTALL_SCRIPT,
        NodeSchema.formatInstallScript(node.plan(), flavor)
            + UserVariables.formatScript(options.userValues())
            + NamedTimeZone.formatScript(variables));
    // A starting server deletes the temporary tables of any other server that shares TMPDIR.
    List<String> prefix = List.of("env", "TMPDIR=" + resolveTemporaryDirectory(directory));
    for (List<String> command :
        flavor.listInstallCommands(
            ServerPrograms.findProgram(node, flavor.getInstallProgram()),
            ServerPrograms.findProgram(node, flavor.getServerProgram()),
            arguments,
            directory.resolveServerPath(INSTALL_SCRIPT))) {
      directory.runProgram(Stream.concat(prefix.stream(), command.stream()).toList());
    }
  }

  /**
   * The server splits tmpdir at colons, and resolves a relative path against its data directory.
   */
  private static String resolveTemporaryDirectory(ServerDirectory directory) {
    String path = directory.resolveServerPath("");
    return path.contains(":") ? ".." : path;
  }

  private static Map<String, String> deriveIdentity(
      ProcessConfiguration node, ServerDirectory directory) {
    ProcessPlan process = node.plan().getProcess(node.name());
    Map<String, String> options = new TreeMap<>();
    options.put("relay_log", "relay");
    options.put("skip_name_resolve", "ON");
    // MySQL's X plug-in would listen on a port of its own.
    options.put("loose_mysqlx", "OFF");
    options.put("server_id", Integer.toString(process.number()));
    options.put("bind_address", node.bindHost());
    options.put("port", Integer.toString(process.address().port()));
    if (process.ports().containsKey(Link.ADMIN_PORT)) {
      options.put("extra_port", Integer.toString(process.resolvePort(Link.ADMIN_PORT).port()));
      options.put("extra_max_connections", Integer.toString(MAX_ADMIN_CONNECTION_COUNT));
    }
    options.put("datadir", directory.resolveServerPath(DATA_DIRECTORY));
    options.put("tmpdir", resolveTemporaryDirectory(directory));

    // Relative to the data directory, because a socket's path is limited to 107 bytes.
    options.put("socket", SOCKET_FILE);
    if (node.plan().settings().database().tls()) {
      options.put("require_secure_transport", "ON");
      options.put("ssl_cert", directory.resolveServerPath(ServerDirectory.CERTIFICATE_FILE));
      options.put("ssl_key", directory.resolveServerPath(ServerDirectory.KEY_FILE));
    }
    return options;
  }

  private static String formatOptionFile(ServerOptions options, Map<String, String> identity) {
    return Stream.concat(
            options.allOptions().stream(),
            identity.entrySet().stream()
                .map(
                    entry ->
                        new ServerOption(
                            entry.getKey(), entry.getValue(), OptionResolver.OWN_ORIGIN)))
        .map(ServerOption::formatLine)
        .collect(Collectors.joining("\n", "[mysqld]\n", "\n"));
  }
}
