package org.lossmeter.settings;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.assertRefused;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsLoaderTest {
  @TempDir Path directory;

  @Test
  void defaultsAreSafe() {
    TrialSettings settings = loadOverrides();

    assertThat(settings.replication())
        .isEqualTo(
            new ReplicationSettings(
                ReplicationMode.SEMI_SYNC, null, AckPoint.FSYNC, Duration.ofSeconds(1)));
    assertThat(settings.failover().promotion()).isEqualTo(PromotionPolicy.MOST_RECEIVED);
    assertThat(settings.failover().applyBacklog()).isTrue();
    assertThat(settings.failover().requireQuorum()).isTrue();
    assertThat(settings.failover().restartAsPrimary()).isFalse();
    assertThat(settings.database().calibrationLoss()).isZero();
    assertThat(settings.fault().type()).isEqualTo("kill-9");
  }

  @ParameterizedTest
  @CsvSource({"2, 40, 3000", "7, 140, 10500", "8, 400, 60000", "128, 400, 60000"})
  void sizesDefaultLoadByCoreCount(int cores, int expectedClients, long expectedRate) {
    LoadSettings load = SettingsLoader.load(null, List.of(), cores).load();

    assertThat(load.clients()).isEqualTo(expectedClients);
    assertThat(load.rate()).isEqualTo(expectedRate);
    assertThat(load.workers()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "load:\n  rate: 5000\nreplication:\n  ack_point: receive\n",
        "\uFEFFload:\r\n  rate: 5_000\r\nreplication:\r\n  ack_point: RECEIVE\r\n",
        "load.rate: '5000'\nreplication.ack_point: receive\nreplication.mode: semi_sync",
        "---\nload: {rate: 05000}\nreplication: {mode: SEMI-SYNC, ack_point: receive}\n...\n",
        "{\"load\": {\"rate\": 5000}, \"replication\": {\"ack_point\": \"receive\"}}",
        "load.rate: 5000\nreplication.ack_point: receive\nfailover:\n  # deadline: 1m\n",
        "load: {<<: {rate: 1}, rate: 5000}\nreplication: {<<: {ack_point: receive}}"
      })
  void readsEquivalentSpellings(String text) throws IOException {
    assertThat(loadText(text, "seed=1"))
        .isEqualTo(loadOverrides("seed=1", "load.rate=5000", "replication.ack_point=receive"));
  }

  @Test
  void readsUtf16WithByteOrderMark() throws IOException {
    Path file = Files.writeString(directory.resolve("trial.yaml"), "\uFEFFseed: 7\r\n", UTF_16LE);

    assertThat(SettingsLoader.load(file, List.of(), 8).seed()).isEqualTo(7);
  }

  @Test
  void readsPercentages() {
    TrialSettings settings =
        loadOverrides("conditions.timeout_share=2%", "database.calibration_loss=0.01 %");

    assertThat(settings.conditions().timeoutShare()).isEqualTo(0.02);
    assertThat(settings.database().calibrationLoss()).isEqualTo(0.0001);
  }

  @Test
  void readsSingleElementAsList() {
    assertThat(loadOverrides("load.payload_bytes=64").load().payloadBytes())
        .containsExactly(new PayloadSize(64, 1));
    assertThat(loadOverrides("load.stages={duration: 2s, rate: 10}").load().stages())
        .containsExactly(new LoadStage(Duration.ofSeconds(2), 10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "a #b", "ANY 1 (a, b)", "a: b", "a=b", "off", "0600", ""})
  void passesServerSettingsThroughUnchanged(String value) {
    assertThat(loadOverrides("database.settings.plugin.Option=" + value).database().settings())
        .isEqualTo(Map.of("plugin.Option", value));
  }

  @Test
  void overridesReplaceFileValuesAndTheirAlternatives() throws IOException {
    TrialSettings settings =
        loadText(
            "load: {clients: 9, rate: 1, duration: 1h}\nfault.steps: {action: switchover}",
            "load.rate=5",
            "load.rate=100",
            "load.writes=250",
            "fault.type=pause");

    assertThat(settings.load().clients()).isEqualTo(9);
    assertThat(settings.load().computeDuration()).hasMillis(2_500);
    assertThat(settings.fault()).isEqualTo(loadOverrides("fault.type=pause").fault());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      replication: {mdoe: async}             | replication.mode
      replication.ack-point: receive         | replication.ack_point
      lod: {rate: 5}                         | load
      rate: 5                                | load.rate
      failover: {mode: async}                | replication.mode
      database: {setings: {a: b}}            | database.settings
      fault.steps: [{acton: heal}]           | action
      load.stages: [{duration: 1s, rates: 5}] | rate
      """)
  void reportsLineAndNearestNameOfUnknownSetting(String line, String expectedName) {
    assertRefused(
        () -> loadText("seed: 1\n" + line),
        "trial.yaml, line 2",
        "nearest valid name is " + expectedName + ".");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {seed: 1, seed: 2}                     | seed is set twice
      {load.rate: 1, load: {rate: 1}}        | load.rate is set twice
      load.rate: 60,000                      | expected a whole number
      load.rate: 60.000                      | expected a whole number
      load.rate: 0                           | from 1 to 10000000
      load.rate: 99999999999999999999999     | from 1 to 10000000
      load.rate: {}                          | must be a single value
      load.rate:                             | has no value
      load.duration: 20                      | a duration with a unit
      load.duration: -1s                     | a duration with a unit
      load: 5                                | must be a mapping
      load: {duration: 1s, writes: 5}        | cannot be combined with load.duration
      load: {clients: 2, workers: 3}         | from 1 to 2
      load.stages: [{rate: 5}]               | without duration
      load.payload_bytes: 16385              | from 0 to 16384
      load.tap: localhost:70000              | a port from 1 to 65535
      ledger.nodes: 4                        | 3 or 5
      conditions.timeout_share: 2            | from 0 to 0.5
      conditions.timeout_share: NaN          | such as 0.02 or 2%
      replication.mode: semisync             | one of async, semi-sync, sync
      fault.type: kill                       | one of kill-9
      fault.at: 21s                          | within the load, which lasts 20s
      fault.direction: inbound               | does not apply to the fault kill-9
      load: [                                | is not valid YAML
      """)
  void refusesInvalidValue(String text, String expectedCause) {
    assertRefused(() -> loadText(text), "trial.yaml", expectedCause);
  }

  @ParameterizedTest
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(
      strings = {
        "&a {load: *a}",
        "&a {'': *a}",
        "harness_faults: &a [*a]",
        "load: &a {<<: *a}",
        "load: &a {<<: {<<: *a}}"
      })
  void refusesRecursiveAlias(String text) {
    assertRefused(() -> loadText(text), "trial.yaml");
  }

  @Test
  void refusesEmptyOversizedAndMisencodedFiles() throws IOException {
    Path latin1File = Files.writeString(directory.resolve("latin1.yaml"), "# café\n", ISO_8859_1);

    assertRefused(() -> SettingsLoader.load(latin1File, List.of(), 8), "not encoded in UTF-8");
    assertRefused(() -> loadText("\uFEFF\r\n"), "trial.yaml is empty");
    assertRefused(() -> loadText("#".repeat(3_000_001)), "limit of 3000000 bytes");
    assertRefused(() -> loadText("seed: 1 #\u00A0\nload.rate:\u00A05"), "line 2", "no-break space");
  }

  @Test
  void refusesMissingFileAndMalformedOverride() {
    assertRefused(
        () -> SettingsLoader.load(directory.resolve("missing.yaml"), List.of(), 8),
        "missing.yaml",
        "no such file");
    assertRefused(() -> loadOverrides("load.rate"), "KEY=VALUE");
    assertRefused(() -> loadOverrides("=5"), "KEY=VALUE");
  }

  @Test
  void formatsOnlyNonDefaultAndMachineDependentSettings() {
    TrialSettings settings =
        loadOverrides(
            "seed=3",
            "replication.mode=async",
            "harness_faults={at: 1s, steps: {action: power-cut, target: ledger-1}}");

    assertThat(SettingsLoader.formatOverrides(settings))
        .containsExactlyInAnyOrder(
            "seed=3",
            "replication.mode=async",
            "load.clients=400",
            "load.workers=2",
            "load.rate=60000",
            "fault.type=kill-9",
            "harness_faults=[{\"at\":\"1s\",\"steps\":[{\"action\":\"power-cut\",\"targets\":[\"ledger-1\"]}]}]");
  }

  private TrialSettings loadText(String text, String... overrides) throws IOException {
    return SettingsLoader.load(
        Files.writeString(directory.resolve("trial.yaml"), text), List.of(overrides), 8);
  }
}
