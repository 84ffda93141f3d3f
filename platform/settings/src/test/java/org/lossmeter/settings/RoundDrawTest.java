package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.settings.SettingsFixtures.assertRefused;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.common.Json;
import org.lossmeter.settings.action.ControlActions;
import org.lossmeter.settings.reader.FaultReader;

class RoundDrawTest {
  static Stream<String> listPresets() {
    return Stream.concat(FaultReader.PRESETS.stream(), FaultReader.EXTENDED_PRESETS.stream());
  }

  @ParameterizedTest
  @MethodSource("listPresets")
  void everyDrawHasUniqueNamesAndOneReferenceStep(String preset) {
    for (String setting :
        List.of(
            "database.nodes=2",
            "database.nodes=4",
            "database.nodes=7",
            "database.type=mysql",
            preset.equals("switchover") ? "seed=1" : "failover.manager=external",
            "failover.detection_timeout=200ms",
            "failover.detection_timeout=10m",
            "replication.fallback_timeout=1ms",
            "replication.mode=sync",
            "database.group_commit_interval=1s",
            "load.timeout=50ms",
            preset.equals("split-brain") ? "load.workers=2" : "load.workers=1",
            "load.rate=1")) {
      assertThat(
              drawRounds(
                  loadOverrides(
                      "fault.type=" + preset,
                      "fault.count=20",
                      "failover.require_quorum=false",
                      setting)))
          .allSatisfy(
              draw ->
                  assertThat(draw.steps())
                      .extracting(FaultStep::name)
                      .doesNotHaveDuplicates()
                      .contains("fault"));
    }
  }

  @ParameterizedTest
  @MethodSource("listPresets")
  void namespacesDrawTheSameVariantsAsProxies(String preset) {
    String type = "fault.type=" + preset;

    assertThat(loadOverrides(type, "fault.count=20", "conditions.network=namespace").fault())
        .isEqualTo(loadOverrides(type, "fault.count=20").fault());
  }

  @ParameterizedTest
  @CsvSource({"async, false", "semi-sync, true"})
  void firstAckOfATermFollowsALinkFaultOnlyIfItNeedsThatLink(String mode, boolean expected) {
    assertThat(drawRounds(loadOverrides("fault.count=120", "seed=1", "replication.mode=" + mode)))
        .filteredOn(draw -> draw.variants().contains("first-ack-of-term"))
        .extracting(
            draw ->
                draw.steps().stream()
                    .takeWhile(step -> !step.name().startsWith("switchover"))
                    .anyMatch(step -> step.name().startsWith("link-delay-replica")))
        .containsOnly(expected);
  }

  @Test
  void twoNodesWithoutAQuorumAreRefused() {
    assertThatThrownBy(() -> loadOverrides("database.nodes=2", "fault.type=pause"))
        .hasMessageContaining("failover.require_quorum");
  }

  @Test
  void stepsOfAPresetHaveDescriptiveNames() {
    assertThat(RoundDraw.drawRound(loadOverrides("fault.type=flapping-link"), 1).steps())
        .extracting(FaultStep::name)
        .startsWith(
            "link-stall-current-primary-to-peers",
            "wait",
            "heal.2",
            "wait.2",
            "link-stall-current-primary-to-peers.2");
  }

  @ParameterizedTest
  @MethodSource("listPresets")
  void recordedSettingsReplayARound(String preset, @TempDir Path directory) throws IOException {
    TrialSettings settings = loadOverrides("fault.type=" + preset, "fault.count=120", "seed=3");
    Path file = Files.write(directory.resolve("settings.json"), Json.toBytes(settings));

    TrialSettings replay = SettingsLoader.load(file, List.of("fault.replay_round=37"), 8);

    assertThat(replay.fault().count()).isEqualTo(1);
    assertThat(RoundDraw.drawRound(replay, 1)).isEqualTo(RoundDraw.drawRound(settings, 37));
    assertThat(Json.fromBytes(Json.toBytes(settings), TrialSettings.class)).isEqualTo(settings);
    assertThat(SettingsLoader.load(null, SettingsLoader.formatOverrides(replay), 8))
        .isEqualTo(replay);
  }

