package org.lossmeter.agent.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.agent.network.NetworkBackend;
import org.lossmeter.common.Json;
import org.lossmeter.process.RoleProcessHandle;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Starts the incarnations of one planned process. */
public record ProcessLauncher(
    AttemptPlan plan,
    ProcessPlan process,
    ProcessFiles files,
    AgentOptions options,
    NodeLauncher nodeLauncher,
    NetworkBackend network,
    OrphanWatchdog watchdog,
    LedgerHosts ledgerHosts) {

  ProcessLauncher withPlan(AttemptPlan newPlan) {
    return new ProcessLauncher(
        newPlan, process, files, options, nodeLauncher, network, watchdog, ledgerHosts);
  }

  /** Returns the number of the last incarnation that any agent started, or 0. */
  int readLastIncarnation() throws IOException {
    Path file = files.getConfigurationFile();
    return Files.exists(file)
        ? Json.fromBytes(Files.readAllBytes(file), ProcessConfiguration.class).incarnation()
        : 0;
  }

  ProcessConfiguration createConfiguration(int incarnation) {
    return new ProcessConfiguration(
        plan,
        process.name(),
        incarnation,
        network.getBindHost(process),
        files.dataDirectory().toString(),
        files.runtimeDirectory().toString(),
        formatPath(options.credentialsDirectory()),
        formatPath(options.localConfigurationFile()));
  }

  /**
   * The incarnation's number is durable before it starts, so that no stream name or client ID is
   * used twice.
   */
  Incarnation launchIncarnation(int incarnation) throws IOException {
    ProcessConfiguration configuration = createConfiguration(incarnation);
    files.createDirectories();
    ProcessFiles.writeSecret(files.getConfigurationFile(), configuration);
    // A harness fault may signal a ledger node, which must not reach other attempts.
    if (process.role() == Role.LEDGER && plan.settings().harnessFaults().isEmpty()) {
      ProcessSet node =
          ledgerHosts.startNode(
              process,
              files,
              RoleCommands.selectJitMode(Role.LEDGER, plan.settings()),
              /* delayShutdown= */ !options.resumeAttempts());
      return new Incarnation(
          node,
          new RoleProcessHandle(node.getRoot()),
          this::acceptsConnections,
          /* supervisorLog= */ null,
          /* shutsDownOnInterrupt= */ false);
    }
    LaunchCommand launch = prepareCommand(configuration);
    Redirect log = Redirect.appendTo(files.getLogFile().toFile());
    ProcessBuilder builder = new ProcessBuilder().redirectError(log);
    SupervisorLog supervisorLog = null;
    if (launch instanceof LaunchCommand.JavaMain main) {
      JitMode jitMode = RoleCommands.selectJitMode(process.role(), plan.settings());
      builder.command().addAll(JavaCommands.buildRoleCommand(process.role(), main, jitMode));
      builder.command().add(files.getConfigurationFile().toString());
    } else if (launch instanceof LaunchCommand.Native program) {
      builder.command().addAll(program.arguments());
      builder.redirectOutput(log).environment().putAll(program.environment());
      if (program.supervisorPatterns() != null) {
        supervisorLog = new SupervisorLog(files.getLogFile(), program.supervisorPatterns());
      }
    }
    builder.command(network.wrapCommand(process, builder.command()));
    boolean isNative = launch instanceof LaunchCommand.Native;
    ProcessTree tree = ProcessTree.startTree(builder, isNative, watchdog);
    return new Incarnation(
        tree,
        isNative ? null : new RoleProcessHandle(tree.getRoot()),
        this::acceptsConnections,
        supervisorLog,
        launch instanceof LaunchCommand.Native program && program.shutsDownOnInterrupt());
  }

  /** Returns whether the local configuration may supply the process's program or adapter. */
  boolean usesLocalPrograms() {
    if (!process.role().isUnderTest()
        || plan.settings().database().type().equals(DatabaseSettings.DEFAULT_TYPE)) {
      return false;
    }
    LocalConfiguration local = LocalConfiguration.load(options.localConfigurationFile());
    return !local.binaryDirectories().isEmpty()
        || !local.adapterJars().isEmpty()
        || plan.settings().failover().hasCommandManager();
  }

  /** Returns whether every process that must start before this one accepts connections. */
  boolean areDependenciesReady() {
    return plan.settings().describeTopology().processes().stream()
        .filter(spec -> spec.name().equals(process.name()))
        .flatMap(spec -> spec.startsAfter().stream())
        .allMatch(name -> network.acceptsConnections(plan.getProcess(name).address()));
  }

  private boolean acceptsConnections() {
    return network.acceptsConnections(process.address());
  }

  private LaunchCommand prepareCommand(ProcessConfiguration configuration) throws IOException {
    return switch (process.role()) {
      case CONTROLLER -> RoleCommands.createController(plan.settings());
      case WORKER -> RoleCommands.createWorker(plan.settings().load());
      case LEDGER -> RoleCommands.LEDGER;
      case FAILOVER_MANAGER ->
          Adapters.findFailoverTool(plan.settings()).prepareLaunch(configuration, nodeLauncher);
      case DATABASE -> nodeLauncher.prepareLaunch(configuration);
    };
  }

  private static @Nullable String formatPath(@Nullable Path path) {
    return path == null ? null : path.toAbsolutePath().toString();
  }
}
