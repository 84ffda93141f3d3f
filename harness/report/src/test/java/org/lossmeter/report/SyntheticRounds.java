package org.lossmeter.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.rules.trial.ObservationFactory;
import org.lossmeter.rules.trial.SamplesBuilder;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;

/** Builds the recording of {@code fault.count} rounds at about 60,000 writes/s. Used once. */
final class SyntheticRounds {
  private static final int ROUND_SECONDS = 28;
  private static final int FAULT_SECONDS = 6;
  private static final List<String> NODES = List.of("database-1", "database-2", "database-3");

  private final SyntheticAttempt kind;
  private final TrialSettings settings;
  private final SplittableRandom random;
  private final Outcomes outcomes = new Outcomes();
  private final IdentitySet present = new IdentitySet();
  private final List<Marker> markers = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final List<RoleObservation> roles = new ArrayList<>();
  private final List<RoundObservation> rounds = new ArrayList<>();
  private final Map<String, ReadRows> reads = new HashMap<>();

  SyntheticRounds(SyntheticAttempt kind, TrialSettings settings) {
    this.kind = kind;
    this.settings = settings;
    this.random = new SplittableRandom(settings.seed());
  }

  /** {@code details} alternates keys and values. */
  static Event createEvent(String kind, String node, long millis, String... details) {
    Map<String, String> values = new HashMap<>();
    for (int index = 0; index < details.length; index += 2) {
      values.put(details[index], details[index + 1]);
    }
    return new Event("worker-1", kind, node, values).withMillis(millis);
  }

  Recording createRecording(TrialRecord trial, ServerObservation server) {
    NODES.forEach(node -> addRole(0, node, node.equals(NODES.get(0)), 1));
    events.add(createEvent(EventKinds.ACKS_STARTED, NODES.get(0), 0));
    int roundCount =
        kind == SyntheticAttempt.AGENT_LOST_AFTER_TWO_ROUNDS ? 2 : settings.fault().count();
    IntStream.rangeClosed(1, roundCount).forEach(this::addRound);
    List<ServerObservation> servers =
        NODES.stream()
            .map(node -> new ServerObservation(node, server.version(), server.settings()))
            .toList();
    Observations observations =
        ObservationFactory.createObservations(
            roles,
            rounds,
            List.of(),
            List.of(),
            servers,
            servers,
            false,
            createLoad(1000L * ROUND_SECONDS * rounds.size()),
            null);
    return new Recording(
            trial.withObservations(observations),
            events,
            outcomes,
            markers,
            RowScan.of(present),
            RowScan.of(present))
        .withReads(reads);
  }

  private void addRound(int number) {
    String oldPrimary = NODES.get((number - 1) % NODES.size());
    String newPrimary = NODES.get(number % NODES.size());
    long faultMillis = 1000L * (ROUND_SECONDS * (number - 1) + FAULT_SECONDS);
    long promotionMillis = faultMillis + 3_050 + (long) (300 * random.nextExponential());
    long readMillis = 1000L * ROUND_SECONDS * number - 500;
    int latencyMicros =
        (settings.replication().mode() == ReplicationMode.ASYNC ? 11_000 : 19_000)
            + random.nextInt(900);
    events.add(
        createEvent(
            EventKinds.STEADY_LATENCY,
            "",
            faultMillis,
            "p50_micros",
            "" + latencyMicros,
            "p99_micros",
            "" + 2 * latencyMicros));
    events.add(createEvent(EventKinds.ACKS_STOPPED, oldPrimary, faultMillis));
    events.add(
        createEvent(
            EventKinds.FAILURE_DETECTED, oldPrimary, faultMillis + 3_000, "cause", "unreachable"));
    events.add(createEvent(EventKinds.ACKS_STARTED, newPrimary, promotionMillis + 60));
    roles.add(RoleObservation.ofRole(faultMillis + 100, oldPrimary, NodeRole.UNREACHABLE));
    addRole(promotionMillis, newPrimary, true, number + 1);
    addRole(readMillis + 400, oldPrimary, false, number + 1);
    String readName = Marker.formatReadName(number, 1);
    IdentitySet rows = addWrites(number, oldPrimary, newPrimary);
    present.addRanges(rows);
    reads.put(readName, new ReadRows(RowScan.of(rows), RowScan.of(rows)));
    rounds.add(
        new RoundObservation(
                List.of(SyntheticObservations.createKill(oldPrimary, faultMillis)),
                true,
                faultMillis + 10,
                createLoad(faultMillis - 5_000),
                createLoad(faultMillis),
                createLoad(promotionMillis),
                createLoad(readMillis),
                new ReadObservation(
                    newPrimary,
                    readMillis,
                    readMillis + 100,
                    readName,
                    number == 1 ? null : Marker.formatReadName(number - 1, 1),
                    present.getCardinality() - rows.getCardinality()))
            .withSamples(SamplesBuilder.STEADY));
  }

