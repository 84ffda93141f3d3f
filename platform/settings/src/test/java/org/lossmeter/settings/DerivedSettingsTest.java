package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.assertRefused;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DerivedSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "double-failure, failover.detection_timeout=3s, hold, 6",
    "double-failure, failover.detection_timeout=10s, hold, 15",
    "apply-lag, failover.detection_timeout=10s, election, 15",
    "split-brain, replication.fallback_timeout=never, hold, 12",
    "split-brain, replication.fallback_timeout=1000h, hold, 12",
    "split-brain, replication.fallback_timeout=30s, hold, 32",
    "one-way-partition, replication.fallback_timeout=10s, hold, 12",
    "full-partition, replication.fallback_timeout=10s, hold, 12",
    "replica-lag, replication.fallback_timeout=10s, hold, 12",
    "split-brain, replication.fallback_timeout=1h, hold, 3602",
    "replica-lag, replication.fallback_timeout=86399s, hold, 86401",
    "replica-lag, replication.fallback_timeout=never, hold, 2"
  })
  void presetOutlastsTheTimeoutsInForce(String preset, String setting, String step, int seconds) {
    assertThat(loadOverrides("fault.type=" + preset, setting).fault().steps())
        .filteredOn(candidate -> candidate.name().equals(step))
        .extracting(FaultStep::duration)
        .containsExactly(Duration.ofSeconds(seconds));
  }

  @ParameterizedTest
  @CsvSource({
    "failover.detection_timeout=1m, 180000, 90000",
    "failover.manager=external, 90000, 45000",
    "failover.manager=builtin, 30000, 4500"
  })
  void deadlineAndSettleTimeExceedDetection(
      String setting, long deadlineMillis, long settleMillis) {
    FailoverSettings failover = loadOverrides(setting).failover();
    assertThat(failover.deadline()).hasMillis(deadlineMillis);
    assertThat(failover.settleTime()).hasMillis(settleMillis);
  }

  @ParameterizedTest
  @CsvSource({"1s, 4500", "3s, 4500", "3100ms, 3100"})
  void settleTimeNeverFallsWithinTheDetectionTimeout(String given, long expectedMillis) {
    assertThat(loadOverrides("failover.settle_time=" + given).failover().settleTime())
        .hasMillis(expectedMillis);
  }

  @Test
  void refusesDeadlineWithinDetectionTimeout() {
    assertRefused(
        () -> loadOverrides("failover.detection_timeout=20s", "failover.deadline=20s"),
        "failover.deadline",
        "more than failover.detection_timeout");
  }

  @Test
  void refusesUnlessWithoutEarlierWait() {
    assertRefused(
        () -> loadOverrides("fault.steps={action: restart, target: primary, unless: promotion}"),
        "no earlier wait");
  }

  @ParameterizedTest
  @CsvSource({"builtin, disk-stall, true", "routed, disk-stall, false", "routed, kill-9, true"})
  void presetAcceptsARecoveryWhereTheToolMayNotFailOver(
      String database, String preset, boolean expected) {
    TrialSettings settings = loadOverrides("database.type=" + database, "fault.type=" + preset);
    assertThat(settings.fault().requiresFailover()).isEqualTo(expected);
  }

  @Test
  void rateIsMeasuredByDefaultOnlyForRealDatabase() {
    assertThat(loadOverrides().load().autoRate()).isFalse();
    assertThat(loadOverrides("database.type=routed").load().autoRate()).isTrue();
    assertThat(loadOverrides("database.type=routed", "load.rate=5").load().autoRate()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "load.rate=auto",
        "failover={manager: external, detection_timeout: 3s}",
        "failover={detection_timeout: 20s, deadline: 30s}",
        "fault={type: crash-restart, requires_failover: true}",
        "placement=spread"
      })
  void overridesReproduceSettingsWhoseDefaultsAreDerived(String setting) {
    TrialSettings settings = loadOverrides(setting);
    assertThat(SettingsLoader.load(null, SettingsLoader.formatOverrides(settings), 8))
        .isEqualTo(settings);
  }
}
