package org.lossmeter.settings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.Tuple;
import net.jqwik.api.constraints.IntRange;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;

class SettingsPropertiesTest {
  @Property(seed = "1", tries = 200)
  void formattedOverridesReloadIdenticallyOnAnyMachine(
      @ForAll("createSettings") TrialSettings settings,
      @ForAll @IntRange(min = 1, max = 64) int cores) {
    assertThat(SettingsLoader.load(null, SettingsLoader.formatOverrides(settings), cores))
        .isEqualTo(settings);
  }

  @Property(seed = "2", tries = 200)
  void recordedJsonReloadsIdentically(@ForAll("createSettings") TrialSettings settings)
      throws IOException {
    byte[] json = Json.toIndentedBytes(settings);
    Path file = Files.write(Files.createTempFile("settings", ".json"), json);
    try {
      assertThat(SettingsLoader.load(file, List.of(), 1)).isEqualTo(settings);
      assertThat(Json.fromBytes(json, TrialSettings.class)).isEqualTo(settings);
    } finally {
      Files.delete(file);
    }
  }

  @Property(seed = "3", tries = 200)
  void drawsFaultOffsetAfterWarmUpAndBeforeLoadEnd(
      @ForAll long seed, @ForAll @IntRange(min = 100, max = 60_000) int loadMillis) {
    TrialSettings settings = loadOverrides("seed=" + seed, "load.duration=" + loadMillis + "ms");

    assertThat(settings.computeFaultOffset().toMillis())
        .isBetween(Math.min(5_000L, loadMillis / 2), loadMillis * 4L / 5);
  }

  @Property(seed = "4", tries = 100)
  void lastStageRateContinuesPastLoadEnd(@ForAll @IntRange(min = 1, max = 100_000) int rate) {
    LoadSettings load =
        loadOverrides("load.stages=[{duration: 2s, rate: 7}, {duration: 1s, rate: " + rate + "}]")
            .load();

    assertThat(load.computeDuration()).hasSeconds(3);
    assertThat(load.computeSlotsThrough(1_000_000_000L)).isEqualTo(7);
    assertThat(load.computeSlotsThrough(6_000_000_000L)).isEqualTo(14 + 4.0 * rate);
  }

  @Property(seed = "5", tries = 3_000)
  void mutatedCampaignLoadsOrIsRefusedWithItsSource(
      @ForAll @IntRange(max = 100_000) int position,
      @ForAll @IntRange(max = 8) int deletedLength,
      @ForAll("createYamlFragment") String insertion) {
    int index = position % CampaignLoaderTest.CAMPAIGN.length();
    String text =
        new StringBuilder(CampaignLoaderTest.CAMPAIGN)
            .replace(index, index + deletedLength, insertion)
            .toString();
    CampaignSettings campaign;
    try {
      campaign = CampaignLoader.loadText("campaign.yaml", text, 8);
    } catch (UsageException e) {
      assertThat(e).hasMessageContaining("campaign.yaml");
      return;
    }
    assertThat(campaign.trials()).isNotEmpty();
  }

  @Provide
  Arbitrary<String> createYamlFragment() {
    return Arbitraries.strings().withChars(" \t\r\n:,-[]{}&*!|>'\"%#~<=._\\09aé").ofMaxLength(4);
  }

  @Provide
  Arbitrary<TrialSettings> createSettings() {
    List<Arbitrary<String>> overrides =
        List.of(
            Arbitraries.longs().map(seed -> "seed=" + seed),
            Arbitraries.integers()
                .between(0, 1_000)
                .map(share -> "database.calibration_loss=" + share + "e-4%"),
            createYamlFragment()
                .map(
                    text ->
                        "database.settings="
                            + new String(Json.toBytes(Map.of("a.b", text)), UTF_8)),
            Arbitraries.of(
                "replication.fallback_timeout=never",
                "replication={mode: async, fallback_timeout: 1.5s}"),
            Arbitraries.of(
                "load.duration=20s",
                "load.duration=90s",
                "load.writes=200_000_000",
                "load.stages=[{duration: 3s}, {duration: 1m, rate: 600000}]"),
            Arbitraries.of(
                "load.clients=2",
                "load.tap=localhost:8080",
                "load.payload_bytes=[8, {bytes: 1024, weight: 5%}]"),
            Arbitraries.of(
                "fault.type=none",
                "fault.type=apply-lag",
                "fault={type: split-brain, duration: 3s, at: 1s}",
                "fault.steps={action: switchover}",
                "fault={type: 'x, y', steps: [{action: wait, duration: 1s}, {name: fault, action: link-reset, target: primary}]}"),
            Arbitraries.of(
                "harness_faults=[]",
                "harness_faults={at: 0s, steps: {name: '<b>', action: power-cut, target: ledgers, auto_restart: off}}"));
    // An attached cluster excludes database.settings and most faults.
    Arbitrary<List<String>> attachedOverrides =
        Arbitraries.just(
            List.of(
                "seed=1",
                "database.cluster=null",
                "failover.manager=external",
                "fault.steps={action: external, target: primary}"));
    return Arbitraries.frequencyOf(
            Tuple.of(9, Combinators.combine(overrides).as(List::copyOf)),
            Tuple.of(1, attachedOverrides))
        .map(arguments -> SettingsLoader.load(null, arguments, 8))
        .withoutEdgeCases();
  }
}
