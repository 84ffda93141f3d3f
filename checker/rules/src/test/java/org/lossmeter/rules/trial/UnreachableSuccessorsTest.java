package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/** {@code b} replaces {@code a}, which stays writable, and is silent from 2,000 ms. */
class UnreachableSuccessorsTest {
  private static final RoleHistory HISTORY = RoleHistoryTest.parseHistory("aP1 bP2 bX");
  private final UnreachableSuccessors rules =
      new UnreachableSuccessors(HISTORY, List.of(), List.of());

  @ParameterizedTest
  @CsvSource({
    "AGENT_LOST, b, 3000, true",
    "AGENT_UNREACHABLE, b, 3000, true",
    "AGENT_RESTARTED, b, 3000, true",
    "STOPPED, b, 501, true",
    "STOPPED, b, 500, false",
    "AGENT_LOST, c, 3000, false",
    "EXITED, b, 3000, false",
    "REPLICATION_DOWN, b, 3000, false"
  })
  void needsAFaultThatExplainsTheSilence(
      UnplannedFault.Kind kind, String node, long endMillis, boolean expected) {
    assertThat(
            rules
                .listNodes(List.of(new UnplannedFault(kind, node, "", 0L, endMillis)))
                .contains("b"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"DISK_FULL, 1000, true", "AGENT_LOST, 1001, false", "STOPPED, 1000, false"})
  void crashEndsTheRoleUnlessTheMachineFailedFirst(
      UnplannedFault.Kind kind, long startMillis, boolean expected) {
    List<UnplannedFault> faults =
        List.of(
            new UnplannedFault(UnplannedFault.Kind.EXITED, "b", "", 1_000L, 3_000L),
            new UnplannedFault(kind, "b", "", startMillis, 3_000L));

    assertThat(rules.listNodes(faults).contains("b")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"power-cut, false", "external, false", "link-stall, true"})
  void plannedExitEndsTheRole(String action, boolean expected) {
    UnreachableSuccessors planned =
        new UnreachableSuccessors(HISTORY, List.of(createStep(action, "b", 3_000)), List.of());
    UnplannedFault fault =
        new UnplannedFault(UnplannedFault.Kind.AGENT_LOST, "b", "", 1_000L, 3_000L);

    assertThat(planned.listNodes(List.of(fault)).contains("b")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"b, 3000, true", "b, 500, false", "c, 3000, false"})
  void harnessStepOnItsLinksExplainsTheSilence(String node, long endMillis, boolean expected) {
    UnreachableSuccessors partitioned =
        new UnreachableSuccessors(
            HISTORY, List.of(), List.of(createStep("link-stall", node, endMillis)));

    assertThat(partitioned.listNodes(List.of()).contains("b")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "AGENT_LOST, UNCONFIRMED, true",
    "AGENT_UNREACHABLE, UNCONFIRMED, true",
    "EXITED, UNCONFIRMED, false",
    "AGENT_LOST, APPLIED, false"
  })
  void stepThatAFailedMachineLeftUnfinishedExplainsTheSilence(
      UnplannedFault.Kind kind, StepObservation.Status status, boolean expected) {
    StepObservation step =
        ObservationFactory.createStep(
            "step",
            "power-cut",
            List.of("b"),
            List.of(),
            1_500,
            2_500L,
            status,
            "",
            List.of(StepEffect.ofProcess("b", 1)));
    UnplannedFault fault = new UnplannedFault(kind, "manager", "", 1_000L, 3_000L);

    assertThat(
            new UnreachableSuccessors(HISTORY, List.of(step), List.of())
                .listNodes(List.of(fault))
                .contains("b"))
        .isEqualTo(expected);
  }

  private static StepObservation createStep(String action, String node, long endMillis) {
    return ObservationFactory.createStep(
        "step",
        action,
        List.of(node),
        List.of(),
        0,
        endMillis,
        StepObservation.Status.APPLIED,
        "",
        List.of(StepEffect.ofProcess(node, 1)));
  }
}
