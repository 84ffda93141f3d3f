package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.rules.trial.StepFixture.OTHER;
import static org.lossmeter.rules.trial.StepFixture.PRIMARY;
import static org.lossmeter.rules.trial.StepFixture.REPLICA;
import static org.lossmeter.rules.trial.StepFixture.createLinkStep;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;

class LinkRulesTest {
  private static final StepEffect HELD = new StepEffect(PRIMARY, REPLICA, 500);

  @ParameterizedTest
  @CsvSource({
    "primary, replica, true",
    "primary, worker-1, true",
    "primary, worker-2, true",
    "primary, proxy, true",
    "primary, store-1, true",
    "replica, monitor, true",
    "worker-2, proxy, true",
    "replica, unknown-process, true",
    "replica, other-replica, false",
    "replica, worker-1, false",
    "replica, worker-2, false",
    "replica, proxy, false",
    "primary, ledger-1, false",
    "primary, controller, false"
  })
  void onlyALinkThatCarriesTrafficNeedsAnEffect(String first, String second, boolean required) {
    assertThat(listMisses(createLinkStep(first, List.of(second))))
        .isEqualTo(required ? List.of(first) : List.of());
    assertThat(listMisses(createLinkStep(second, List.of(first))))
        .isEqualTo(required ? List.of(second) : List.of());
  }

  @Test
  void everyPeerNeedsAConnectionButOnlyOneNeedsTraffic() {
    List<String> peers = List.of(REPLICA, OTHER);

    assertThat(listMisses(createLinkStep(PRIMARY, peers, HELD, new StepEffect(PRIMARY, OTHER, 0))))
        .isEmpty();
    assertThat(listMisses(createLinkStep(PRIMARY, peers, HELD)))
        .containsExactly("the link between primary and other-replica");
  }

  @ParameterizedTest
  @ValueSource(strings = {PRIMARY, "store-1"})
  void bothEndsMustRun(String deadProcess) {
    assertThat(
            listMisses(
                createLinkStep(
                    PRIMARY,
                    List.of("store-1"),
                    new StepEffect(PRIMARY, "store-1", 1),
                    StepEffect.ofProcess(deadProcess, 0))))
        .containsExactly("the link between primary and store-1");
  }

  @Test
  void nodeMayUseAStoreMemberThatTheStepSpares() {
    assertThat(listMisses(createLinkStep(PRIMARY, List.of(REPLICA, "store-1"), HELD))).isEmpty();
    assertThat(
            listMisses(
                createLinkStep(
                    "store-1",
                    List.of(PRIMARY, "store-2"),
                    new StepEffect("store-1", "store-2", 1))))
        .isEmpty();
  }

  @Test
  void connectionToOneStoreMemberStandsForAll() {
    List<String> peers = List.of(REPLICA, "store-1", "store-2");

    assertThat(
            listMisses(createLinkStep(PRIMARY, peers, HELD, new StepEffect(PRIMARY, "store-2", 1))))
        .isEmpty();
    assertThat(listMisses(createLinkStep(PRIMARY, peers, HELD))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"store-1, primary", "store-2, primary", "store-1, replica"})
  void storeMembersAsTargetsNeedOneConnectionOfEachPeer(String member, String connectedNode) {
    StepObservation step =
        StepFixture.createStep(
            new ActionProperties(
                ActionProperties.Impact.SLOWDOWN, ActionProperties.Evidence.HELD_BYTES),
            List.of("store-1", "store-2"),
            List.of(PRIMARY),
            0,
            null,
            new StepEffect(member, connectedNode, 1));

    assertThat(listMisses(step).isEmpty()).isEqualTo(connectedNode.equals(PRIMARY));
  }

  @Test
  void routerReplacesOnlyItsOwnWorker() {
    assertThat(
            listMisses(
                createLinkStep(
                    PRIMARY,
                    List.of("worker-1", "worker-2", "proxy"),
                    new StepEffect(PRIMARY, "proxy", 1))))
        .containsExactly("the link between primary and worker-1");
  }

  @Test
  void outageNeedsNoConnectionOnALinkThatAnEarlierStepReset() {
    StepEffect cut = new StepEffect(OTHER, PRIMARY, 1);
    StepObservation reset =
        StepFixture.createStep(
            new ActionProperties(
                ActionProperties.Impact.LINK_OUTAGE, ActionProperties.Evidence.RESET_CONNECTIONS),
            List.of(OTHER),
            List.of(PRIMARY),
            0,
            0L,
            cut);
    StepEffect primaryUp = StepEffect.ofProcess(PRIMARY, 1);
    StepObservation outage =
        createLinkStep(
            PRIMARY, List.of(REPLICA, OTHER), HELD, primaryUp, StepEffect.ofProcess(OTHER, 1));
    StepObservation delay =
        StepFixture.createStep(
            new ActionProperties(
                ActionProperties.Impact.SLOWDOWN, ActionProperties.Evidence.HELD_BYTES),
            List.of(PRIMARY),
            outage.peers(),
            1_000,
            null,
            outage.effects().toArray(StepEffect[]::new));

    assertThat(listMisses(outage, reset)).isEmpty();
    assertThat(listMisses(createLinkStep(PRIMARY, outage.peers(), HELD, primaryUp), reset))
        .as("without the report of the other end's agent")
        .hasSize(1);
    assertThat(listMisses(delay, reset)).hasSize(1);
    assertThat(listMisses(outage, createLinkStep(OTHER, List.of(PRIMARY), cut))).hasSize(1);
    assertThat(listMisses(createLinkStep(PRIMARY, List.of(REPLICA, "monitor"), HELD), reset))
        .hasSize(1);
  }

  private static List<String> listMisses(StepObservation step, StepObservation... earlierSteps) {
    return new LinkRules(new StepFixture().createFacts(), step, List.of(earlierSteps)).listMisses();
  }
}
