package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.rules.trial.StepFixture.OTHER;
import static org.lossmeter.rules.trial.StepFixture.PRIMARY;
import static org.lossmeter.rules.trial.StepFixture.REPLICA;
import static org.lossmeter.rules.trial.StepFixture.createHook;
import static org.lossmeter.rules.trial.StepFixture.createLinkStep;
import static org.lossmeter.rules.trial.StepFixture.createStep;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.StepEvidence;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;

/** Earlier steps begin at 1 s, and the hook at 2 s. */
class HookRulesTest {
  private static final StepObservation KILL = createStep(Impact.EXIT, PRIMARY, 1_000, 1_000);

  private final StepFixture fixture = new StepFixture();

  @Test
  void exitCodeIsNoEffect() {
    assertThat(assessHook(createHook(Evidence.STATE_CHANGES, PRIMARY, 2_100L)).detail())
        .isEqualTo("targets with an observed change: 0, none for primary");
    assertThat(assessHook(createHook(Evidence.PROMOTIONS, PRIMARY, 2_100L)).effective()).isFalse();
    assertThat(assessHook(createHook(Evidence.LAG, REPLICA, 2_100L)).effective()).isFalse();
  }

  @Test
  void effectThatTheControllerMeasuredCounts() {
    StepEvidence evidence =
        assessHook(
            createHook(
                Evidence.STATE_CHANGES, "monitor", 2_100L, StepEffect.ofProcess("monitor", 1)),
            KILL);

    assertThat(evidence.effective()).isTrue();
    assertThat(evidence.detail()).isEqualTo("targets with an observed change: 1");
  }

