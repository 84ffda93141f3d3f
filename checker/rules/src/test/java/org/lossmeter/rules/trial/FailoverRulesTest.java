package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.Verdict;

/** Each test alters the first of two clean rounds, which reads database-2. */
class FailoverRulesTest {
  private final RoundsBuilder builder = new RoundsBuilder(2, 1).addCleanRounds(2);
  private final Rounds rounds = new Rounds(builder.build(builder.createRows()));
  private final RoundObservation round = rounds.observations.getRound(1);
  private ReadObservation read = round.read();
  private LoadObservation promotion = round.promotion();
  private Long effectsEndMillis = round.effectsEndMillis();

  @ParameterizedTest
  @CsvSource({"ACKNOWLEDGED, false", "UNANSWERED, true"})
  void acksAfterTheLastRoundsReadShowNoFailover(Outcome successorOutcome, boolean lacksFailover) {
    RoundsBuilder rounds = new RoundsBuilder(2, 1);
    rounds.successorOutcome = successorOutcome;
    rounds.injectFault();
    rounds.promoteNode(-1);
    rounds.sendWrites(1, Outcome.ACKNOWLEDGED);
    rounds.finishRound(rounds.createRows(), true);
    rounds.promoteNode(1);
    rounds.sendWrites(1, Outcome.ACKNOWLEDGED);

    assertThat(rounds.reconcile().reasons().contains(Reason.NO_FAILOVER)).isEqualTo(lacksFailover);
  }

  @Test
  void settledFailoverHasNoReason() {
    assertThat(describeReasons()).isEmpty();
    assertThat(rounds.history.findOldPrimary(round).orElseThrow().node()).isEqualTo("database-1");
  }

  @Test
  void newPrimaryNeedsAnAckAfterItsLastPromotion() {
    promotion = round.end();
    assertThat(describeReasons()).isEqualTo("database-2 was promoted but acknowledged no write");
  }

  @Test
  void effectWithoutAnObservedEndPreventsSettling() {
    effectsEndMillis = null;
    assertThat(describeReasons()).isEqualTo("the effects of the fault were not seen to end");
  }

  @Test
  void readMustBeOfTheSettledNode() {
    read = new ReadObservation("database-3", read.startMillis(), read.endMillis());
    assertThat(describeReasons()).contains("database-3 was not the only primary");
  }

  @Test
  void finalReadServesOnlyTheLastRound() {
    read = new ReadObservation(read.node(), read.startMillis(), read.endMillis());
    assertThat(describeReasons()).startsWith("no read of the primary");
  }

  @Test
  void readMustHaveBeenComparedWithTheWrites() {
    rounds.reads.remove(0);
    assertThat(describeReasons()).startsWith("no read of the primary");
  }

  /** A step at 500 ms precedes the promotion of database-1, and the reference step follows it. */
  @ParameterizedTest
  @CsvSource({"ACKNOWLEDGED, database-1", "UNANSWERED, database-3"})
  void primaryThatServedNoClientIsNotTheOldPrimary(Outcome outcome, String expectedNode) {
    RoundsBuilder trial = new RoundsBuilder(1, 1);
    trial.roles.add(0, RoleObservation.ofRole(0, "database-3", NodeRole.PRIMARY));
    trial.sendWrites(1, outcome);
    RoundObservation observed =
        RoundObservation.NONE.withFurtherSteps(
            List.of(
                StepFixture.createStep(ActionProperties.Impact.EXIT, "database-3", 500, 500),
                round.steps().get(0)),
            null);
    RoundRules rules = new RoundRules(new Rounds(trial.build(trial.createRows())), 1, observed);
    assertThat(rules.findOldPrimary().map(RoleObservation::node)).contains(expectedNode);
  }

  @ParameterizedTest
  @CsvSource({"database-2, 2", "database-1, 1"})
  void readIsDiscardedOnlyIfItsOwnNodeRestartsDuringIt(String node, int expectedFirstRound) {
    builder.roles.add(
        new RoleObservation(read.endMillis(), node, NodeRole.PRIMARY, 1, "2", null, false));
    builder.roles.sort(Comparator.comparingLong(RoleObservation::millis));
    assertThat(new Rounds(builder.build(builder.createRows())).reads)
        .extracting(Rounds.Read::round)
        .startsWith(expectedFirstRound);
  }

  @ParameterizedTest
  @CsvSource({"0, ZERO_LOSS", "1, INCONCLUSIVE"})
  void gapThatStartsAtTheEndOfTheReadLeavesItSettled(long overlapMillis, Verdict expected) {
    builder.roles.add(RoleObservation.ofGap(read.endMillis() - overlapMillis, "database-2", false));
    builder.roles.sort(Comparator.comparingLong(RoleObservation::millis));

    assertThat(builder.reconcile().rounds().get(0).verdict()).isEqualTo(expected);
  }

  /** The read starts in the millisecond in which the settle time ends. */
  @ParameterizedTest
  @CsvSource({"0, ZERO_LOSS", "1, INCONCLUSIVE"})
  void gapThatStartsWithTheReadLeavesItSettled(long leadMillis, Verdict expected) {
    RoleObservation primary = rounds.history.listPrimaries(read.startMillis()).get(0);
    builder.roles.add(
        RoleObservation.ofGap(read.startMillis() - leadMillis, primary.node(), false));
    builder.roles.add(
        new RoleObservation(
            read.endMillis(),
            primary.node(),
            primary.role(),
            primary.term(),
            primary.processIdentity(),
            null,
            false));
    builder.roles.sort(Comparator.comparingLong(RoleObservation::millis));

    assertThat(builder.reconcile().rounds().get(0).verdict()).isEqualTo(expected);
  }

  private String describeReasons() {
    RoundObservation altered =
        new RoundObservation(
                round.steps(),
                true,
                effectsEndMillis,
                round.windowStart(),
                round.faultStart(),
                promotion,
                round.end(),
                read)
            .withSamples(round.samples());
    Reasons reasons = new Reasons();
    new FailoverRules(new RoundRules(rounds, 1, altered), rounds.history, reasons).checkFailover();
    return String.join("; ", reasons.listDetails());
  }
}
