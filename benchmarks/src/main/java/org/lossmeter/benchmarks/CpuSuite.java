package org.lossmeter.benchmarks;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.lossmeter.load.worker.TickInterval;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** CPU per write over all processes: lossmeter, a bare echo pair and Redis with two replicas. */
final class CpuSuite {
  private static final int SHARED_CONNECTIONS = 8;
  private static final Duration ECHO_TICK = Duration.ofMillis(1);
  private static final int ECHO_WARM_UP_SECONDS = 6;
  private static final int ECHO_MEASURED_SECONDS = 8;

  private CpuSuite() {}

  static void runRound(BenchmarkOptions options, Figures figures)
      throws IOException, InterruptedException {
    List<String> sharedOverrides = listOverrides(options, options.clients / SHARED_CONNECTIONS);
    TrialSettings sharedSettings =
        SettingsLoader.load(
            null,
            Stream.concat(sharedOverrides.stream(), options.overrides.stream()).toList(),
            Runtime.getRuntime().availableProcessors());
    double clientSkew = sharedSettings.load().clientSkew();
    double echo =
        figures.addValue(
            "echo pair, round robin (µs/request)",
            measureEcho(options, options.clients, 0, ECHO_TICK));
    double skewedEcho =
        figures.addValue(
            "echo pair, lossmeter's client skew (µs/request)",
            measureEcho(options, options.clients, clientSkew, ECHO_TICK));
    double own = measureDefaultTrial(options, figures);
    double redis =
        figures.addValue(
            "Redis, 2 replicas and its benchmark (µs/write)",
            RedisReference.measureCpuMicrosPerWrite(options));
    figures.addValue("lossmeter / echo pair", own / echo);
    figures.addValue("lossmeter / skewed echo pair", own / skewedEcho);
    figures.addValue("lossmeter / Redis", own / redis);

    double sharedEcho =
        figures.addValue(
            "echo pair, 8 connections (µs/request)",
            measureEcho(options, SHARED_CONNECTIONS, 0, ECHO_TICK));
    double pipelinedEcho =
        figures.addValue(
            "echo pair, 8 connections, lossmeter's tick (µs/request)",
            measureEcho(
                options,
                SHARED_CONNECTIONS,
                0,
                TickInterval.computeInterval(
                    sharedSettings, sharedSettings.database().groupCommitInterval())));
    double shared = measureTrial(options, figures, "lossmeter, 8 connections", sharedOverrides);
    figures.addValue("lossmeter, 8 connections / a connection per client", shared / own);
    figures.addValue("lossmeter / echo pair, 8 connections each", shared / sharedEcho);
    figures.addValue("lossmeter / echo pair, 8 connections, same tick", shared / pipelinedEcho);
  }

  /** Returns the CPU microseconds per write with a connection per client. */
  static double measureDefaultTrial(BenchmarkOptions options, Figures figures)
      throws IOException, InterruptedException {
    return measureTrial(options, figures, "lossmeter", listOverrides(options, 1));
  }

  private static List<String> listOverrides(BenchmarkOptions options, int clientsPerConnection) {
    return List.of(
        "load.clients=" + options.clients,
        "load.rate=" + options.rate,
        "load.duration=" + options.trialSeconds + "s",
        "load.clients_per_connection=" + clientsPerConnection,
        // A dead node costs nothing, so an early fault would flatter the figure.
        "fault.at=" + options.trialSeconds + "s");
  }

  private static double measureTrial(
      BenchmarkOptions options, Figures figures, String name, List<String> overrides)
      throws IOException, InterruptedException {
    TrialRun trial = TrialRun.runTrial(options, overrides.toArray(String[]::new));
    double total =
        figures.addValue(name + " (µs/write)", trial.getFigure("/total/load_cpu_micros_per_write"));
    for (String role : List.of("database", "worker", "ledger", "agent", "controller")) {
      figures.addValue(
          name + ": " + role + " share (µs/write)",
          trial.getFigure("/roles/" + role + "/load_cpu_micros_per_write"));
    }
    figures.addValue(
        name + ": outside workers and primary (µs/write)",
        total
            - trial.getFigure("/roles/worker/load_cpu_micros_per_write")
            - trial.getFigure("/processes/database-1/load_cpu_micros_per_write"));
    figures.addValue(
        name + ": write latency, p50 (ms)",
        trial.getWorkerMaximum("/write_latency/p50_micros") / 1e3);
    figures.addValue(
        name + ": ack to commit, p99 (ms)",
        trial.getWorkerMaximum("/ack_to_commit/p99_micros") / 1e3);
    trial.addOverheadFigures(name, figures);
    return total;
  }

  private static double measureEcho(
      BenchmarkOptions options, int connectionCount, double skew, Duration tick)
      throws IOException, InterruptedException {
    try (Workspace workspace = options.createWorkspace()) {
      int port = Workspace.findFreePort();
      workspace.startJava("server", EchoServer.class, port);
      workspace.awaitOutput("server", EchoServer.READY_LINE);
      workspace.startJava(
          "client",
          EchoClient.class,
          port,
          connectionCount,
          skew,
          options.rate,
          ECHO_WARM_UP_SECONDS + ECHO_MEASURED_SECONDS + 1,
          tick.toMillis());
      workspace.awaitOutput("client", EchoClient.READY_LINE);
      TimeUnit.SECONDS.sleep(ECHO_WARM_UP_SECONDS);
      double startMicros = workspace.readCpuMicros("server") + workspace.readCpuMicros("client");
      TimeUnit.SECONDS.sleep(ECHO_MEASURED_SECONDS);
      double endMicros = workspace.readCpuMicros("server") + workspace.readCpuMicros("client");
      workspace.awaitSuccess("client");
      return (endMicros - startMicros) / (options.rate * ECHO_MEASURED_SECONDS);
    }
  }
}