  /** Returns the round's writes that its new primary has. */
  private IdentitySet addWrites(int number, String oldPrimary, String newPrimary) {
    IdentitySet rows = new IdentitySet();
    IdentitySet absent = new IdentitySet();
    int clientCount = settings.load().clients();
    double weightSum = IntStream.rangeClosed(1, clientCount).mapToDouble(rank -> 1.0 / rank).sum();
    double lostSeconds = 5 * random.nextDouble();
    for (int clientId = 1; clientId <= clientCount; clientId++) {
      long rate = (long) (60_000 / weightSum / clientId);
      long start = rate * ROUND_SECONDS * (number - 1);
      long before = start + rate * FAULT_SECONDS;
      long end = start + rate * ROUND_SECONDS;
      long windowStart = before - 5 * rate;
      markers.add(
          new Marker(
              clientId, Marker.qualifyStep(number, Marker.WINDOW_STEP), windowStart, windowStart));
      markers.add(
          new Marker(
              clientId,
              Marker.qualifyStep(number, Marker.REFERENCE_STEP),
              before,
              before + 1 + rate / 100));
      markers.add(new Marker(clientId, Marker.formatReadName(number, 1), end, end));
      boolean uncovered = kind == SyntheticAttempt.UNCOVERED && number == 2;
      outcomes.add(clientId, start + 1, before + 1, Outcome.ACKNOWLEDGED, oldPrimary);
      outcomes.add(
          clientId, before + 2, before + 9, uncovered ? Outcome.UNCOVERED : Outcome.UNANSWERED, "");
      // A rejected write that the new primary has is an anomaly.
      boolean rejected = kind == SyntheticAttempt.ANOMALY && number == 2;
      outcomes.add(
          clientId,
          before + 10,
          before + 10,
          rejected ? Outcome.REJECTED : Outcome.ACKNOWLEDGED,
          newPrimary);
      outcomes.add(clientId, before + 11, end, Outcome.ACKNOWLEDGED, newPrimary);
      rows.add(clientId, start + 1, end);
      absent.add(clientId, before + 2, before + 9);
      if (kind == SyntheticAttempt.LOSS) {
        absent.add(clientId, before - (long) (lostSeconds * rate), before + 1);
      } else if (kind == SyntheticAttempt.SCATTERED_LOSS) {
        for (long sequence : random.longs(5, start + 1, before).toArray()) {
          absent.add(clientId, sequence, sequence);
        }
      }
    }
    return rows.subtract(absent);
  }

  private void addRole(long millis, String node, boolean primary, int term) {
    roles.add(
        new RoleObservation(
            millis, node, primary ? NodeRole.PRIMARY : NodeRole.REPLICA, term, node, null, false));
  }

  private static LoadObservation createLoad(long millis) {
    return new LoadObservation(
        millis,
        60 * millis,
        60 * millis,
        0,
        0,
        0,
        NODES.stream().collect(Collectors.toMap(node -> node, node -> 60 * millis)));
  }
}
