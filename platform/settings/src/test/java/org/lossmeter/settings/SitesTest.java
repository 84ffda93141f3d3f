package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.reader.OverrideFormatter;

class SitesTest {
  private static final String SITES =
      "conditions.sites={East_1: [database-2, worker-1, database-1], west: [database-3, failover-manager]}";

  @Test
  void latencyAppliesOnlyBetweenTwoSites() {
    Sites sites = new Sites(loadSettings(SITES, "conditions.site_latency=40ms"));

    assertThat(sites.getLatency("database-1", "database-3")).isEqualTo(Duration.ofMillis(40));
    assertThat(sites.getLatency("worker-1", "database-3")).isEqualTo(Duration.ofMillis(40));
    assertThat(sites.getLatency("database-1", "database-2")).isZero();
    assertThat(sites.getLatency("worker-2", "database-3")).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          database-1 | action: power-cut, target: site:east-1                 | database-1 database-2
          database-1 | action: power-cut, target: site:West                   | database-3 failover-manager
          database-3 | action: power-cut, target: primary-site                | database-3 failover-manager
          database-1 | action: power-cut, target: primary-site-standby        | database-2
          database-3 | action: power-cut, target: primary-site-standby        | database-3 failover-manager
          database-2 | action: link-stall, target: primary-site, peers: peers | database-1 database-2 worker-1
          """)
  void siteSelectsItsWorkersOnlyInALinkStep(String primary, String step, String expected) {
    TrialSettings settings = loadSettings(SITES, "fault.steps={" + step + "}");

    assertThat(new TargetBinding(settings, primary).resolveTargets(settings.fault().steps().get(0)))
        .containsExactlyInAnyOrder(expected.split(" "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"site-power-cut", "site-partition"})
  void presetAcceptsARecoveryAndItsSettingsCanBeRepeated(String preset) {
    TrialSettings settings =
        loadSettings(
            SITES, "conditions.site_latency=40ms", "fault.type=" + preset, "fault.count=5");

    assertThat(settings.fault().requiresFailover()).isFalse();
    assertThat(Json.fromBytes(Json.toBytes(settings), TrialSettings.class)).isEqualTo(settings);
    assertThat(SettingsLoader.load(null, OverrideFormatter.formatOverrides(settings), 2))
        .isEqualTo(settings);
  }

  /** A further field would change the digest under which trials without sites are pooled. */
  @Test
  void settingsWithoutSitesRecordNone() {
    assertThat(Json.getMapper().valueToTree(loadSettings().conditions()).toString())
        .doesNotContain("site");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          conditions.site_latency=40ms                                              | needs conditions.sites
          fault.type=site-partition                                                 | needs conditions.sites
          conditions.sites={a: [database-1, database-2, database-3]}                | at least two sites
          conditions.sites={a: [database-1], b: [database-2]}                       | also for database-3
          conditions.sites={a: [database-1, database-2], b: [database-2]}           | database-2 a second time
          conditions.sites={a: [database-1, database-2], b: [database-3, ledger-1]} | ledger-1, which is none of
          conditions.sites={a: [database-1, database-2, database-3], b: []}         | lists no process
          conditions.sites={a: [database-1, database-2], A: database-3}             | is set twice
          conditions.sites={a: [database-1, database-2], b c: database-3}           | needs a site name
          """)
  void refusesAnAmbiguousLayout(String override, String expectedMessage) {
    assertThatThrownBy(() -> loadSettings(override))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static TrialSettings loadSettings(String... overrides) {
    return SettingsLoader.load(null, List.of(overrides), 2);
  }
}
