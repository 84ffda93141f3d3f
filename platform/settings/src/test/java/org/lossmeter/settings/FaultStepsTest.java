package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.assertRefused;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.lossmeter.common.Json;
import org.lossmeter.common.fact.ReferenceStep;
import org.lossmeter.settings.action.LinkActions;

class FaultStepsTest {
  @ParameterizedTest
  @FieldSource("org.lossmeter.settings.reader.FaultReader#PRESETS")
  void referenceStepOfPresetTargetsThePrimary(String preset) {
    TrialSettings settings =
        loadOverrides(
            "fault.type=" + preset, "load.workers=" + (preset.equals("split-brain") ? 2 : 1));

    assertThat(
            new TargetBinding(settings, "database-2").resolveTargets(findReferenceStep(settings)))
        .contains("database-2");
  }

  @Test
  void splitBrainKeepsOddWorkersWithThePrimary() {
    TrialSettings settings = loadOverrides("fault.type=split-brain", "load.workers=3");
    TargetBinding binding = new TargetBinding(settings, "database-1");
    FaultStep partition = findReferenceStep(settings);

    assertThat(binding.resolveTargets(partition))
        .containsExactly("database-1", "worker-1", "worker-3");
    assertThat(binding.resolvePeers(partition))
        .containsExactly("database-2", "database-3", "failover-manager", "worker-2");
  }

  @Test
  void substitutesPresetParameters() {
    TrialSettings settings =
        loadOverrides("fault={type: one_way_partition, direction: Inbound, duration: 11s}");

    assertThat(findReferenceStep(settings).parameters())
        .isEqualTo(new LinkActions.Stall(Direction.INBOUND));
    assertThat(settings.fault().steps())
        .extracting(FaultStep::duration)
        .contains(Duration.ofSeconds(11));
  }

  @Test
  void drawsReplicaOrderFromSeed() {
    TrialSettings settings =
        loadOverrides("fault.steps={action: power-cut, targets: [replica-1, replica-2]}");

    assertThat(
            LongStream.range(0, 20)
                .mapToObj(
                    seed ->
                        new TargetBinding(settings.withSeed(seed), "database-2")
                            .resolveTargets(findReferenceStep(settings))))
        .containsOnly(List.of("database-1", "database-3"), List.of("database-3", "database-1"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      []                                                      | is empty
      [{action: heal}, {action: heal}]                        | name: fault
      [{name: fault, action: heal}, {name: fault, action: heal}] | two steps named fault
      {target: primary}                                       | without action
      {action: signal, target: primary}                       | needs signal
      {action: signal, signal: kill, target: primary, duration: 1s} | cannot have duration
      {action: link-delay, target: primary}                   | needs delay
      {action: wait}                                          | needs duration
      {action: heal, target: primary}                         | cannot have target
      {action: restart, target: primary, direction: inbound}  | cannot have direction
      {action: signal, signal: stop, target: primary, auto_restart: no} | cannot have auto_restart
      {action: link-delay, target: primary, dealy: 1s}        | nearest valid name is delay
      {action: wipe, wipe: torn-tail, target: primary}        | needs bytes
      {action: repoint, target: replica-1, peers: databases}  | one source
      {action: external, expect: lag, target: failover-manager} | must be a database node
      {action: restart, target: primary, targets: replicas}   | both target and targets
      {action: restart, target: database-4}                   | "database-4" is neither
      {action: power-cut, target: ledger-1}                   | move the step to harness_faults
      {action: power-cut, target: worker-1}                   | move the step to harness_faults
      {action: link-stall, target: clients}                   | belong in harness_faults
      {action: link-stall, target: primary, peers: primary}   | match no process
      {action: apply-stall, target: failover-manager}         | must be a database node
      {action: wipe, wipe: snapshot, target: primary}         | earlier snapshot
      """)
  void refusesInvalidFaultSteps(String steps, String expectedCause) {
    assertRefused(() -> loadOverrides("fault.steps=" + steps), "fault.steps", expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      []                                                      | without steps
      {action: power-cut, target: primary}                    | move the step to fault.steps
      {action: switchover}                                    | move the step to fault.steps
      {action: signal, signal: stop, target: controller}      | needs a duration
      {action: power-cut, target: controller, auto_restart: no} | needs auto_restart
      {action: power-cut, target: ledger-4}                   | "ledger-4" is neither
      {action: power-cut, target: even-workers}               | match no process
      """)
  void refusesInvalidHarnessSteps(String steps, String expectedCause) {
    assertRefused(
        () -> loadOverrides("load.workers=1", "harness_faults={at: 1s, steps: " + steps + "}"),
        "harness_faults",
        expectedCause);
  }

  @Test
  void refusesASplitBrainWithOneWorker() {
    for (int roundCount : new int[] {1, 3}) {
      assertRefused(
          () ->
              loadOverrides(
                  "fault.type=split-brain", "load.workers=1", "fault.count=" + roundCount),
          "split-brain",
          "set load.workers to 2 or more");
    }
  }

  @Test
  void stepHasTheJsonFieldsOfFormat2() {
    TrialSettings settings =
        loadOverrides("fault.steps={action: link-delay, target: primary, delay: 1s, duration: 2s}");

    assertThat(Json.toBytes(findReferenceStep(settings)))
        .asString()
        .isEqualToIgnoringWhitespace(
            """
 {"action": "link-delay", "name": "fault", "targets": ["primary"], "peers": [],
  "direction": "both", "delay": "1s", "duration": "2s", "auto_restart": true, "wipe": "empty"}
 """);
  }

  @Test
  void refusesSettingsThatWouldHaveNoEffect() {
    assertRefused(
        () -> loadOverrides("fault.type=none", "harness_faults={steps: {action: heal}}"),
        "fault.type is none");
    assertRefused(
        () -> loadOverrides("fault={duration: 1s, steps: {action: switchover}}"),
        "does not apply to the fault custom");
    assertRefused(
        () -> loadOverrides("fault={type: pause, steps: {action: switchover}}"),
        "differs from the preset pause");
    assertRefused(
        () -> loadOverrides("failover.manager=external", "fault.steps={action: switchover}"),
        "needs failover.manager: builtin");
  }

  @Test
  void refusesExternalStepsWithTheSameName() {
    assertRefused(
        () ->
            loadOverrides(
                "fault.steps={action: external, target: primary}",
                "harness_faults={steps: {name: fault, action: external, target: ledger-1}}"),
        "its own name");
  }

  private static FaultStep findReferenceStep(TrialSettings settings) {
    return settings.fault().steps().stream()
        .filter(step -> step.name().equals(ReferenceStep.NAME))
        .findFirst()
        .orElseThrow();
  }
}
