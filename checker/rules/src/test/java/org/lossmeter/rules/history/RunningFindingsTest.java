package org.lossmeter.rules.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.HarnessObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.trial.InvalidityRules;

class RunningFindingsTest {
  private final SyntheticHistory history = new SyntheticHistory();
  private final SegmentList segments = new SegmentList();
  private final RunningFindings running = new RunningFindings();

  private record Work(int loadedSegmentCount, long allocatedBytes) {}

  @Test
  void round1000CostsWhatRound10Does() {
    addRounds(9, 3);
    Work early = measureNextRound();
    addRounds(989, 3);
    Work late = measureNextRound();

    assertThat(late.loadedSegmentCount()).isEqualTo(early.loadedSegmentCount()).isEqualTo(1);
    assertThat(late.allocatedBytes()).isLessThan(early.allocatedBytes() * 5 / 4);
    assertThat(RoundFindings.sumLossBounds(running.listFindings()))
        .isEqualTo(new LossBounds(3_000, 3_000));
  }

  @Test
  void listsTheRoundsThatOfferedTooLittleLoad() {
    for (long offeredCount : List.of(1_000L, 500L, 1_000L, 970L, 969L)) {
      HistorySegment segment = history.closeRound(0);
      TrialRecord trial = segment.recording().trial();
      Observations observed = Objects.requireNonNull(trial.observations());
      HarnessObservation load = new HarnessObservation(1_000, offeredCount, Map.of(), 0);
      Observations changed =
          observed.withRounds(
              observed.rounds().stream().map(round -> round.withHarness(load)).toList());
      addSegment(
          new HistorySegment(
              segment.id(), segment.recording().withTrial(trial.withObservations(changed))));
    }

    assertThat(running.listShortfallRounds()).containsExactlyInAnyOrder(2, 5);
  }

  @Test
  void rowOfTheFirstRoundThatDisappearsMuchLaterIsLostThen() {
    addRounds(30, 0);

    List<RoundFindings> changed =
        addSegment(history.closeRound(SyntheticHistory.createRange(5, 6), new IdentitySet()));

    assertThat(changed).extracting(RoundFindings::number).containsExactly(1, 30, 31);
    assertThat(changed.get(0)).as("judged again").isEqualTo(segments.listFindings().get(0));
    assertThat(changed.get(2).lostWrites()).containsExactly(new IdentityRange(1, 5, 6));
    assertThat(changed.get(2).reasons()).containsExactly(Reason.ANOMALY);
    assertSameBoundsAsWholeHistory(2);
  }

  @Test
  void writeThatReturnsAndDisappearsAgainIsLostOnce() {
    IdentitySet lost = SyntheticHistory.createRange(499, 500);
    addSegment(history.closeRound(2));
    addRounds(5, 0);
    addSegment(history.closeRound(new IdentitySet(), lost));
    addRounds(5, 0);
    addSegment(history.closeRound(lost, new IdentitySet()));
    addRounds(3, 0);

    assertSameBoundsAsWholeHistory(2);
  }

  @Test
  void writeThatReturnsMuchLaterIsAnAnomalyOfItsRound() {
    addSegment(history.closeRound(2));
    addRounds(5, 0);
    List<RoundFindings> changed =
        addSegment(history.closeRound(new IdentitySet(), SyntheticHistory.createRange(499, 500)));

    assertThat(segments.listFindings().get(0).reasons()).contains(Reason.ANOMALY);
    assertThat(running.listFindings().get(0).reasons()).contains(Reason.ANOMALY);
    assertThat(changed).extracting(RoundFindings::number).containsExactly(1, 6, 7);
    assertThat(changed.get(0).lostWrites()).containsExactly(new IdentityRange(1, 499, 500));
  }

  @Test
  void primaryWithoutTheCountOfOlderRowsMayHaveLackedEveryEarlierAck() {
    addRounds(20, 1);
    addSegment(
        changeRound(
            history.closeRound(0),
            round -> {
              ReadObservation read = round.read();
              return round.withRead(
                  new ReadObservation(
                      read.node(),
                      read.startMillis(),
                      read.endMillis(),
                      read.name(),
                      read.since()));
            }));

    RoundFindings last = running.listFindings().get(20);
    assertThat(last.reasons()).containsExactly(Reason.UNREAD_PRIMARY);
    assertThat(last.lossBounds()).isEqualTo(new LossBounds(0, 20_000 - 20 + 500));
    assertSameBoundsAsWholeHistory(20);
  }