  @Test
  void hookedKillNeedsASilentTargetAndNotOnlyAPromotion() {
    StepObservation kill = createHook(Evidence.PROCESS_CHANGES, PRIMARY, 2_100L);
    promoteReplica(5_000);
    assertThat(assessHook(kill).effective()).isFalse();

    fixture.observeRole(5_100, PRIMARY, NodeRole.UNREACHABLE, 0);
    assertThat(assessHook(kill).effective()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, 1, false", "true, 2, true", "false, 1, true"})
  void hookedKillMissesIfTheSameProcessReturns(
      boolean requiresExit, String laterIdentity, boolean expected) {
    StepObservation hook =
        createStep(
            new ActionProperties(Impact.UNKNOWN, Evidence.PROCESS_CHANGES, true, requiresExit),
            List.of(PRIMARY),
            List.of(),
            2_000,
            2_100L);
    // A poll that began before the kill is recorded after it.
    fixture.observeRole(2_200, PRIMARY, NodeRole.REPLICA, 1);
    fixture.observeRole(2_300, PRIMARY, NodeRole.UNREACHABLE, 0);
    List<RoleObservation> roles =
        new ArrayList<>(fixture.createFacts().history().roles.listObservations(-1, 9_000));
    roles.add(
        new RoleObservation(20_000, PRIMARY, NodeRole.REPLICA, 2, laterIdentity, null, false));
    TrialFacts facts =
        new TrialFacts(fixture.createFacts().topology(), new RoleHistory(roles), true);

    assertThat(new StepRules(facts, List.of(hook), /* endMillis= */ 9_000).assessSteps())
        .extracting(StepEvidence::effective)
        .containsExactly(expected);
  }

  @Test
  void promotionShowsAPartitionOfThePrimaryOnly() {
    promoteReplica(5_000);

    assertThat(hasChanged(PRIMARY)).isTrue();
    assertThat(hasChanged(PRIMARY, createStep(Impact.EXIT, OTHER, 1_000, 1_000))).isTrue();
    assertThat(hasChanged(PRIMARY, createStep(Impact.SLOWDOWN, PRIMARY, 1_000, 9_000))).isTrue();
    assertThat(hasChanged(OTHER)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"STATE_CHANGES", "PROMOTIONS"})
  void promotionAfterAnEarlierPartitionIsAmbiguous(Evidence evidence) {
    promoteReplica(2_050);

    StepEvidence assessed =
        assessHook(
            createHook(evidence, PRIMARY, 2_100L), createLinkStep("monitor", List.of(PRIMARY)));

    assertThat(assessed.effective()).isFalse();
    assertThat(assessed.detail()).contains("cannot tell");
  }

  @ParameterizedTest
  @CsvSource({
    "EXIT, 1000, false",
    "PAUSE, 2001, false",
    "UNKNOWN, 2001, false",
    "PAUSE, 2000, true",
    "RESUMPTION, 1000, true",
    "DISRUPTION, 9000, true"
  })
  void silenceCountsUnlessAnEarlierOutageLasts(Impact impact, long endMillis, boolean expected) {
    fixture.observeRole(3_000, OTHER, NodeRole.UNREACHABLE, 0);

    assertThat(hasChanged(OTHER, createStep(impact, OTHER, 1_000, endMillis), KILL))
        .isEqualTo(expected);
  }

  @Test
  void silenceAfterALinkFaultCountsUnlessThatCutOffTheController() {
    fixture.observeRole(3_000, OTHER, NodeRole.UNREACHABLE, 0);

    assertThat(hasChanged(OTHER, createLinkStep(OTHER, List.of(PRIMARY)))).isTrue();
    assertThat(hasChanged(OTHER, createLinkStep(OTHER, List.of("controller")))).isFalse();
  }

  @Test
  void returnCountsOnlyIfNoStepRestartedTheNode() {
    fixture.observeRole(1_100, PRIMARY, NodeRole.UNREACHABLE, 0);
    fixture.observeRole(3_000, PRIMARY, NodeRole.REPLICA, 1);

    assertThat(hasChanged(PRIMARY, KILL)).isTrue();
    assertThat(hasChanged(PRIMARY, KILL, createStep(Impact.RESUMPTION, PRIMARY, 1_500, 1_600)))
        .isFalse();
  }

  @Test
  void changeOfTermCountsUnlessAnElectionExplainsIt() {
    fixture.observeRole(3_000, OTHER, NodeRole.REPLICA, 2);

    assertThat(hasChanged(OTHER)).isTrue();
    assertThat(hasChanged(OTHER, KILL)).isFalse();
  }

  @Test
  void hookReleasesAnIsolatedNodeOnlyAfterTheUsersToolHasReacted() {
    StepObservation isolation = createStep(Impact.DISRUPTION, PRIMARY, 1_000, 9_000);
    promoteReplica(1_500);
    fixture.observeRole(3_000, PRIMARY, NodeRole.REPLICA, 2);
    fixture.observeRole(3_000, OTHER, NodeRole.REPLICA, 2);
    assertThat(hasChanged(PRIMARY, isolation)).isFalse();

    fixture.externalManager = true;
    assertThat(hasChanged(PRIMARY, isolation)).isTrue();
    assertThat(hasChanged(OTHER, isolation)).isFalse();
    assertThat(hasChanged(PRIMARY, createStep(Impact.DISRUPTION, PRIMARY, 1_600, 9_000))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "3100, 2100, true",
    "3101, 2100, false",
    "3999, 9000, true",
    "4000, 9000, true",
    "2050, , false"
  })
  void hookIsTheFailoverToolIfItPromotesBeforeItReturns(
      long promotionMillis, Long returnMillis, boolean expected) {
    fixture.externalManager = true;
    promoteReplica(promotionMillis);

    StepObservation unrelated = createStep(Impact.EXIT, OTHER, 1_000, 1_000);
    assertThat(
            assessHook(createHook(Evidence.STATE_CHANGES, REPLICA, returnMillis), unrelated)
                .effective())
        .isEqualTo(expected);
    assertThat(assessHook(createHook(Evidence.PROMOTIONS, REPLICA, returnMillis), KILL).effective())
        .isEqualTo(expected);
  }

  /** A tool may react to the kill sooner than {@code failover.detection_timeout} states. */
  @ParameterizedTest
  @CsvSource({"3100, 2100", "3101, 2100", "3999, 9000", "4000, 9000", "2050, "})
  void promotionAfterAKillIsNoChangeByTheHook(long promotionMillis, Long returnMillis) {
    fixture.externalManager = true;
    promoteReplica(promotionMillis);

    assertThat(
            Stream.of(PRIMARY, REPLICA, OTHER)
                .map(
                    target ->
                        assessHook(createHook(Evidence.STATE_CHANGES, target, returnMillis), KILL)
                            .effective()))
        .containsOnly(false);
  }

  @Test
  void expectedPromotionMayBeOfAnyReplica() {
    fixture.externalManager = true;
    promoteReplica(5_000);

    assertThat(assessHook(createHook(Evidence.PROMOTIONS, OTHER, 2_100L)).effective()).isTrue();
    assertThat(assessHook(createHook(Evidence.PROMOTIONS, OTHER, 5_000L), KILL).effective())
        .isTrue();
    assertThat(assessHook(createHook(Evidence.PROMOTIONS, OTHER, 2_100L), KILL).effective())
        .isFalse();
  }

  private void promoteReplica(long millis) {
    fixture.observeRole(millis, REPLICA, NodeRole.PRIMARY, 2);
  }

  private boolean hasChanged(String target, StepObservation... earlierSteps) {
    return assessHook(createHook(Evidence.STATE_CHANGES, target, 2_100L), earlierSteps).effective();
  }

  private StepEvidence assessHook(StepObservation hook, StepObservation... earlierSteps) {
    List<StepObservation> steps = Stream.concat(Stream.of(earlierSteps), Stream.of(hook)).toList();
    return new StepRules(fixture.createFacts(), steps, Long.MAX_VALUE)
        .assessSteps()
        .get(earlierSteps.length);
  }
}
