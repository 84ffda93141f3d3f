package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.controller.TrialController;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.controller.port.NewRows;
import org.lossmeter.controller.port.ProgressPort;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.controller.port.WrittenRecording;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.rules.trial.AdmissionRule;
import org.lossmeter.rules.trial.RoleHistory;
import org.lossmeter.rules.trial.RoundLoad;
import org.lossmeter.rules.trial.TrialConclusions;
import org.lossmeter.rules.trial.TrialFacts;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;
import org.lossmeter.simulation.trial.ProcessScheduler;
import org.lossmeter.simulation.trial.SimulatedLedger;

/**
 * Runs a {@link TrialController} in virtual time. Set-up takes no time, so the scheduler's time is
 * the load's. By default the primary is killed at 10 s of a 12 s load; detection takes 3 s,
 * settling 5 s, and the deadline is 30 s.
 */
final class FakeTrial implements RecordingPort, ProgressPort {
  static final String KILL = "{name: fault, action: signal, signal: kill, target: primary}";

  final Simulator simulator = new Simulator(0);
  final SimulatedLedger ledger = new SimulatedLedger(simulator, Duration.ofSeconds(2));
  final FakeCluster cluster = new FakeCluster();
  final FakeWorker worker;
  final FakeAgent agent;

  /** The agent that hosted only the controller before {@link #moveController}. */
  final FakeAgent formerAgent;

  final List<String> readNodes = new ArrayList<>();

  /** Runs during each read, which takes 1 s. An exception fails the read. */
  Runnable readListener = () -> {};

  /** Runs before the proposal of each large value, such as a round's result. */
  Runnable largeValueListener = () -> {};

  final List<ReadRequest> readRequests = new ArrayList<>();
  final FakeRows rows;
  final List<ReadRows> storedRows = new ArrayList<>();
  private final List<byte[]> storedBytes = new ArrayList<>();
  Map<String, StoredRows> stagedReads = Map.of();
  final CompletableFuture<Void> stopRequest = new CompletableFuture<>();
  List<Event> stagedEvents = List.of();
  final Outcomes sealedOutcomes = new Outcomes();
  RowScan finalState = RowScan.empty();
  Supplier<CompletableFuture<Void>> staging = Futures::createCompleted;
  CompletableFuture<String> writtenChecksums = CompletableFuture.completedFuture("checksums");

  /** Whether the recording has the writes and reads of {@link #rows}, as the segments do. */
  boolean roundsRecorded;

  boolean streamsReplayed;
  boolean rowsIncluded;
  private final Map<Endpoint, FakeAgent> otherAgents = new HashMap<>();
  private AttemptPlan plan;
  private CompletableFuture<AttemptProgress> result = new CompletableFuture<>();
  private SimulatedProcess controller = new SimulatedProcess(simulator, 0);
  private @Nullable TrialRecord stagedRecord;

  FakeTrial(String... overrides) {
    this(Map.of(), overrides);
  }

