package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.lossmeter.rules.trial.StepFixture.OTHER;
import static org.lossmeter.rules.trial.StepFixture.PRIMARY;
import static org.lossmeter.rules.trial.StepFixture.REPLICA;
import static org.lossmeter.rules.trial.StepFixture.createLinkStep;
import static org.lossmeter.rules.trial.StepFixture.createStep;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.recording.StepEvidence;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;

class StepRulesTest {
  private final StepFixture fixture = new StepFixture();

  @ParameterizedTest
  @EnumSource(names = {"PROCESSES", "DISK_OPERATIONS", "BACKLOG", "LAG"})
  void everyTargetNeedsAnEffect(Evidence evidence) {
    StepEffect first = StepEffect.ofProcess(REPLICA, 1);

    assertThat(assessStep(evidence, List.of(REPLICA), first).effective()).isTrue();
    assertThat(assessStep(evidence, List.of(REPLICA, OTHER), first).effective()).isFalse();
    assertThat(assessStep(evidence, List.of()).effective()).isFalse();
  }

  @Test
  void burstNeedsExtraWrites() {
    assertThat(assessStep(Evidence.EXTRA_WRITES, List.of()).effective()).isFalse();
    assertThat(
            assessStep(
                    Evidence.EXTRA_WRITES, List.of(), StepEffect.ofProcess(StepEffect.CLIENTS, 1))
                .effective())
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1000, false", "1001, true", "5000, true", "5001, false"})
  void switchoverNeedsAPromotionWithinItsRound(long promotionMillis, boolean expected) {
    fixture.observeRole(promotionMillis, REPLICA, NodeRole.PRIMARY, 2);

    assertThat(assessStep(Evidence.PROMOTIONS, List.of()).effective()).isEqualTo(expected);
  }

  @Test
  void stepThatIsNotSkippedNeedsAConfirmation() {
    List<StepObservation> steps =
        Stream.of(StepObservation.Status.values())
            .map(
                status ->
                    ObservationFactory.createStep(
                        status.name(), "heal", List.of(), List.of(), 0, 0L, status, "", List.of()))
            .toList();

    assertThat(new StepRules(fixture.createFacts(), steps, 0).assessSteps())
        .extracting(StepEvidence::step, StepEvidence::effective)
        .containsExactly(
            tuple("APPLIED", true), tuple("UNCONFIRMED", false), tuple("FAILED", false));
  }

  @Test
  void unknownActionNeedsRecordedProperties() {
    assertThatThrownBy(
            () ->
                ObservationFactory.createStep(
                    "step",
                    "unknown",
                    List.of(),
                    List.of(),
                    0,
                    0L,
                    StepObservation.Status.APPLIED,
                    "",
                    List.of()))
        .hasMessageContaining("no properties");
  }

  @Test
  void format2ImpliesTheLinksOfRoutersAndStoreMembers() {
    ProcessGraph graph =
        ObservationFactory.describeTopology(
            List.of(
                "database-1",
                "worker-1",
                "worker-2",
                "router-1",
                "etcd-1",
                "failover-manager",
                "unknown"));

    assertThat(graph.links())
        .isEqualTo(
            Map.of(
                "worker-1",
                List.of("router-1"),
                "worker-2",
                List.of("database-1"),
                "router-1",
                List.of("database-1"),
                "failover-manager",
                List.of("database-1"),
                "database-1",
                List.of("database-1", "etcd-1"),
                "etcd-1",
                List.of()));
  }

  /** The step begins at 1 s, after a partition of the primary, and its round ends at 5 s. */
  private StepEvidence assessStep(Evidence evidence, List<String> targets, StepEffect... effects) {
    StepObservation step =
        createStep(
            new ActionProperties(Impact.DISRUPTION, evidence),
            targets,
            List.of(),
            1_000,
            1_000L,
            effects);
    return new StepRules(
            fixture.createFacts(), List.of(createLinkStep(PRIMARY, List.of(REPLICA)), step), 5_000)
        .assessSteps()
        .get(1);
  }
}
