package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.assertRefused;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.lossmeter.common.Json;
import org.lossmeter.settings.action.HookedAction;
import org.lossmeter.settings.reader.FaultReader;

class ClusterStepsTest {
  static final List<String> PRESETS = FaultReader.PRESETS;

  @TempDir Path directory;

  @ParameterizedTest
  @FieldSource("PRESETS")
  void everyPresetLeavesOnlyTheClientsLinksToLossmeter(String preset) {
    TrialSettings settings = loadPreset(preset, "fault.count=3");
    TargetBinding binding = new TargetBinding(settings, "database-1");
    List<FaultStep> steps = RoundDraw.drawRound(settings, 2).steps();

    assertThat(steps).filteredOn(step -> step.name().equals("fault")).hasSize(1);
    assertThat(steps)
        .filteredOn(FaultStep::isHooked)
        .isNotEmpty()
        .allSatisfy(
            step -> {
              assertThat(step.describeAction().external()).isTrue();
              assertThat(
                      Stream.concat(
                          binding.resolveTargets(step).stream(),
                          binding.resolvePeers(step).stream()))
                  .allMatch(process -> process.startsWith("database-"));
              assertThat(Json.fromBytes(Json.toBytes(step), FaultStep.class)).isEqualTo(step);
            });
    assertThat(steps)
        .filteredOn(step -> !step.isHooked() && step.parameters().hasTargets())
        .allSatisfy(
            step ->
                assertThat(binding.resolvePeers(step))
                    .anyMatch(peer -> peer.startsWith("worker-")));
  }

  @Test
  void nodesAreCutOffBeforeTheClients() {
    List<FaultStep> steps = RoundDraw.drawRound(loadPreset("split-brain"), 1).steps();

    assertThat(steps.subList(0, 2))
        .extracting(step -> step.name() + " " + step.isHooked())
        .containsExactly("fault-nodes true", "fault false");
  }

  @Test
  void hookGetsTheFieldsOfItsAction() {
    assertThat(RoundDraw.drawRound(loadPreset("replica-lag"), 1).steps())
        .flatMap(
            step ->
                step.findParameters(HookedAction.class).map(HookedAction::listVariables).stream()
                    .toList())
        .containsExactly(
            Map.of("direction", "outbound", "delay_millis", "2000"), Map.of("signal", "kill"));
  }

  @ParameterizedTest
  @CsvSource({"kill-9, true", "power-cut, true", "pause, false", "rolling-restart, false"})
  void onlyAKillOrPowerCutMustEndTheProcess(String preset, boolean expected) {
    assertThat(
            RoundDraw.drawRound(loadPreset(preset), 1).steps().stream()
                .flatMap(step -> step.findParameters(HookedAction.class).stream())
                .anyMatch(action -> action.describeProperties().requiresExit()))
        .isEqualTo(expected);
  }

  @Test
  void namesEveryMissingHook() throws IOException {
    AttachedCluster cluster = loadCluster("{signal: apply}");
    new ClusterSteps(loadPreset("pause")).checkActions(cluster);

    assertRefused(
        () -> new ClusterSteps(loadPreset("replica-lag", "fault.count=2")).checkActions(cluster),
        "clusters.staging.actions",
        "heal (for the end of step lag), link-delay (for step lag), restore (for fault.count above 1)");
  }

  @Test
  void refusesWhatNoHookCanShow() {
    assertRefused(() -> loadPreset("empty-disk-restart"), "cannot observe this action's effect");
    assertRefused(() -> loadPreset("kill-9", "fault.varied=true"), "excludes fault.varied");
    assertRefused(
        () -> loadCluster("{wipe: apply}"), "line 2", "expected one of signal, power-cut");
    assertRefused(() -> loadCluster("{signal: kill -9}"), "names no hook");
  }

  private static TrialSettings loadPreset(String preset, String... overrides) {
    return loadOverrides(
        Stream.concat(
                Stream.of("database.cluster=staging", "fault.type=" + preset), Stream.of(overrides))
            .toArray(String[]::new));
  }

  private AttachedCluster loadCluster(String actions) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("local.yaml"),
            "hooks: {apply: [apply]}\nclusters: {staging: {nodes: ['a:1', 'b:1', 'c:1'], actions: "
                + actions
                + "}}");
    return LocalConfiguration.load(file).clusters().get("staging");
  }
}
