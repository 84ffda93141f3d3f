package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.lossmeter.result.Verdict.INCONCLUSIVE;
import static org.lossmeter.result.Verdict.LOSS;
import static org.lossmeter.result.Verdict.ZERO_LOSS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.LossWindow;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/** Each test alters the second of three rounds. */
class RoundsTest {
  private static final String SECOND_READ = Marker.formatReadName(2, 0);

  private final RoundsBuilder builder = new RoundsBuilder(3, 2).addCleanRounds(1);

  @Test
  void writeThatRejoinBringsBackStaysLostWithWindowOfItsRound() {
    builder.finishRound(builder.createRows(builder.injectFault()), false);
    TrialResult result = assertVerdicts(ZERO_LOSS, LOSS, ZERO_LOSS);
    assertThat(result.anomalies())
        .extracting(Anomaly::kind, Anomaly::count)
        .containsExactly(tuple(Anomaly.Kind.REAPPEARED, 20L));
    assertThat(result.rounds().get(1).lostByNode()).isEqualTo(Map.of("database-2", 20L));
    assertThat(result.lossWindows())
        .hasSize(2)
        .allSatisfy(
            window -> {
              assertThat(window.round()).isEqualTo(2);
              assertThat(window.ranges())
                  .containsExactly(new LossWindow.LostRange(21, 30, -9L, 0L));
            });
  }

  @Test
  void oldWriteThatOnlyFinalReadLacksIsLostInLastRound() {
    IdentitySet old = builder.sendWrites(1, Outcome.ACKNOWLEDGED);
    builder.addCleanRounds(1).injectFault();
    assertThat(builder.reconcile(old).rounds())
        .extracting(TrialResult.Round::verdict)
        .containsExactly(ZERO_LOSS, ZERO_LOSS, LOSS);
  }