  @Test
  void oneRoundInSixHasThePlainSteps() {
    List<FaultStep> plainSteps = RoundDraw.drawRound(loadOverrides("fault.type=pause"), 1).steps();

    assertThat(drawRounds(loadOverrides("fault.type=pause", "fault.count=2", "seed=1"), 600))
        .filteredOn(draw -> draw.variants().contains("plain"))
        .hasSizeBetween(70, 130)
        .allMatch(draw -> draw.steps().equals(plainSteps));
    assertThat(drawRounds(loadOverrides("fault={type: pause, count: 9, varied: false}")))
        .allMatch(draw -> draw.steps().equals(plainSteps));
  }

  @ParameterizedTest
  @CsvSource({
    "near-detection-timeout, 30",
    "near-client-timeout, 100",
    "near-fallback-timeout, 400"
  })
  void holdsLieOnBothSidesOfEachTimeout(String variant, long timeoutSeconds) {
    TrialSettings settings =
        loadOverrides(
            "seed=1",
            "fault={type: replica-disconnect, count: 300}",
            "failover.detection_timeout=30s",
            "load.timeout=100s",
            "replication.fallback_timeout=400s");

    assertThat(drawRounds(settings))
        .filteredOn(draw -> draw.variants().contains(variant))
        .extracting(
            draw ->
                draw.steps().stream()
                    .anyMatch(
                        step ->
                            step.action() == Action.WAIT
                                && step.duration() != null
                                && step.duration().toSeconds() >= timeoutSeconds))
        .contains(true, false);
  }

  @Test
  void anotherToolGetsTimeToReconnectBetweenTwoFlaps() {
    TrialSettings settings =
        loadOverrides(
            "seed=1",
            "fault={type: flapping-link, count: 50}",
            "failover={manager: external, detection_timeout: 30s}");

    assertThat(drawRounds(settings))
        .extracting(draw -> draw.steps().get(3).duration())
        .allMatch(recovery -> recovery.toSeconds() >= 9);
  }

  @ParameterizedTest
  @CsvSource({
    "kill-9, replicas-partitioned, database.nodes=3, true",
    "kill-9, replicas-partitioned, database.nodes=7, true",
    "kill-9, replicas-partitioned, database.nodes=2, false",
    "kill-9, replicas-partitioned, failover.manager=external, false",
    "split-brain, replicas-partitioned, database.nodes=7, true",
    "replica-disconnect, new-primary-paused, database.nodes=3, true",
    "replica-disconnect, new-primary-paused, failover.manager=external, false",
    "replica-disconnect, successors-paused, failover.manager=external, true",
    "cluster-power-cut, all-disks-slow, database.nodes=2, true",
    "cluster-power-cut, all-disks-slow, database.nodes=7, true",
    "cluster-power-cut, all-disks-slow, replication.ack_point=receive, false"
  })
  void drawsAVariantOnlyWhereItApplies(
      String preset, String variant, String setting, boolean expectedDrawn) {
    TrialSettings settings =
        loadOverrides(
            "seed=1",
            "fault.type=" + preset,
            "failover.require_quorum=false",
            "fault.count=120",
            setting);

    assertThat(
            drawRounds(settings, 600).stream().anyMatch(draw -> draw.variants().contains(variant)))
        .isEqualTo(expectedDrawn);
  }

