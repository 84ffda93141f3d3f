package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.SamplesBuilder.State;

/**
 * From 10 s to 20 s, only worker-1 reaches database-1. database-2 is promoted at 13 s, and
 * acknowledges the writes of worker-2.
 */
class PrimarySideTest {
  private static final StepObservation SPLIT =
      new StepObservation(
          "fault",
          "link-stall",
          List.of("database-1", "worker-1"),
          List.of("database-3", "worker-2"),
          10_000,
          20_000L,
          StepObservation.Status.APPLIED,
          "",
          List.of(),
          new ActionProperties(
              ActionProperties.Impact.LINK_OUTAGE, ActionProperties.Evidence.HELD_BYTES));

  private final SamplesBuilder samples =
      new SamplesBuilder()
          .setState(10_000, 20_000, State.UNANSWERED)
          .setState("worker-2", 10_000, 13_000, State.UNANSWERED)
          .setState("worker-2", 13_000, 20_000, State.MOVED);

  @ParameterizedTest
  @CsvSource({"20000, false", "15000, true"})
  void acksOnTheOtherSideAreNoLoadOnThePrimary(long admittedUntilMillis, boolean idle) {
    samples.addProbes(10_100, admittedUntilMillis, ProbeReply.ADMITTED, 1);

    assertThat(isIdle()).isEqualTo(idle);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void clientsMayMoveUnlessSomeOfTheirWritesAreStuck(long stuckWriteCount, boolean idle) {
    samples
        .addProbes(10_100, 15_000, ProbeReply.ADMITTED, 1)
        .setState(15_000, 20_000, State.MOVED)
        .addProbes(15_100, 20_000, ProbeReply.SILENT, stuckWriteCount);

    assertThat(isIdle()).isEqualTo(idle);
  }

  @ParameterizedTest
  @CsvSource({"worker-1, DROPPED, 1500", "worker-1, MISSING, 1500", "worker-2, DROPPED, 750"})
  void outageOnThePrimarysSideCountsInFull(String worker, State state, long expectedMillis) {
    samples.setState(worker, 15_000, 16_500, state);

    assertThat(new OfferRule(createLoad(samples.build())).computeOutageMillis())
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"worker-1, 15000, true", "worker-2, 15000, false", "worker-1, 5000, false"})
  void stallOnThePrimarysSideIsNoLoad(String worker, long millis, boolean stalled) {
    samples.setState(worker, millis, millis + 300, State.STALLED);

    assertThat(new OfferRule(createLoad(samples.build())).wereRepliesStalled(SPLIT))
        .isEqualTo(stalled);
  }

  @Test
  void silentWorkerDoesNotHideAStallOfTheOthers() {
    samples
        .setState("worker-2", 15_000, 15_300, State.STALLED)
        .setState("worker-1", 14_500, 15_400, State.MISSING);

    assertThat(new OfferRule(createLoad(samples.build())).wereRepliesStalled(SPLIT)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2, true", "200, false"})
  void nearlyIdleWorkerDoesNotHideAStall(long writeCount, boolean stalled) {
    List<LoadSample> load =
        List.of(
            new LoadSample("worker-1", 0, 20_000, writeCount, writeCount, 0, Map.of(), false),
            new LoadSample("worker-2", 0, 20_000, 2_000, 2_000, 2_000, Map.of(), true));
    RoundLoad round =
        createLoad(new RoundSamples(20_000, load, List.of(), List.of(), Map.of(), null));

    assertThat(new OfferRule(round).wereRepliesStalled(SPLIT)).isEqualTo(stalled);
  }

  private boolean isIdle() {
    return new AdmissionRule(createLoad(samples.build())).findSilence(SPLIT).isPresent();
  }

  private static RoundLoad createLoad(RoundSamples built) {
    ProcessGraph topology =
        new ProcessGraph(
            Map.of("worker-1", ProcessKind.WORKER, "worker-2", ProcessKind.WORKER), Map.of());
    RoleHistory history =
        new RoleHistory(
            List.of(
                RoleObservation.ofRole(0, "database-1", NodeRole.PRIMARY),
                RoleObservation.ofRole(13_000, "database-2", NodeRole.PRIMARY)));
    return new RoundLoad(
        new TrialFacts(topology, history, false),
        RoundObservation.NONE.withSteps(List.of(SPLIT)).withSamples(built),
        new LoadTimeline(built),
        List.of(),
        /* routed= */ false,
        /* builtinManager= */ true);
  }
}
