package org.lossmeter.rules.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.Json;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.LinearLog;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.TrialResult;

/** Builds a recording event by event. Each round has complete evidence unless a test removes it. */
public final class RoundsBuilder {
  private static final List<String> NODES = List.of("database-1", "database-2", "database-3");

  public final Outcomes outcomes = new Outcomes();
  public final List<Marker> markers = new ArrayList<>();
  public final List<UnplannedFault> unplannedFaults = new ArrayList<>();
  public final Map<String, ReadRows> reads = new HashMap<>();

  /** What the next promotions report. */
  LinearLog linearLog;

  String processIdentity = "1";

  /** The origin of the next acks, which each promotion replaces. */
  AckOrigin origin;

  /** False for an adapter whose origins name only their node. */
  boolean identifiesProcesses = true;

  final List<Event> events = new ArrayList<>();
  Outcome successorOutcome = Outcome.ACKNOWLEDGED;
  String faultAction = "signal";
  int retryCount;
  int electionsPerPromotion = 1;
  boolean requireQuorum;
  String manager = "builtin";

  String endpoint;
  boolean toolRouter;
  public long effectCount = 1;

  /** How many of the last clients are those of an application. */
  public int applicationClientCount;

  /** By default, each client's 10 acks before a fault are the requests of two seconds. */
  double applicationRatePerClient = 5;

  public String earlyEnd;
  RoundsFailure roundsFailure;
  final List<StepObservation> harnessSteps = new ArrayList<>();
  ProcessGraph topology = ObservationFactory.describeTopology(NODES);
  public Invalidity invalidity;

  private final int plannedCount;
  private final int[] clientIds;
  final List<RoleObservation> roles = new ArrayList<>();
  private final List<RoundObservation> rounds = new ArrayList<>();
  private final List<ReadObservation> intermediateReads = new ArrayList<>();
  private final Map<String, Long> acksByNode = new HashMap<>();
  private int primaryIndex;
  private int electionCount;
  private long millis;
  private long sentCount;
  private String previousRead;
  private VerifiedRows verified = VerifiedRows.createEmpty();
  private final List<StepObservation> laterSteps = new ArrayList<>();
  private StepObservation step;
  private LoadObservation windowStart;
  private LoadObservation faultStart;
  private LoadObservation promotion;

  public RoundsBuilder(int plannedCount, int clientCount) {
    this.plannedCount = plannedCount;
    clientIds = IntStream.rangeClosed(1, clientCount).toArray();
    promoteNode(0);
  }

  public IdentitySet sendWrites(int count, Outcome outcome) {
    IdentitySet writes = new IdentitySet();
    IntStream.range(0, clientIds.length)
        .forEach(slot -> writes.addRanges(sendWrites(slot, count, outcome)));
    return writes;
  }

  public IdentitySet sendWrites(int slot, int count, Outcome outcome) {
    long first = findLastSequence(clientIds[slot]) + 1;
    long probeCount = slot < clientIds.length - applicationClientCount ? count : 0;
    sentCount += probeCount;
    if (outcome == Outcome.ACKNOWLEDGED) {
      outcomes.addAcks(
          clientIds[slot],
          first,
          first + count - 1,
          identifiesProcesses ? origin : new AckOrigin(origin.node(), "", "after-marker-0"));
      acksByNode.merge(origin.node(), probeCount, Long::sum);
    } else {
      outcomes.add(clientIds[slot], first, first + count - 1, outcome, getPrimary());
    }
    IdentitySet writes = new IdentitySet();
    writes.add(clientIds[slot], first, first + count - 1);
    return writes;
  }

  /** Each client gets {@code count} acks from a process of {@code node} in {@code ackTerm}. */
  IdentitySet sendAcks(int count, String node, String process, String ackTerm) {
    AckOrigin current = origin;
    origin = new AckOrigin(node, process, ackTerm);
    IdentitySet acks = sendWrites(count, Outcome.ACKNOWLEDGED);
    origin = current;
    return acks;
  }