  @Test
  void drawsRangesAndWeightedVariantsOfCustomSteps() {
    TrialSettings settings =
        loadOverrides(
            "seed=1",
            "fault.count=400",
            "fault.steps=[{action: wait, duration: 10ms .. 1s}, {one_of: [{weight: 3}, {name: burst, steps: {action: load-burst, factor: 2..4, duration: 1s}}]}, {name: fault, action: switchover}]");
    List<RoundDraw> draws = drawRounds(settings);

    assertThat(draws)
        .extracting(draw -> draw.steps().get(0).duration())
        .allSatisfy(
            duration ->
                assertThat(duration).isBetween(Duration.ofMillis(10), Duration.ofSeconds(1)))
        .filteredOn(duration -> Duration.ofMillis(100).compareTo(duration) > 0)
        .hasSizeBetween(160, 240);
    assertThat(draws)
        .filteredOn(draw -> draw.variants().contains("burst"))
        .hasSizeBetween(70, 130)
        .extracting(draw -> ((ControlActions.LoadBurst) draw.steps().get(1).parameters()).factor())
        .containsOnly(2, 3, 4);
    assertThat(drawRounds(settings.withSeed(2))).isNotEqualTo(draws);
    assertThat(SettingsLoader.load(null, SettingsLoader.formatOverrides(settings), 8))
        .isEqualTo(settings);
  }

  @Test
  void eachRoundDrawsItsOrderOfReplicas() {
    TrialSettings settings =
        loadOverrides(
            "seed=1",
            "database.nodes=4",
            "fault={count: 30, steps: {action: power-cut, target: replica-3}}");

    assertThat(drawRounds(settings))
        .flatExtracting(
            draw ->
                new TargetBinding(settings, "database-2", draw.targetSeed())
                    .resolveTargets(draw.steps().get(0)))
        .containsOnly("database-1", "database-3", "database-4");
  }

  @Test
  void extendedGroupIsSeparateFromAll() {
    assertThat(CampaignLoader.loadText("test", "faults: [all, extended]", 8).trials())
        .extracting(trial -> trial.settings().fault().type())
        .hasSize(20)
        .containsExactlyElementsOf(listPresets().toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {action: wait, duration: 2s..1s}                      | minimum exceeds its maximum
      {action: wait, duration: 1..2s}                       | a duration with a unit
      {action: wait, duration: 1s..49h}                     | from 1ms to 48h
      {action: load-burst, duration: 1s}                    | needs factor
      {action: link-loss, target: primary}                  | needs share
      {action: link-loss, target: primary, share: 20}       | such as 20%
      {action: link-loss, target: primary, share: 0%}       | from 0.01% to 90%
      {action: link-limit, target: primary}                 | needs bandwidth
      {action: wipe, wipe: torn-tail, target: primary}      | needs bytes
      {action: switchover, offset: 1ms}                     | no trigger
      {action: switchover, trigger: ack, offset: 0..2s}     | offset above 1s
      {action: restart, target: "targets-of:fault"}         | must be an earlier step
      {one_of: []}                                          | has no variant
      {one_of: [{steps: {name: fault, action: heal}}, {}]}  | in every round
      [{one_of: [{steps: {name: fault, action: heal}}, {}]}, {name: fault, action: heal}] | two steps named fault
      """)
  void refusesInvalidSchedules(String steps, String expectedCause) {
    assertRefused(() -> loadOverrides("fault.steps=" + steps), "fault.steps", expectedCause);
  }

  @Test
  void refusesWhatCannotBeDrawnOrRepeated() {
    assertRefused(
        () -> loadOverrides("harness_faults={steps: {action: wait, duration: 1s..2s}}"),
        "cannot have ranges");
    assertRefused(
        () -> loadOverrides("fault={count: 2, steps: {action: external, target: primary}}"),
        "needs a hook");
  }

  @Test
  void refusesMoreRoundsThanTheLedgerHolds() {
    assertThat(loadOverrides("fault={count: 1287, varied: false}").fault().count()).isEqualTo(1287);
    assertRefused(
        () -> loadOverrides("fault={count: 1288, varied: false}"), "fault.count", "at most 1287");
    assertRefused(() -> loadOverrides("fault.count=1000"), "several trials");
  }

  private static List<RoundDraw> drawRounds(TrialSettings settings) {
    return drawRounds(settings, settings.fault().count());
  }

  private static List<RoundDraw> drawRounds(TrialSettings settings, int roundCount) {
    return IntStream.rangeClosed(1, roundCount)
        .mapToObj(round -> RoundDraw.drawRound(settings, round))
        .toList();
  }
}
