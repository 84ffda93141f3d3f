package org.lossmeter.adapters.builtin.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.adapters.builtin.BuiltinAdapter;
import org.lossmeter.common.Json;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.process.RoleProcessHandle;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.SettingsLoader;

/** Built-in database processes on loopback, without the harness. */
final class BenchmarkCluster implements AutoCloseable {
  final DatabaseAdapter adapter = new BuiltinAdapter();
  final Map<String, Process> processes = new TreeMap<>();
  final AttemptPlan plan;
  final AdapterContext context;
  final ClusterAdmin admin;
  private final Path directory;

  BenchmarkCluster(Path directory, List<String> overrides) throws IOException {
    this.directory = Files.createDirectory(directory);
    plan =
        LoopbackPlans.createPlan(
            SettingsLoader.load(null, overrides, Runtime.getRuntime().availableProcessors()));
    context =
        new AdapterContext(
            plan, new Dialer(plan, "benchmark", new LinkTable()), LocalConfiguration.load(null));
    admin = adapter.createClusterObserver(context).getAdmin();
  }

  Path getDataDirectory(String node) {
    return directory.resolve(node);
  }

  void startNode(String node, int incarnation) throws IOException {
    Path dataDirectory = Files.createDirectories(getDataDirectory(node));
    Path runtimeDirectory = Files.createDirectories(directory.resolve(node + "-runtime"));
    ProcessConfiguration configuration =
        new ProcessConfiguration(
            plan,
            node,
            incarnation,
            "127.0.0.1",
            dataDirectory.toString(),
            runtimeDirectory.toString(),
            null,
            null);
    LaunchCommand.JavaMain command =
        (LaunchCommand.JavaMain) adapter.createNodeLauncher().prepareLaunch(configuration);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xms32m",
                "-Xmx" + command.heapMiB() + "m",
                "-cp",
                System.getProperty("java.class.path"),
                command.mainClass(),
                Files.write(runtimeDirectory.resolve("process.json"), Json.toBytes(configuration))
                    .toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    processes.put(node, process);
    new RoleProcessHandle(process).awaitReady().join();
  }

  Duration readCpuTime(String node) {
    return processes.get(node).info().totalCpuDuration().orElseThrow();
  }

  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
  }
}