  /** Adds a poll of {@code node} that got no reply, or one without a term and a process. */
  void observeRole(long pollMillis, String node, NodeRole role) {
    observeRole(RoleObservation.ofRole(pollMillis, node, role));
  }

  void observeRole(RoleObservation role) {
    roles.add(role);
    roles.sort(Comparator.comparingLong(RoleObservation::millis));
  }

  public void replaceClient(int slot) {
    clientIds[slot] += clientIds.length;
  }

  /** Each client gets 10 acks before the fault, and 10 from the next node. Returns the former. */
  public IdentitySet injectFault() {
    windowStart = markStep(Marker.qualifyStep(rounds.size() + 1, Marker.WINDOW_STEP));
    IdentitySet window = sendWrites(10, Outcome.ACKNOWLEDGED);
    faultStart = markStep(Marker.qualifyStep(rounds.size() + 1, Marker.REFERENCE_STEP));
    step =
        ObservationFactory.createStep(
            Marker.REFERENCE_STEP,
            faultAction,
            List.of(getPrimary()),
            List.of(),
            millis,
            millis,
            StepObservation.Status.APPLIED,
            "",
            List.of(StepEffect.ofProcess(getPrimary(), effectCount)));
    promoteNode(1);
    sendWrites(10, successorOutcome);
    return window;
  }

  /** Promotes the node at {@code offset} from the primary; -1 is its predecessor. */
  public void promoteNode(int offset) {
    primaryIndex = Math.floorMod(primaryIndex + offset, NODES.size());
    electionCount += electionCount == 0 ? 1 : electionsPerPromotion;
    long term = RoleHistoryTest.createTerm(electionCount);
    origin = new AckOrigin(getPrimary(), processIdentity, Long.toString(term));
    millis += 1_000;
    NODES.forEach(
        node ->
            roles.add(new RoleObservation(millis, node, NodeRole.REPLICA, term, "1", null, false)));
    roles.add(
        new RoleObservation(
            millis, getPrimary(), NodeRole.PRIMARY, term, processIdentity, null, false, linearLog));
    promotion = observeLoad();
  }

  /** Returns the rows of a primary that has every write so far, except {@code absent}. */
  public ReadRows createRows(IdentitySet... absent) {
    RowScan scan = RowScan.of(outcomes.getIssued().subtract(IdentitySet.unionAll(List.of(absent))));
    return new ReadRows(scan, scan);
  }

  public void readIntermediatePrimary(ReadRows rows, boolean complete) {
    intermediateReads.add(recordRead(rows, complete));
  }

  public void finishRound(ReadRows rows, boolean complete) {
    ReadObservation read = recordRead(rows, complete);
    previousRead = read.name();
    verified = verified.addRound(reads.get(read.name()), outcomes.getIssued());
    addRound(read);
  }

  /** Replaces the observation of the last finished round. */
  public void changeLastRound(UnaryOperator<RoundObservation> change) {
    changeRound(rounds.size(), change);
  }

  void changeRound(int number, UnaryOperator<RoundObservation> change) {
    rounds.set(number - 1, change.apply(rounds.get(number - 1)));
  }

  public RoundsBuilder addCleanRounds(int count) {
    for (int index = 0; index < count; index++) {
      injectFault();
      finishRound(createRows(), false);
    }
    return this;
  }

