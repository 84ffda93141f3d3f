package org.lossmeter.load.worker;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.EventKinds;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.load.application.Program;
import org.lossmeter.load.stream.MarkFile;
import org.lossmeter.load.stream.StreamNames;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.network.QueueBudget;
import org.lossmeter.recording.Outcome;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** The production worker with a simulated clock, ledger and database, and a real mark file. */
final class SimulatedWorker {
  final SimulatedLedger ledger = new SimulatedLedger();
  final SimulatedDatabase database = new SimulatedDatabase();
  final ProcessConfiguration configuration;
  final Worker worker;
  final List<Long> ackStartMillis = new ArrayList<>();
  final List<String> problems = new ArrayList<>();
  boolean ledgerCommits = true;
  boolean databaseReplies = true;
  private final EmbeddedChannel timers = new EmbeddedChannel();
  private long nowNanos;

  SimulatedWorker(ProcessConfiguration configuration) throws IOException {
    this(configuration, null, QueueBudget.PROCESS);
  }

  SimulatedWorker(ProcessConfiguration configuration, @Nullable Program program, QueueBudget budget)
      throws IOException {
    this.configuration = configuration;
    timers.freezeTime();
    worker =
        new Worker(
            configuration,
            database,
            timers.eventLoop(),
            ledger::attachListener,
            () -> nowNanos,
            (kind, node, details, micros) -> {
              if (kind.equals(EventKinds.ACKS_STARTED)) {
                ackStartMillis.add(TimeUnit.MICROSECONDS.toMillis(micros));
              } else if (kind.equals(EventKinds.APPLICATION_PROBLEM)) {
                problems.add(details.get("message"));
              }
            },
            program,
            budget);
  }

  /** Describes the only worker of a trial with 10 clients and 1,000 writes/s, unless overridden. */
  static ProcessConfiguration createConfiguration(
      Path directory, int incarnation, String... overrides) throws IOException {
    List<String> settings =
        new ArrayList<>(List.of("seed=1", "load.workers=1", "load.clients=10", "load.rate=1000"));
    settings.addAll(List.of(overrides));
    AttemptPlan plan = LoopbackPlans.createPlan(SettingsLoader.load(null, settings, 2));
    return createConfiguration(directory, plan, "worker-1", incarnation);
  }

  static ProcessConfiguration createConfiguration(
      Path directory, AttemptPlan plan, String name, int incarnation) throws IOException {
    return new ProcessConfiguration(
        plan,
        name,
        incarnation,
        "127.0.0.1",
        Files.createTempDirectory(directory, "data").toString(),
        Files.createTempDirectory(directory, "runtime").toString(),
        null,
        null);
  }

  /** Applies load settings that the built-in database refuses. */
  static ProcessConfiguration changeLoad(
      Path directory, ProcessConfiguration configuration, UnaryOperator<LoadSettings> change)
      throws IOException {
    TrialSettings settings = configuration.plan().settings();
    AttemptPlan plan =
        configuration.plan().withSettings(settings.withLoad(change.apply(settings.load())));
    return createConfiguration(directory, plan, configuration.name(), configuration.incarnation());
  }

  long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }

  void startLoad() {
    runTicks(20);
    worker.startLoad(0);
  }

  /** Advances the clock without a tick, as SIGSTOP does. */
  void advanceClock(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    timers.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
  }

  /** Runs {@code count} ticks of one millisecond. */
  void runTicks(int count) {
    for (int tick = 0; tick < count; tick++) {
      advanceClock(1);
      timers.runPendingTasks();
      worker.handleTick();
      if (databaseReplies) {
        database.acknowledgeWrites();
        database.finishCloses();
      }
      if (ledgerCommits) {
        ledger.commitEntries(ledger.entries.size());
      }
    }
  }

  WorkerStatus getStatus() {
    return worker.getStatus().join();
  }

  /** Replays the first {@code sealedCount} entries and, if the machine survived, the mark file. */
  StreamReplay replayStreams(int sealedCount, boolean machineSurvived) throws IOException {
    StreamReplay replay = new StreamReplay();
    if (machineSurvived) {
      MarkFile.encodeReleases(configuration)
          .forEach(
              entry -> replay.acceptEntry(StreamNames.formatReleaseStream(configuration), entry));
    }
    ledger
        .entries
        .subList(0, sealedCount)
        .forEach(entry -> replay.acceptEntry(StreamNames.formatWorkerStream(configuration), entry));
    return replay;
  }

  /** Returns how many writes would be uncovered if the worker were killed now. */
  long countUncoveredWrites(boolean machineSurvived) throws IOException {
    return replayStreams(ledger.committedCount, machineSurvived)
        .buildOutcomes()
        .getIdentities(Outcome.UNCOVERED)
        .getCardinality();
  }
}
