package org.lossmeter.coordinator.reproduction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.StepList;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.reader.FaultReader;

class TrialTemplateTest {
  @ParameterizedTest
  @MethodSource("listPresets")
  void fileRepeatsEachDrawOfAPreset(String preset) {
    TrialSettings recorded = loadSettings("seed=1", "fault.type=" + preset, "fault.count=20");
    for (int number = 1; number <= recorded.fault().count(); number++) {
      List<FaultStep> steps = RoundDraw.drawRound(recorded, number).steps();

      TrialSettings settings = createVariant(recorded).resolveSettings(StepList.of(steps));

      assertThat(RoundDraw.drawRound(settings, 1).steps())
          .usingRecursiveComparison()
          .ignoringFields("name")
          .isEqualTo(steps);
      assertThat(settings.fault().requiresFailover())
          .isEqualTo(recorded.fault().requiresFailover());
    }
  }

  @Test
  void fileKeepsTheSystemAndTheLoadOnAnotherMachine() {
    TrialSettings recorded =
        loadSettings(
            "database={type: postgresql, nodes: 5, binaries: 'null', settings: {application_name: 'a: b, c'}}",
            "replication.mode=async",
            "failover.detection_timeout=7s",
            "load={stages: [{duration: 1h, rate: 70}, {duration: 1h, rate: 900}], timeout: 2s}",
            "fault.steps={action: change-setting, target: primary, setting: work_mem, value: 'x\": y'}",
            "harness_faults=[{at: 30m, steps: {action: signal, signal: kill, target: worker-1}},"
                + " {steps: {action: signal, signal: kill, target: failover-manager}}]");

    TrialSettings settings =
        createVariant(recorded).resolveSettings(StepList.of(recorded.fault().steps()));

    assertThat(settings)
        .usingRecursiveComparison()
        .ignoringFields(
            "seed", "fault.count", "harnessFaults", "load.duration", "load.stages", "load.rate")
        .isEqualTo(recorded);
    assertThat(settings.load().rate()).isEqualTo(900);
    assertThat(settings.harnessFaults()).containsExactly(recorded.harnessFaults().get(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rolling-upgrade | old             | 1 | new
          kill-9          | old             | 4 |
          kill-9          | [old, new, new] | 1 |
          """)
  void fileKeepsTheVersionsThatTheRoundRan(
      String preset, String binaries, int roundCount, String upgradeBinaries) {
    TrialSettings recorded =
        loadSettings(
            "database={type: redis, upgrade_binaries: new, binaries: " + binaries + "}",
            "fault.type=" + preset);

    TrialSettings settings =
        createVariant(recorded).resolveSettings(StepList.of(recorded.fault().steps()));

    assertThat(settings.database().binaries()).isEqualTo(recorded.database().binaries());
    assertThat(settings.findUpgradeBinaries()).isEqualTo(Optional.ofNullable(upgradeBinaries));
    assertThat(settings.fault().count()).isEqualTo(roundCount);
  }

  @Test
  void fileDoesNotScheduleTheExtraWritesOfASaturatingLoad() {
    TrialSettings recorded = loadSettings("load={stages: {duration: 1h, rate: 70}, max_rate: 900}");

    TrialSettings settings =
        createVariant(recorded).resolveSettings(StepList.of(recorded.fault().steps()));

    assertThat(settings.load().rate()).isEqualTo(70);
    assertThat(settings.load().maxRate()).isEqualTo(900);
  }

  @Test
  void unsetRestoresADefault() {
    TrialSettings recorded = loadSettings("replication.mode=async");
    TrialTemplate template = createVariant(recorded).template();

    SettingsVariant variant =
        new SettingsVariant(
            template.removeSettings(List.of("replication.mode")),
            List.of(),
            1,
            ReplicationResolver.NONE);

    assertThat(variant.resolveSettings(StepList.of(recorded.fault().steps())).replication().mode())
        .isEqualTo(ReplicationMode.SEMI_SYNC);
    assertThatThrownBy(() -> template.removeSettings(List.of("replication.mod")))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("replication.mode");
  }

  @Test
  void unsetRemovesOneServerSetting() {
    TrialSettings recorded =
        loadSettings("database={type: postgresql, settings: {fsync: 'off', work_mem: 8MB}}");
    TrialTemplate template =
        createVariant(recorded).template().removeSettings(List.of("database.settings.fsync"));

    assertThat(
            new SettingsVariant(template, List.of(), 1, ReplicationResolver.NONE)
                .resolveSettings(StepList.of(recorded.fault().steps()))
                .database()
                .settings())
        .containsOnlyKeys("work_mem");
    assertThatThrownBy(() -> template.removeSettings(List.of("database.settings.fsync")))
        .hasMessageEndingWith("stated server settings: work_mem");
  }

  static Stream<String> listPresets() {
    return Stream.concat(FaultReader.PRESETS.stream(), FaultReader.EXTENDED_PRESETS.stream());
  }

  static TrialSettings loadSettings(String... overrides) {
    return SettingsLoader.load(null, List.of(overrides), 8);
  }

  static SettingsVariant createVariant(TrialSettings recorded) {
    return new SettingsVariant(
        TrialTemplate.of(recorded, SettingsLoader.formatOverrides(recorded)),
        List.of(),
        1,
        ReplicationResolver.NONE);
  }
}
