package org.lossmeter.adapters.builtin.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.builtin.BuiltinAdapter;
import org.lossmeter.common.Json;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.process.RoleProcessHandle;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.SettingsLoader;

/**
 * Measures three built-in database processes without the harness: CPU, disk and memory per write,
 * the bulk reads and a restart. docs/builtin-database.md gives the command.
 *
 * <p>Arguments: {@code DIRECTORY WRITES WRITES_PER_SECOND CONNECTIONS [KEY=VALUE]...}
 */
public final class DatabaseBenchmark {
  private static final List<String> NODES = List.of("database-1", "database-2", "database-3");
  private static final String PRIMARY = NODES.get(0);
  private static final long WARM_UP_WRITES = 600_000;

  private final DatabaseAdapter adapter = new BuiltinAdapter();
  private final Map<String, Process> processes = new TreeMap<>();
  private final Path directory;
  private final AttemptPlan plan;
  private final AdapterContext context;

  private DatabaseBenchmark(Path directory, List<String> overrides) throws IOException {
    this.directory = Files.createDirectory(directory);
    plan =
        AttemptPlan.createLoopback(
            SettingsLoader.load(null, overrides, Runtime.getRuntime().availableProcessors()));
    context =
        new AdapterContext(
            plan, new Dialer(plan, "benchmark", new LinkTable()), LocalConfiguration.load(null));
  }

  public static void main(String[] arguments) throws Exception {
    DatabaseBenchmark benchmark =
        new DatabaseBenchmark(
            Path.of(arguments[0]), List.of(arguments).subList(4, arguments.length));
    try {
      benchmark.runMeasurements(
          Long.parseLong(arguments[1]),
          Long.parseLong(arguments[2]),
          Integer.parseInt(arguments[3]));
    } finally {
      benchmark.processes.values().forEach(Process::destroyForcibly);
    }
  }

  private void runMeasurements(long writeCount, long writesPerSecond, int connectionCount)
      throws Exception {
    for (String node : NODES) {
      startNode(node, 1);
    }
    ClusterAdmin admin = adapter.createClusterAdmin(context);
    admin.initializeCluster();
    BenchmarkLoad load =
        new BenchmarkLoad(plan, adapter.createWriteClient(context), PRIMARY, connectionCount);
    load.sendWrites(WARM_UP_WRITES, writesPerSecond);
    List<Duration> startCpuTimes = NODES.stream().map(this::readCpuTime).toList();
    long startNanos = System.nanoTime();
    load.sendWrites(writeCount, writesPerSecond);
    printElapsedTime("load", startNanos);
    long rowCount = WARM_UP_WRITES + writeCount;
    for (String node : NODES) {
      System.out.printf(
          "%s: %.2f us CPU per write, %s%n",
          node,
          readCpuTime(node).minus(startCpuTimes.get(NODES.indexOf(node))).toNanos()
              / 1e3
              / writeCount,
          Files.readAllLines(Path.of("/proc/" + processes.get(node).pid() + "/status")).stream()
              .filter(line -> line.startsWith("VmHWM"))
              .findFirst()
              .orElseThrow());
    }
    admin.prepareFinalRead(PRIMARY, Duration.ofMinutes(1));
    measureRead(StateStore.FILE_NAME, rowCount);
    measureRead(WriteAheadLog.FILE_NAME, rowCount);

    processes.get(PRIMARY).destroyForcibly().waitFor();
    startNanos = System.nanoTime();
    startNode(PRIMARY, 2);
    await()
        .pollInterval(Duration.ofMillis(5))
        .until(() -> admin.getStatus(PRIMARY).applied().offset() == rowCount + 1);
    printElapsedTime("restart", startNanos);
  }

  private void measureRead(String fileName, long rowCount) throws IOException {
    RowCollector collector = new RowCollector(plan.attemptId());
    long startNanos = System.nanoTime();
    try (RowReader reader = adapter.createRowReader(context)) {
      if (fileName.equals(StateStore.FILE_NAME)) {
        reader.readState(PRIMARY, collector::createSink);
      } else {
        reader.readLog(PRIMARY, collector::createSink);
      }
    }
    assertThat(collector.finish().valid().getCardinality()).isEqualTo(rowCount);
    printElapsedTime("read " + fileName, startNanos);
    System.out.printf(
        "%s: %.2f bytes per write%n",
        fileName, (double) Files.size(directory.resolve(PRIMARY).resolve(fileName)) / rowCount);
  }

  private void startNode(String node, int incarnation) throws IOException {
    Path dataDirectory = Files.createDirectories(directory.resolve(node));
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

  private Duration readCpuTime(String node) {
    return processes.get(node).info().totalCpuDuration().orElseThrow();
  }

  private static void printElapsedTime(String phase, long startNanos) {
    System.out.printf("%s: %.2f s%n", phase, (System.nanoTime() - startNanos) / 1e9);
  }
}
