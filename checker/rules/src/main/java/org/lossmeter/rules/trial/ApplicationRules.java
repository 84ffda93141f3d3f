package org.lossmeter.rules.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
    double requestsPerMilli = load.path("application_rate").asDouble() / 1_000;
    long recentCount = Math.max(1, Math.round(RECENT_MILLIS * requestsPerMilli));
    List<Marker> markers =
        round.getMarkers(firstStep.name()).values().stream()
            .filter(marker -> slots.isApplicationClient(marker.clientId()))
            .sorted(Comparator.comparingInt(Marker::clientId))
            .toList();
    Map<Integer, Marker> windowMarkers = round.getMarkers(Marker.WINDOW_STEP);
    long[] windowCounts = new long[markers.size()];
    boolean hasWindowMarkers = true;
    for (int index = 0; index < windowCounts.length; index++) {
      Marker window = windowMarkers.get(markers.get(index).clientId());
      hasWindowMarkers &= window != null;
      windowCounts[index] = markers.get(index).after() - (window == null ? 0 : window.after());
    }
    // A marker only brackets the step: `before` omits the open writes, and `after` includes the
    // requests during the step. The schedule shows how many of the latter there are.
    LoadObservation windowStart = round.observed().windowStart();
    long laterCount = 0;
    if (hasWindowMarkers && windowStart != null) {
      long scheduledCount =
          (long) ((firstStep.startMillis() - windowStart.millis()) * requestsPerMilli);
      long bracketedCount =
          markers.stream().mapToLong(marker -> marker.after() - marker.before()).sum();
      laterCount =
          Math.max(0, Math.min(bracketedCount, Arrays.stream(windowCounts).sum() - scheduledCount));
    }
    IdentitySet acks = recording.outcomes().getIdentities(Outcome.ACKNOWLEDGED);
    for (int newestIndex : listNewestClientCandidates(markers, windowCounts)) {
      IdentitySet answered = new IdentitySet();
      long requestCount = 0;
      for (int index = 0; index < markers.size(); index++) {
        Marker marker = markers.get(index);
        // Rounds up for the clients that the round robin served last.
        int rounding = Math.floorMod(index - newestIndex - 1, markers.size());
        long laterShare = (laterCount + rounding) / markers.size();
        long recentShare = (laterCount + recentCount + rounding) / markers.size() - laterShare;
        long lastSequence = Math.max(marker.before(), marker.after() - laterShare);
        long firstSequence = Math.max(1, lastSequence - recentShare + 1);
        requestCount += lastSequence - firstSequence + 1;
        if (firstSequence <= marker.before()) {
          answered.add(marker.clientId(), firstSequence, marker.before());
        }
      }
      long ackCount = acks.intersect(answered).getCardinality();
      if (ackCount == 0 || ackCount * 100 < requestCount * MIN_ACK_PERCENT) {
        reasons.add(
            ReasonDetail.APPLICATION_IDLE,
            load.path("application").asText(),
            ackCount,
            requestCount,
            MIN_ACK_PERCENT);
        return;
      }
    }
  }

  /**
   * Returns the indexes of the clients that may have got the newest request; never empty. Requests
   * go round robin, so that client has one more than the next, unless all counts are equal.
   */
  private static int[] listNewestClientCandidates(List<Marker> markers, long[] windowCounts) {
    long[] totalCounts = markers.stream().mapToLong(Marker::after).toArray();
    for (long[] counts : List.of(windowCounts, totalCounts)) {
      int[] indexes =
          IntStream.range(0, counts.length)
              .filter(index -> counts[index] > counts[(index + 1) % counts.length])
              .toArray();
      if (indexes.length > 0) {
        return indexes;
      }
    }
    return IntStream.range(0, Math.max(1, markers.size())).toArray();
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
