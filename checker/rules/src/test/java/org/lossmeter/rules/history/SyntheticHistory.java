package org.lossmeter.rules.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingArchive;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.TrialRecordBuilder;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.ObservationFactory;
import org.lossmeter.rules.trial.VerifiedRows;

/**
 * Builds the closed segments of consecutive rounds. In each, client 1 sends 1,000 writes, and the
 * next node takes over after 500 of them. Other clients send none.
 */
public final class SyntheticHistory {
  public static final long WRITES_PER_ROUND = 1_000;
  private static final long ROUND_MILLIS = 60_000;

  private final JsonNode settings;
  private VerifiedRows verified = VerifiedRows.createEmpty();
  private int number;

  /** {@code settings} has at least {@code load.clients} and {@code failover.settle_time}. */
  public SyntheticHistory(Object settings) {
    this.settings = Json.getMapper().valueToTree(settings);
  }

  public SyntheticHistory() {
    this(Map.of("load", Map.of("clients", 2), "failover", Map.of("settle_time", "1s")));
  }

  /** The round's new primary lacks the old one's last {@code lostCount} acks. */
  public HistorySegment closeRound(long lostCount) {
    long faultSequence = number * WRITES_PER_ROUND + WRITES_PER_ROUND / 2;
    return closeRound(createRange(faultSequence - lostCount + 1, faultSequence), new IdentitySet());
  }

  /** The round's new primary lacks {@code absent}, and has {@code returned} again. */
  HistorySegment closeRound(IdentitySet absent, IdentitySet returned) {
    number++;
    long lastSequence = number * WRITES_PER_ROUND;
    IdentitySet sent = createRange(lastSequence - WRITES_PER_ROUND + 1, lastSequence);
    RowScan state = RowScan.of(verified.identities().union(sent).union(returned).subtract(absent));
    ReadRows complete = new ReadRows(state, state);
    ReadRows rows = verified.omitOlderRows(complete, 0);
    long startMillis = (number - 1) * ROUND_MILLIS;
    ReadObservation read =
        new ReadObservation(
            getNode(number),
            startMillis + ROUND_MILLIS - 100,
            startMillis + ROUND_MILLIS,
            Marker.formatReadName(number, 1),
            number == 1 ? null : Marker.formatReadName(number - 1, 1),
            number == 1 ? null : verified.countOlderRows(complete, 0));
    verified = verified.addRound(rows, createRange(1, lastSequence));
    List<Marker> markers = new ArrayList<>();
    addMarkers(markers, Marker.qualifyStep(number, "fault"), lastSequence - WRITES_PER_ROUND / 2);
    addMarkers(markers, read.name(), lastSequence);
    return new HistorySegment(
        new SegmentId(number, SegmentId.Kind.CLOSED, 0, number),
        new Recording(
                createRecord(startMillis, read),
                List.of(),
                createOutcomes(sent.union(rows.missing()).union(rows.state().valid())),
                markers,
                RowScan.empty(),
                RowScan.empty())
            .withReads(Map.of(read.name(), rows)));
  }

  public static byte[] encodeSegment(HistorySegment segment) {
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    try {
      RecordingArchive.write(segment.recording(), archive);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return archive.toByteArray();
  }

  static IdentitySet createRange(long first, long last) {
    IdentitySet writes = new IdentitySet();
    if (first <= last) {
      writes.add(1, first, last);
    }
    return writes;
  }

  private void addMarkers(List<Marker> markers, String step, long sequence) {
    markers.add(new Marker(1, step, sequence, sequence));
    for (int clientId = 2; clientId <= settings.at("/load/clients").asInt(); clientId++) {
      markers.add(new Marker(clientId, step, 0, 0));
    }
  }

  private static Outcomes createOutcomes(IdentitySet writes) {
    Outcomes outcomes = new Outcomes();
    writes
        .streamRanges()
        .forEach(
            range -> {
              for (long sequence = range.firstSequence();
                  sequence <= range.lastSequence();
                  sequence++) {
                long index = (sequence - 1 + WRITES_PER_ROUND / 2) / WRITES_PER_ROUND;
                outcomes.addAcks(1, sequence, sequence, createOrigin(index));
              }
            });
    return outcomes;
  }

  private static AckOrigin createOrigin(long index) {
    return new AckOrigin(getNode(index), "process", Long.toString(index + 1));
  }

  private TrialRecord createRecord(long startMillis, ReadObservation read) {
    long faultMillis = startMillis + 10_000;
    String oldPrimary = getNode(number - 1);
    StepObservation kill =
        ObservationFactory.createStep(
            Marker.REFERENCE_STEP,
            "signal",
            List.of(oldPrimary),
            List.of(),
            faultMillis,
            faultMillis,
            StepObservation.Status.APPLIED,
            "",
            List.of(StepEffect.ofProcess(oldPrimary, 1)));
    long earlierMillis = Math.max(0, startMillis - 1_000);
    List<RoleObservation> roles =
        List.of(
            createRole(earlierMillis, number - 1, NodeRole.PRIMARY, number),
            createRole(earlierMillis, number, NodeRole.REPLICA, number),
            createRole(faultMillis + 100, number - 1, NodeRole.REPLICA, number),
            createRole(faultMillis + 1_000, number, NodeRole.PRIMARY, number + 1));
    RoundObservation round =
        RoundObservation.NONE
            .withSteps(List.of(kill))
            .withEffectsEndMillis(faultMillis)
            .withPromotion(LoadObservation.ZERO)
            .withEnd(
                new LoadObservation(
                    read.startMillis(), 0, 0, 0, 0, 0, Map.of(read.node(), WRITES_PER_ROUND / 2)))
            .withRead(read);
    return TrialRecordBuilder.builder()
        .formatVersion(TrialRecord.FORMAT_VERSION)
        .buildVersion("test")
        .attemptId("attempt")
        .labels(Map.of())
        .fault("kill-9")
        .settings(settings)
        .placement(Map.of())
        .observations(Observations.NONE.withRoles(roles).withRounds(List.of(round)))
        .build();
  }

  private static RoleObservation createRole(long millis, int index, NodeRole role, long term) {
    return new RoleObservation(millis, getNode(index), role, term, "process", null, false);
  }

  private static String getNode(long index) {
    return "database-" + (index % 2 + 1);
  }
}