  @Test
  void rowAfterTheCutIsNoEvidenceForOrAgainstItsWrite() {
    builder.addCleanRounds(1);
    IdentitySet inFlight = builder.sendWrites(1, Outcome.UNANSWERED);
    builder.reads.put(SECOND_READ, builder.createRows());
    builder.injectFault();
    assertThat(builder.reconcile(inFlight).verdict()).isEqualTo(ZERO_LOSS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failbackNeedsReadOfTheSuccessor(boolean read) {
    builder.injectFault();
    if (read) {
      builder.readIntermediatePrimary(builder.createRows(), false);
    }
    builder.promoteNode(-1);
    builder.sendWrites(1, Outcome.ACKNOWLEDGED);
    builder.finishRound(builder.createRows(), false);
    assertThat(assertVerdicts(ZERO_LOSS, read ? ZERO_LOSS : INCONCLUSIVE, ZERO_LOSS).reasons())
        .isEqualTo(read ? List.of() : List.of(Reason.UNREAD_PRIMARY));
  }

  @Test
  void cutWithoutEveryClientGivesNeitherLossNorCleanRound() {
    builder.addCleanRounds(1);
    builder.markers.removeIf(marker -> marker.clientId() == 2 && marker.step().equals(SECOND_READ));
    builder.reads.put(SECOND_READ, ReadRows.empty());
    assertThat(assertVerdicts(ZERO_LOSS, INCONCLUSIVE, ZERO_LOSS).reasons())
        .contains(Reason.UNREAD_PRIMARY);
  }

  @Test
  void cutNeedsAMarkerInEachSlotAndIncludesDeadClients() {
    Map<Integer, Marker> markers =
        new HashMap<>(Map.of(2, new Marker(2, "read", 5, 5), 6, new Marker(6, "read", 0, 0)));
    assertThat(Cuts.findCut(markers, 2)).isEmpty();
    markers.put(1, new Marker(1, "read", 1, 1));
    assertThat(Cuts.findCut(markers, 2).orElseThrow().streamRanges())
        .containsExactly(
            new IdentityRange(1, 1, 1),
            new IdentityRange(2, 1, 5),
            new IdentityRange(4, 1, RangeSet.MAX_VALUE));
  }

  /** Offset 0 restarts the node that is being read. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readThatAPromotionOverlapsGivesNeitherLossNorCleanRound(int promotedOffset) {
    builder.finishRound(builder.createRows(builder.injectFault()), false);
    builder.promoteNode(promotedOffset);
    changeLastRead(read -> read.put("end_millis", read.get("end_millis").asLong() + 1_500));
    assertThat(builder.reconcile().rounds().get(1).verdict()).isEqualTo(INCONCLUSIVE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"database-1", "database-2"})
  void readOfAReplicaGivesNeitherLossNorCleanRound(String node) {
    builder.finishRound(builder.createRows(builder.injectFault()), false);
    changeLastRead(read -> read.put("node", node));
    assertThat(builder.reconcile().rounds().get(1).verdict()).isEqualTo(INCONCLUSIVE);
  }

  @Test
  void readOfAPrimaryThatKeptItsRoleFindsItsLoss() {
    builder.finishRound(builder.createRows(builder.injectFault()), false);
    changeLastRound(
        round -> round.withObject("/steps/0").set("start_millis", round.at("/read/start_millis")));
    assertThat(builder.reconcile().rounds().get(1).counts().lost()).isEqualTo(20);
  }

  @Test
  void readWithoutRecordedRowsGivesNeitherLossNorCleanRound() {
    builder.addCleanRounds(1).reads.remove(SECOND_READ);
    assertThat(assertVerdicts(ZERO_LOSS, INCONCLUSIVE, ZERO_LOSS).reasons())
        .containsExactly(Reason.UNREAD_PRIMARY);
  }

  @Test
  void promotionBetweenRoundsIsUnplanned() {
    builder.promoteNode(1);
    builder.addCleanRounds(1);
    assertThat(assertVerdicts(ZERO_LOSS, INCONCLUSIVE, ZERO_LOSS).reasonDetails())
        .containsExactly(
            "in 1 of 3 rounds, first in round 2: database-3 was promoted before the fault",
            "in 1 of 3 rounds, first in round 2: database-3 served clients as a new primary, and was replaced before it was read");
  }

  @Test
  void unplannedFaultWithoutRoundAffectsEveryRound() {
    builder
        .addCleanRounds(1)
        .unplannedFaults
        .add(new UnplannedFault(UnplannedFault.Kind.EXITED, "database-1", ""));
    assertVerdicts(INCONCLUSIVE, INCONCLUSIVE, INCONCLUSIVE);
  }

  @Test
  void earlyEndKeepsFinishedRoundsButIsNoZeroLoss() {
    builder.earlyEnd = "the restore failed";
    TrialResult result = builder.reconcile();
    assertThat(result.verdict()).isEqualTo(INCONCLUSIVE);
    assertThat(result.reasonDetails()).containsExactly("1 of 3 rounds ran: the restore failed");
    assertThat(result.rounds()).extracting(TrialResult.Round::verdict).containsExactly(ZERO_LOSS);
  }

  @Test
  void listsOnlyTheLargestWindowsOfManyRounds() {
    RoundsBuilder wide = new RoundsBuilder(2, TrialResult.MAX_LISTED_WINDOWS);
    IdentitySet small = wide.sendWrites(1, Outcome.ACKNOWLEDGED);
    wide.injectFault();
    wide.finishRound(wide.createRows(small), false);
    TrialResult result = wide.reconcile(small, wide.injectFault());
    assertThat(result.lossWindows()).hasSize(10_000).allMatch(window -> window.round() == 2);
    assertThat(result.omittedLossWindows())
        .isEqualTo(new LossWindow.OmittedWindows(10_000, 10_000));
  }

  private void changeLastRead(Consumer<ObjectNode> change) {
    changeLastRound(round -> change.accept(round.withObject("/read")));
  }

  private void changeLastRound(Consumer<ObjectNode> change) {
    builder.changeLastRound(
        round -> {
          ObjectNode json = Json.getMapper().valueToTree(round);
          change.accept(json);
          return Json.getMapper().convertValue(json, RoundObservation.class);
        });
  }

  /** Adds a clean last round. */
  private TrialResult assertVerdicts(Verdict... expected) {
    builder.injectFault();
    TrialResult result = builder.reconcile();
    assertThat(result.rounds()).extracting(TrialResult.Round::verdict).containsExactly(expected);
    assertThat(result.verdict()).isEqualTo(expected[1]);
    return result;
  }
}