  /** {@code labels} is not empty for a trial of a campaign. */
  FakeTrial(Map<String, String> labels, String... overrides) {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            Stream.concat(
                    Stream.of(
                        "seed=1",
                        "replication.mode=semi-sync",
                        "load.workers=1",
                        "load.rate=1000",
                        Stream.of(overrides).anyMatch(text -> text.startsWith("load.writes="))
                            ? "load.writes=12000"
                            : "load.duration=12s",
                        "fault.at=10s",
                        "failover.detection_timeout=3s",
                        "failover.settle_time=5s",
                        "failover.deadline=30s"),
                    Stream.of(overrides))
                .toList(),
            2);
    Endpoint unusedAddress = new Endpoint("fake.invalid", 1);
    List<ProcessPlan> processes =
        Stream.of(Role.values())
            .flatMap(
                role ->
                    IntStream.rangeClosed(1, settings.countProcesses(role))
                        // One process stands for all those of a failover tool.
                        .filter(number -> number == 1 || role != Role.FAILOVER_MANAGER)
                        .mapToObj(
                            number ->
                                new ProcessPlan(
                                    role.formatName(number),
                                    role,
                                    number,
                                    unusedAddress,
                                    unusedAddress)))
            .toList();
    plan = new AttemptPlan("attempt", "token", labels, settings, processes, List.of(), 0);
    worker = new FakeWorker(simulator, cluster, settings);
    rows = new FakeRows(settings.load().clients());
    agent = new FakeAgent(plan, simulator, cluster);
    formerAgent = new FakeAgent(plan, simulator, cluster);
  }

  /** Each round kills the primary. */
  static FakeTrial ofRounds(int roundCount, String... overrides) {
    Stream<String> rounds = Stream.of("fault.count=" + roundCount, "fault.steps=" + List.of(KILL));
    return new FakeTrial(Stream.concat(rounds, Stream.of(overrides)).toArray(String[]::new));
  }

  /** Makes each kill promote the next node after 3 s, and returns this trial. */
  FakeTrial electAfterEachKill() {
    AtomicLong term = new AtomicLong(1);
    agent.killListener =
        () ->
            electAt(
                simulator.getNowMillis() + 3_000,
                "database-" + (term.get() % 3 + 1),
                term.incrementAndGet());
    return this;
  }

  void runAt(long millis, Runnable action) {
    simulator.scheduleTask((millis - simulator.getNowMillis()) * Simulator.MILLISECOND, action);
  }

  void electAt(long millis, String node, long term) {
    runAt(millis, () -> cluster.electPrimary(node, term));
  }

  void killController() {
    controller.kill();
  }

  /** Delays the controller's tasks until {@code resumeMillis}, as SIGSTOP does. */
  void stopController(long resumeMillis) {
    controller.pause((resumeMillis - simulator.getNowMillis()) * Simulator.MILLISECOND);
  }

  /** Places the process {@code name} on a new agent, before the controller starts. */
  FakeAgent moveToOwnAgent(String name) {
    ProcessPlan old = plan.getProcess(name);
    Endpoint address = new Endpoint(name + ".invalid", 1);
    ProcessPlan moved = new ProcessPlan(name, old.role(), old.number(), address, address);
    plan =
        replaceProcesses(
            plan.processes().stream()
                .map(process -> process.equals(old) ? moved : process)
                .toList());
    FakeAgent ownAgent = new FakeAgent(replaceProcesses(List.of(moved)), simulator, cluster);
    otherAgents.put(address, ownAgent);
    agent.movedProcesses.add(name);
    return ownAgent;
  }

  private AttemptPlan replaceProcesses(List<ProcessPlan> processes) {
    return new AttemptPlan(
        plan.attemptId(), plan.token(), plan.labels(), plan.settings(), processes, List.of(), 0);
  }

  AttemptPlan getPlan() {
    return plan;
  }

  /** Moves the controller from the agent of {@code process}, which has been silent that long. */
  void moveControllerFrom(String process, long silenceMillis) {
    plan =
        plan.withControllerGeneration(1)
            .withFormerControllerAgents(List.of(plan.getProcess(process).agent()))
            .withControllerSilenceMillis(silenceMillis);
    startController();
  }

  void moveController() {
    plan =
        plan.withControllerGeneration(1)
            .withFormerControllerAgents(List.of(new Endpoint("former.invalid", 1)));
    startController();
  }

  /** Starts a controller, which replaces the running one. */
  void startController() {
    killController();
    controller = new SimulatedProcess(simulator, 0);
    result =
        new TrialController(
                plan,
                new ControllerPorts(
                    new ProcessScheduler(controller),
                    ledger,
                    cluster,
                    endpoint ->
                        otherAgents.getOrDefault(
                            endpoint,
                            plan.formerControllerAgents().contains(endpoint) ? formerAgent : agent),
                    name -> worker,
                    this,
                    this))
            .runAttempt();
  }

  /** Runs the attempt, which must end with a committed recording. */
  TrialRecord runToRecording() {
    assertThat(runAttempt().abort()).isNull();
    return Objects.requireNonNull(stagedRecord);
  }

  RoundObservation runRound() {
    runToRecording();
    return getObservations().rounds().get(0);
  }

  /** Runs the attempt, and returns what the rules know of its first round's load. */
  RoundLoad runLoad() {
    TrialRecord trial = runToRecording();
    Observations observed = getObservations();
    TrialFacts facts = TrialFacts.of(trial, observed, new RoleHistory(observed.roles()));
    return RoundLoad.of(trial, facts, observed.getRound(1), RoundLoad.indexReports(stagedEvents));
  }

  /** Runs the attempt, and returns whether load was missing at its reference step. */
  boolean runAndCheckIdle() {
    RoundLoad load = runLoad();
    return new AdmissionRule(load)
        .findSilence(load.observed().findReferenceStep().orElseThrow())
        .isPresent();
  }

  Invalidity runToAbort() {
    return Objects.requireNonNull(runAttempt().abort());
  }

  /** Runs the attempt, which must be aborted or have an invalid recording. */
  Invalidity runToInvalidity() {
    return Objects.requireNonNullElseGet(
        runAttempt().abort(), () -> Objects.requireNonNull(stagedRecord).invalidity());
  }

  Observations getObservations() {
    return Objects.requireNonNull(Objects.requireNonNull(stagedRecord).observations());
  }

  ReadObservation getRead() {
    return Objects.requireNonNull(getObservations().rounds().get(0).read());
  }

  @Override
  public CompletableFuture<Outcomes> replayStreams(SealEvidence seal) {
    streamsReplayed = true;
    return CompletableFuture.completedFuture(new Outcomes());
  }

  @Override
  public CompletableFuture<Boolean> readRows(String node) {
    readNodes.add(node);
    CompletableFuture<Void> finished = new CompletableFuture<>();
    controller.scheduleTask(1_000 * Simulator.MILLISECOND, () -> finished.complete(null));
    return finished.thenRun(readListener).thenApply(unused -> true);
  }

  @Override
  public CompletableFuture<NewRows> readNewRows(ReadRequest request) {
    readRequests.add(request);
    return readRows(request.node()).thenApply(unused -> rows.readRows(request));
  }

  @Override
  public CompletableFuture<StoredRows> storeRows(ReadRows read) {
    storedRows.add(read);
    return CompletableFuture.completedFuture(
        new StoredRows("rows", storedRows.size() - 1, storedRows.size()));
  }

  @Override
  public CompletableFuture<ReadRows> loadRows(StoredRows stored) {
    return CompletableFuture.completedFuture(storedRows.get((int) stored.firstIndex()));
  }

  @Override
  public CompletableFuture<StoredRows> storeBytes(byte[] bytes) {
    if (streamsReplayed) {
      return CompletableFuture.failedFuture(new IOException("the ledger is sealed"));
    }
    largeValueListener.run();
    storedBytes.add(bytes);
    StoredRows stored = new StoredRows("values", storedBytes.size() - 1, storedBytes.size());
    return CompletableFuture.completedFuture(stored);
  }

  @Override
  public CompletableFuture<byte[]> loadBytes(StoredRows stored) {
    return CompletableFuture.completedFuture(storedBytes.get((int) stored.firstIndex()));
  }

  @Override
  public CompletableFuture<CommittedWrites> replayCommitted(List<Checkpoint> checkpoints) {
    return CompletableFuture.completedFuture(rows);
  }

  @Override
  public <T> CompletableFuture<T> runComputation(Supplier<T> computation) {
    return CompletableFuture.completedFuture(computation.get());
  }

  @Override
  public CompletableFuture<WrittenRecording> writeRecording(
      TrialRecord trial, List<Event> events, boolean includeRows, Map<String, StoredRows> reads) {
    stagedEvents = events;
    stagedReads = reads;
    rowsIncluded = includeRows;
    Recording recording =
        roundsRecorded
            ? createRecordingOfRounds(trial, events)
            : new Recording(trial, events, sealedOutcomes, List.of(), finalState, finalState);
    stagedRecord = TrialConclusions.deriveTrial(recording);
    return CompletableFuture.completedFuture(new WrittenRecording(recording, writtenChecksums));
  }

  private Recording createRecordingOfRounds(TrialRecord trial, List<Event> events) {
    IdentitySet writes = rows.getIssuedWrites();
    RowScan state = RowScan.of(writes.subtract(rows.absent));
    Map<String, ReadRows> reads = new HashMap<>();
    stagedReads.forEach((name, stored) -> reads.put(name, loadRows(stored).join()));
    return new Recording(
            trial, events, rows.selectOutcomes(writes), rows.buildMarkers(), state, state)
        .withReads(reads);
  }

  @Override
  public CompletableFuture<Void> stageRecording(String checksums) {
    return staging.get();
  }

  @Override
  public CompletableFuture<Void> commitRecording(String checksums) {
    return Futures.createCompleted();
  }

  @Override
  public void publishProgress(AttemptProgress progress) {
    agent.progress = progress;
  }

  @Override
  public void recordEvent(String kind, String node, Map<String, String> details) {}

  @Override
  public CompletableFuture<Void> awaitStopRequest() {
    return stopRequest;
  }

  AttemptProgress runAttempt() {
    startController();
    while (!result.isDone()) {
      simulator.runNextEvent();
      assertThat(simulator.getNowMillis()).as("virtual time in milliseconds").isLessThan(3_600_000);
    }
    return result.join();
  }
}