  /** The final read also serves a round that is not finished. */
  public Recording build(ReadRows finalRows) {
    if (step != null) {
      addRound(new ReadObservation(getPrimary(), millis + 1_000, millis + 2_000));
    }
    JsonNode settings =
        Json.getMapper()
            .valueToTree(
                Map.of(
                    "failover",
                    Map.of(
                        "settle_time",
                        "1s",
                        "detection_timeout",
                        "500ms",
                        "manager",
                        manager,
                        "require_quorum",
                        requireQuorum,
                        "definition",
                        Map.of("router", toolRouter)),
                    "fault",
                    Map.of("count", plannedCount),
                    "load",
                    describeLoad(),
                    "database",
                    endpoint == null
                        ? Map.of("type", "example")
                        : Map.of("type", "example", "endpoint", endpoint)));
    List<ServerObservation> servers =
        NODES.stream().map(node -> new ServerObservation(node, "1.0", new TreeMap<>())).toList();
    Observations observed =
        new Observations(
            roles,
            rounds,
            harnessSteps,
            unplannedFaults,
            servers,
            servers,
            false,
            observeLoad(),
            earlyEnd,
            topology,
            false,
            roundsFailure);
    TrialRecord trial =
        new TrialRecord(
            TrialRecord.FORMAT_VERSION,
            "test",
            "a1",
            Map.of(),
            "kill-9",
            1,
            settings,
            Map.of(),
            invalidity,
            new SealEvidence(1, List.of(), 2_000, 40),
            null,
            null,
            null,
            true,
            null,
            /* roundLogsComplete= */ false,
            observed);
    return new Recording(trial, events, outcomes, markers, finalRows.state(), finalRows.log())
        .withReads(reads);
  }

  private Map<String, Object> describeLoad() {
    Map<String, Object> load =
        new TreeMap<>(
            Map.of("clients", clientIds.length - applicationClientCount, "retries", retryCount));
    if (applicationClientCount > 0) {
      load.putAll(Map.of("application", "payments", "application_clients", applicationClientCount));
      load.put("application_rate", Math.round(applicationRatePerClient * applicationClientCount));
    }
    return load;
  }

  public TrialResult reconcile(IdentitySet... finallyAbsent) {
    return Reconciler.reconcile(build(createRows(finallyAbsent)));
  }

  private ReadObservation recordRead(ReadRows rows, boolean complete) {
    String name = Marker.formatReadName(rounds.size() + 1, intermediateReads.size());
    markStep(name);
    long skippedCount =
        complete ? 0 : verified.identities().subtract(rows.state().valid()).getCardinality();
    reads.put(name, verified.omitOlderRows(rows, skippedCount));
    millis += 100;
    return new ReadObservation(
        getPrimary(),
        millis - 100,
        millis,
        name,
        previousRead,
        verified.countOlderRows(rows, skippedCount));
  }

  private void addRound(ReadObservation read) {
    rounds.add(
        new RoundObservation(
            Stream.concat(Stream.of(step), laterSteps.stream()).toList(),
            true,
            step.endMillis(),
            windowStart,
            faultStart,
            promotion,
            observeLoad(),
            read,
            intermediateReads,
            null,
            List.of(),
            Map.of(),
            List.of(),
            null,
            SamplesBuilder.STEADY));
    intermediateReads.clear();
    step = null;
    laterSteps.clear();
  }

  /** Adds a step on {@code node} after the writes so far. */
  public void addStep(String action, String node, long startMillis) {
    markStep(Marker.qualifyStep(rounds.size() + 1, action));
    laterSteps.add(
        ObservationFactory.createStep(
            action,
            action,
            List.of(node),
            List.of(),
            startMillis,
            startMillis,
            StepObservation.Status.APPLIED,
            "",
            List.of(StepEffect.ofProcess(node, 1))));
  }

  private LoadObservation markStep(String name) {
    for (int clientId : clientIds) {
      markers.add(
          new Marker(clientId, name, findLastSequence(clientId), findLastSequence(clientId)));
    }
    millis += 1_000;
    return observeLoad();
  }

  private long findLastSequence(int clientId) {
    return outcomes.getIssued().getRanges(clientId).getCardinality();
  }

  private LoadObservation observeLoad() {
    return new LoadObservation(millis, sentCount, sentCount, 0, 0, 0, acksByNode);
  }

  private String getPrimary() {
    return NODES.get(primaryIndex);
  }
}