  @Test
  void roundAfterAGapIsJudgedOnceTheGapIsFilled() {
    HistorySegment first = history.closeRound(1);

    assertThat(addSegment(history.closeRound(2))).isEmpty();
    assertThat(addSegment(first)).extracting(RoundFindings::number).containsExactly(1, 2);
    assertSameBoundsAsWholeHistory(3);
  }

  @Test
  void damageThatOnlyAReplacedControllerPublishedCountsForTheRoundBeforeTheRestore() {
    addRounds(4, 0);
    HistorySegment fifth = history.closeRound(0);
    RestoreObservation damage =
        new RestoreObservation(4, "database-2", RestoreObservation.Kind.MISSING_ROWS, 1, "");
    Recording restore =
        changeRound(fifth, round -> RoundObservation.NONE.withRestore(List.of(damage))).recording();

    addSegment(new HistorySegment(new SegmentId(5, SegmentId.Kind.OPEN, 0, 9), restore));
    addSegment(fifth);

    assertThat(running.listFindings())
        .filteredOn(RoundFindings::hasFinding)
        .singleElement()
        .returns(4, RoundFindings::number)
        .returns(List.of(Reason.ANOMALY), RoundFindings::reasons);
    assertSameBoundsAsWholeHistory(0);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void missedFailoverOutlastsTheLedgerUnlessItsRoundIsRead(boolean read, int unresolvedCount) {
    addRounds(1, 0);
    HistorySegment second = history.closeRound(0);
    // The old primary is a replica from 70.1 s on, and its successor is promoted at 71 s.
    Event deadline =
        new Event("controller", EventKinds.DEADLINE_EXPIRED, "", Map.of()).withMillis(70_500);
    Recording unread =
        changeRound(second, round -> round.withRead(null))
            .recording()
            .withOutcomes(new Outcomes())
            .withReads(Map.of())
            .withEvents(List.of(deadline));

    addSegment(new HistorySegment(new SegmentId(2, SegmentId.Kind.OPEN, 0, 2), unread));
    assertThat(running.listFindings().get(1).reasons()).containsExactly(Reason.NO_PRIMARY);
    if (read) {
      addSegment(second);
    }

    TrialResult result = segments.reconcile(InvalidityRules.describeMajorityLoss(""));
    assertThat(AttemptRules.assessAttempt(result, null).rounds().unresolved())
        .isEqualTo(unresolvedCount);
    assertSameBoundsAsWholeHistory(0);
  }

  private void assertSameBoundsAsWholeHistory(long expectedLostCount) {
    assertThat(RoundFindings.sumLossBounds(running.listFindings()).lower())
        .isEqualTo(expectedLostCount);
    assertThat(running.listFindings())
        .extracting(RoundFindings::lossBounds)
        .isEqualTo(segments.listFindings().stream().map(RoundFindings::lossBounds).toList());
  }

  private static HistorySegment changeRound(
      HistorySegment segment, UnaryOperator<RoundObservation> change) {
    Recording recording = segment.recording();
    Observations observed = recording.trial().observations();
    return new HistorySegment(
        segment.id(),
        recording.withTrial(
            recording
                .trial()
                .withObservations(
                    observed.withRounds(List.of(change.apply(observed.getRound(1)))))));
  }

  private Work measureNextRound() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    segments.addSegment(history.closeRound(3));
    segments.loadCount = 0;
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    running.judgeNewSegments(segments);
    return new Work(segments.loadCount, threads.getCurrentThreadAllocatedBytes() - startBytes);
  }

  private void addRounds(int count, long lostCount) {
    for (int index = 0; index < count; index++) {
      addSegment(history.closeRound(lostCount));
    }
  }

  private List<RoundFindings> addSegment(HistorySegment segment) {
    segments.addSegment(segment);
    return running.judgeNewSegments(segments);
  }
}
