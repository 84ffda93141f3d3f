package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.server.ServerRecovery;
import org.lossmeter.adapters.server.ServerSetup;
import org.lossmeter.adapters.sql.IdentityIndex;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;

/** Creates a node's data directory and option file. No system-wide option file is read. */
record MysqlServerSetup(Flavor flavor) implements ServerSetup {
  private static final String DATA_DIRECTORY = "data";
  private static final String OPTION_FILE = "my.cnf";
  private static final String INIT_SCRIPT = "init.sql";
  private static final String INSTALL_SCRIPT = "install.sql";

  @Override
  public List<String> prepareServer(ProcessConfiguration node, ServerDirectory directory)
      throws IOException {
    if (!Files.exists(directory.resolveLocalPath(OPTION_FILE))) {
      // An installation that failed part of the way starts again from nothing.
      directory.deleteRecursively(DATA_DIRECTORY);
      // A starting server deletes the temporary tables of any other server that shares TMPDIR.
      List<String> command =
          new ArrayList<>(List.of("env", "TMPDIR=" + directory.resolveServerPath("")));
      command.add(ServerPrograms.findProgram(node, flavor.getInstallProgram()).toString());
      command.add("--no-defaults");
      command.add("--datadir=" + directory.resolveServerPath(DATA_DIRECTORY));
      command.addAll(flavor.listInstallOptions(directory.resolveServerPath(INSTALL_SCRIPT)));
      directory.writeFile(INSTALL_SCRIPT, NodeSchema.formatInstallScript(node.plan()));
      directory.runProgram(command);
    }
    directory.writeFile(INIT_SCRIPT, NodeSchema.formatInitScript(node.plan()));
    directory.writeFile(OPTION_FILE, formatOptionFile(node, directory));
    return List.of(
        ServerPrograms.findProgram(node, flavor.getServerProgram()).toString(),
        "--defaults-file=" + directory.resolveServerPath(OPTION_FILE));
  }

  @Override
  public void restoreServer(RestoreRequest request, ServerDirectory directory) throws IOException {
    IdentityIndex index = new MysqlRowReader(request.context(), flavor).createIndex();
    try (MysqlClusterAdmin admin = new MysqlClusterAdmin(request.context(), flavor);
        SqlSessionPool pool = new SqlSessionPool(index.connector())) {
      Polling.Condition<IOException> recovered =
          () -> !admin.getStatus(request.node().name()).processIdentity().isEmpty();
      try {
        ServerRecovery.startServer(request.process(), recovered);
      } catch (IOException damage) {
        request.stopForRebuild(damage);
        directory.deleteRecursively(OPTION_FILE);
        ServerRecovery.startServer(request.process(), recovered);
        directory.syncImage();
      }
      new ReplicaRewind(admin, pool, flavor, index, request.node().name(), request.primary())
          .rewindReplica(
              BinlogCursor.parseText(request.cursor()).rows(),
              request.node().plan().settings().load().accounts() > 0);
    }
  }

  private String formatOptionFile(ProcessConfiguration node, ServerDirectory directory) {
    ProcessPlan process = node.plan().getProcess(node.name());
    Map<String, String> options = ServerOptions.deriveOptions(node.plan().settings(), flavor);
    options.put("server_id", Integer.toString(process.number()));
    options.put("bind_address", node.bindHost());
    options.put("port", Integer.toString(process.address().port()));
    options.put("datadir", directory.resolveServerPath(DATA_DIRECTORY));
    options.put("tmpdir", directory.resolveServerPath(""));
    options.put("init_file", directory.resolveServerPath(INIT_SCRIPT));
    // Relative to the data directory, because a socket's path is limited to 107 bytes.
    options.put("socket", "server.sock");
    if (node.plan().settings().database().tls()) {
      options.put("require_secure_transport", "ON");
      options.put("ssl_cert", directory.resolveServerPath(ServerDirectory.CERTIFICATE_FILE));
      options.put("ssl_key", directory.resolveServerPath(ServerDirectory.KEY_FILE));
    }
    StringBuilder text = new StringBuilder("[mysqld]\n");
    options.forEach(
        (name, value) -> text.append(name).append(" = ").append(quoteValue(value)).append('\n'));
    return text.toString();
  }

  private static String quoteValue(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }
}
