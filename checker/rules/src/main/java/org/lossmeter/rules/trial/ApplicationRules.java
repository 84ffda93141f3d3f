package org.lossmeter.rules.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ApplicationResult;
import org.lossmeter.result.Counts;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.TrialResult;

/** What the writes of {@code load.application} add to a result. */
final class ApplicationRules {
  /** The interval before a fault whose requests show that the application was committing. */
  private static final long RECENT_MILLIS = 2_000;

  /** Lower than the probes' share, because the writes that are still open count as missing. */
  private static final int MIN_ACK_PERCENT = 50;

  private ApplicationRules() {}

  /**
   * A round says nothing about an application that had stopped committing before its fault. So the
   * program must have acknowledged a share of its last requests by the first step's marker.
   */
  static void checkRound(RoundRules round, StepObservation firstStep, Reasons reasons) {
    ClientSlots slots = round.getSlots();
    if (slots.applicationCount() == 0) {
      return;
    }
    Recording recording = round.rounds().recording;
    JsonNode load = recording.trial().settings().path("load");
    double requestsPerMilli =
        load.path("application_rate").asDouble() / slots.applicationCount() / 1_000;
    long recentCount = Math.max(1, Math.round(RECENT_MILLIS * requestsPerMilli));
    IdentitySet answered = new IdentitySet();
    long requestCount = 0;
    for (Marker marker : round.getMarkers(firstStep.name()).values()) {
      if (slots.isApplicationClient(marker.clientId())) {
        long lastSequence = estimateLastRequest(round, firstStep, marker, requestsPerMilli);
        long firstSequence = Math.max(1, lastSequence - recentCount + 1);
        requestCount += lastSequence - firstSequence + 1;
        if (firstSequence <= marker.before()) {
          answered.add(marker.clientId(), firstSequence, marker.before());
        }
      }
    }
    long ackCount =
        recording
            .outcomes()
            .getIdentities(Outcome.ACKNOWLEDGED)
            .intersect(answered)
            .getCardinality();
    if (ackCount == 0 || ackCount * 100 < requestCount * MIN_ACK_PERCENT) {
      reasons.add(
          ReasonDetail.APPLICATION_IDLE,
          load.path("application").asText(),
          ackCount,
          requestCount,
          MIN_ACK_PERCENT);
    }
  }

  /**
   * Returns the client's last sequence number that was requested before {@code step}. The marker
   * only brackets it: {@code before} omits the open writes, and {@code after} includes the requests
   * during the step.
   */
  private static long estimateLastRequest(
      RoundRules round, StepObservation step, Marker marker, double requestsPerMilli) {
    Marker window = round.getMarkers(Marker.WINDOW_STEP).get(marker.clientId());
    LoadObservation windowStart = round.observed().windowStart();
    if (window == null || windowStart == null) {
      return marker.after();
    }
    long scheduled =
        window.after() + (long) ((step.startMillis() - windowStart.millis()) * requestsPerMilli);
    return Math.max(marker.before(), Math.min(marker.after(), scheduled));
  }

  /** Returns {@code result} with its {@link ApplicationResult}, if the trial has an application. */
  static TrialResult addSummary(TrialResult result, Recording recording) {
    JsonNode settings = recording.trial().settings();
    ClientSlots slots = ClientSlots.of(settings);
    if (slots.applicationCount() == 0) {
      return result;
    }
    List<TrialResult.ClientCounts> clients =
        result.clients().stream()
            .filter(client -> slots.isApplicationClient(client.clientId()))
            .toList();
    return result.withApplication(
        new ApplicationResult(
            settings.at("/load/application").asText(),
            clients.stream().map(TrialResult.ClientCounts::clientId).toList(),
            result.counts() == null
                ? null
                : clients.stream()
                    .map(TrialResult.ClientCounts::counts)
                    .reduce(Counts.ZERO, Counts::add),
            slots
                .selectApplicationWrites(recording.unionRows(ReadRows::findDuplicates))
                .getCardinality(),
            recording.events().stream()
                .filter(event -> event.kind().equals(EventKinds.APPLICATION_PROBLEM))
                .map(event -> event.details().getOrDefault("message", ""))
                .distinct()
                .toList()));
  }
}
