package org.lossmeter.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Json;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.TrialRecordBuilder;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.SettingsLoader;

/**
 * Creates the segments of a trial with the night's load. In each round of 27 s the primary is
 * killed, and its successor lacks each client's last ack and the unanswered write after it.
 */
final class NightHistory {
  private static final long ROUND_MILLIS = 27_000;
  private static final long WRITES_PER_CLIENT = 4_000;
  private static final long FAULT_OFFSET = 1_000;

  private final int clientCount;
  private final JsonNode settings;

  NightHistory(int clientCount) {
    this.clientCount = clientCount;
    settings =
        Json.getMapper()
            .valueToTree(SettingsLoader.load(null, List.of("load.clients=" + clientCount), 2));
  }

  Recording createSegment(int number) {
    long start = (number - 1) * WRITES_PER_CLIENT;
    long fault = start + FAULT_OFFSET;
    long end = start + WRITES_PER_CLIENT;
    String readName = Marker.formatReadName(number, 1);
    Outcomes outcomes = new Outcomes();
    Markers markers = new Markers();
    IdentitySet stored = new IdentitySet();
    for (int id = 1; id <= clientCount; id++) {
      outcomes.addAcks(id, start + 1, fault, createOrigin(number - 1));
      outcomes.add(id, fault + 1, fault + 1, Outcome.UNANSWERED, getNode(number - 1));
      outcomes.addAcks(id, fault + 2, end, createOrigin(number));
      stored.add(id, start + 1, fault - 1);
      stored.add(id, fault + 2, end);
      markers.addMarker(new Marker(id, Marker.qualifyStep(number, "fault"), fault, fault + 1));
      markers.addMarker(new Marker(id, readName, end, end));
    }
    return new Recording(
            createRecord(number), List.of(), outcomes, markers, RowScan.empty(), RowScan.empty())
        .withReads(Map.of(readName, new ReadRows(RowScan.of(stored), RowScan.of(stored))));
  }

  private TrialRecord createRecord(int number) {
    long endMillis = number * ROUND_MILLIS;
    long faultMillis = endMillis - 20_000;
    long promotionMillis = faultMillis + 3_000;
    List<String> targets = List.of(getNode(number - 1));
    RoundObservation round =
        RoundObservation.NONE
            .withSteps(
                List.of(
                    new StepObservation(
                        "fault",
                        "signal",
                        targets,
                        List.of(),
                        faultMillis,
                        faultMillis,
                        StepObservation.Status.APPLIED,
                        "",
                        List.of(StepEffect.ofProcess(targets.get(0), 1)),
                        new ActionProperties(
                            ActionProperties.Impact.EXIT, ActionProperties.Evidence.PROCESSES))))
            .withEffectsEndMillis(faultMillis)
            .withRead(
                new ReadObservation(
                    getNode(number),
                    endMillis - 1_000,
                    endMillis,
                    Marker.formatReadName(number, 1),
                    number == 1 ? null : Marker.formatReadName(number - 1, 1),
                    (number - 1) * (WRITES_PER_CLIENT - 2) * clientCount));
    List<RoleObservation> roles =
        List.of(
            createRole(Math.max(0, promotionMillis - ROUND_MILLIS), number - 1, NodeRole.PRIMARY),
            createRole(faultMillis - 1_000, number, NodeRole.REPLICA),
            RoleObservation.ofRole(faultMillis + 100, targets.get(0), NodeRole.UNREACHABLE),
            createRole(promotionMillis, number, NodeRole.PRIMARY));
    return TrialRecordBuilder.builder()
        .formatVersion(TrialRecord.FORMAT_VERSION)
        .buildVersion("benchmark")
        .attemptId("benchmark")
        .labels(Map.of())
        .fault("kill-9")
        .settings(settings)
        .placement(Map.of())
        .observations(Observations.NONE.withRoles(roles).withRounds(List.of(round)))
        .build();
  }

  private static RoleObservation createRole(long millis, int index, NodeRole role) {
    AckOrigin origin = createOrigin(index);
    return new RoleObservation(
        millis, origin.node(), role, index + 1, origin.processIdentity(), null, false);
  }

  private static AckOrigin createOrigin(int index) {
    return new AckOrigin(getNode(index), "process-" + index, Integer.toString(index + 1));
  }

  private static String getNode(int index) {
    return "database-" + (index % 2 + 1);
  }
}
