package org.lossmeter.rules.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.rules.trial.Reconciler;

/** What arrives after the last segment of an attempt that lost a machine. */
class UncommittedHistoryTest {
  private static final Invalidity LOST_AGENT =
      InvalidityRules.describeLostAgents("lost").withMajorityConfirmed(true);

  private final SegmentList segments = new SegmentList();

  /** The controller ended between the ledger's decision of round 3 and its closed segment. */
  @ParameterizedTest
  @CsvSource({"0, 2", "7, 3"})
  void proposalAddsNoRoundUnlessItFoundALoss(long lostCount, int expectedRoundCount) {
    SyntheticHistory history = new SyntheticHistory();
    segments.addSegment(history.closeRound(0));
    segments.addSegment(history.closeRound(0));
    segments.addSegment(
        new HistorySegment(
            new SegmentId(3, SegmentId.Kind.PROPOSED, 0, 0),
            history.closeRound(lostCount).recording()));

    TrialResult result = Reconciler.reconcile(createRecording(LOST_AGENT, List.of()));

    assertThat(result.keptRounds()).hasSize(expectedRoundCount);
    assertThat(RoundFindings.sumLossBounds(result.roundFindings()).lower()).isEqualTo(lostCount);
    assertThat(new RunningFindings().judgeNewSegments(segments)).hasSize(2);
  }

  /** The continuation started after two rounds, and the machine then returned with the third. */
  @ParameterizedTest
  @CsvSource({"0, 2", "7, 3"})
  void lateSegmentAddsNoRoundUnlessItFoundALoss(long lostCount, int expectedRoundCount) {
    SyntheticHistory history = new SyntheticHistory();
    segments.addSegment(history.closeRound(0));
    segments.addSegment(history.closeRound(0));
    segments.addSegment(history.closeRound(lostCount));

    TrialResult result =
        Reconciler.reconcile(createRecording(LOST_AGENT.withCollectedRounds(2), List.of()));

    assertThat(result.keptRounds()).hasSize(expectedRoundCount);
    assertThat(AttemptRules.assessAttempt(result, null).finishedPart().roundCount())
        .isEqualTo(expectedRoundCount);
  }

  /** The segment has the application's only write as unanswered, and the read lacks it. */
  @ParameterizedTest
  @CsvSource({"message, 0, 0", "retraction, 1, 1"})
  void roundThatALateAckCanChangeIsNeverKeptAsClean(
      String detail, long expectedUpperBound, int expectedKeptCount) {
    HistorySegment segment =
        new SyntheticHistory(
                Map.of(
                    "load",
                    Map.of("clients", 1, "application_clients", 1),
                    "failover",
                    Map.of("settle_time", "1s")))
            .closeRound(0);
    Recording round = segment.recording();
    round.outcomes().add(2, 1, 1, Outcome.UNANSWERED, "database-1");
    Markers markers = Markers.of(round.markers().streamMarkers().toList());
    markers.addMarker(new Marker(2, Marker.formatReadName(1, 1), 1, 1));
    segments.addSegment(new HistorySegment(segment.id(), round.withMarkers(markers)));
    Event problem =
        new Event("worker-1", EventKinds.APPLICATION_PROBLEM, "", Map.of(detail, "true"));

    TrialResult result = Reconciler.reconcile(createRecording(LOST_AGENT, List.of(problem)));

    assertThat(result.roundFindings())
        .extracting(RoundFindings::lossBounds)
        .containsExactly(new LossBounds(0, expectedUpperBound));
    assertThat(result.keptRounds()).hasSize(expectedKeptCount);
  }

  /** Round 2 lasts from 60 s to 120 s. */
  @ParameterizedTest
  @CsvSource({"60000, 0, 1", "119999, 0, 1", "120000, 0, 1 2", "119999, 7, 1 2"})
  void roundWhoseEventsMayBeMissingIsKeptOnlyWithALoss(
      long gapMillis, long lostCount, String expectedNumbers) {
    SyntheticHistory history = new SyntheticHistory();
    segments.addSegment(history.closeRound(0));
    HistorySegment second = history.closeRound(lostCount);
    Event gap =
        new Event("controller", EventKinds.EVENTS_MISSING, "worker-1", Map.of())
            .withMillis(gapMillis);
    segments.addSegment(
        new HistorySegment(second.id(), second.recording().withEvents(List.of(gap))));

    TrialResult result = Reconciler.reconcile(createRecording(LOST_AGENT, List.of()));

    assertThat(result.keptRounds())
        .extracting(round -> Integer.toString(round.number()))
        .containsExactly(expectedNumbers.split(" "));
  }

  /** Acks that started 3 s before the collection would cover every outage of the kept rounds. */
  @Test
  void eventsFromAfterTheEndHaveNoTimeOfTheLoad() {
    segments.addSegment(new SyntheticHistory().closeRound(0));
    Event fetched =
        new Event("worker-1", EventKinds.ACKS_STARTED, "database-1", Map.of()).withMillis(-3_000);

    List<Event> events = createRecording(LOST_AGENT, List.of(fetched)).events();

    assertThat(events)
        .extracting(Event::details)
        .containsExactly(Map.of("millis_from_collection", "-3000"));
    assertThat(createRecording(LOST_AGENT, events).events()).isEqualTo(events);
  }

  private Recording createRecording(Invalidity invalidity, List<Event> events) {
    Recording first = segments.loadSegment(segments.getIndex().listIds().get(0));
    return UncommittedHistory.createRecording(
        first.trial().withObservations(null).withInvalidity(invalidity), events, segments);
  }
}
