package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.ProbeSample;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.SamplesBuilder.State;

/**
 * From 10 s on, a step delays links by 2 s. No worker gets an ack from 12 s to the kill at 18 s.
 */
class DelayedWorkerTest {
  private static final StepObservation KILL =
      createStep(
          "fault",
          List.of(),
          18_000,
          ActionProperties.Impact.EXIT,
          ActionProperties.Evidence.PROCESSES);

  @ParameterizedTest
  @CsvSource({
    "worker-1 worker-2, UNANSWERED, false, false",
    "worker-1, UNSCHEDULED, false, false",
    "worker-1, UNANSWERED, false, true",
    "worker-1, UNANSWERED, true, true"
  })
  void delayExemptsOnlyTheWorkersOnItsLinks(
      String delayedWorkers, State secondState, boolean secondIsAdmitted, boolean expectedIdle) {
    StepObservation delay =
        createStep(
            "delay",
            List.of(delayedWorkers.split(" ", -1)),
            10_000,
            ActionProperties.Impact.SLOWDOWN,
            ActionProperties.Evidence.HELD_BYTES);
    RoundSamples load =
        new SamplesBuilder()
            .setState(12_000, 30_000, State.UNANSWERED)
            .setState("worker-2", 12_000, 30_000, secondState)
            .build();
    ProbeSample hungCommit =
        new ProbeSample("worker-2", "database-1", 12_000, 18_000, ProbeReply.ADMITTED, 1, false);
    RoundSamples samples =
        new RoundSamples(
            30_000,
            load.loadSamples(),
            secondIsAdmitted ? List.of(hungCommit) : List.of(),
            List.of(),
            Map.of("delay", 2_000L),
            null);
    RoundLoad round =
        new RoundLoad(
            new TrialFacts(
                new ProcessGraph(
                    Map.of("worker-1", ProcessKind.WORKER, "worker-2", ProcessKind.WORKER),
                    Map.of()),
                new RoleHistory(List.of(RoleObservation.ofRole(0, "database-1", NodeRole.PRIMARY))),
                false),
            RoundObservation.NONE.withSteps(List.of(delay, KILL)).withSamples(samples),
            new LoadTimeline(samples),
            List.of(),
            /* routed= */ false,
            /* builtinManager= */ true);

    assertThat(new AdmissionRule(round).findSilence(KILL).isPresent()).isEqualTo(expectedIdle);
  }

  private static StepObservation createStep(
      String name,
      List<String> peers,
      long startMillis,
      ActionProperties.Impact impact,
      ActionProperties.Evidence evidence) {
    return new StepObservation(
        name,
        name,
        List.of("database-1"),
        peers,
        startMillis,
        18_010L,
        StepObservation.Status.APPLIED,
        "",
        List.of(),
        new ActionProperties(impact, evidence));
  }
}
