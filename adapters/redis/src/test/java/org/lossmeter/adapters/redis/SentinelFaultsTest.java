package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class SentinelFaultsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "kill-9",
        "power-cut",
        "pause",
        "one-way-partition",
        "full-partition",
        "split-brain",
        "replica-lag",
        "disk-stall",
        "crash-restart",
        "double-failure",
        "cluster-power-cut"
      })
  void acceptsTheVariedRoundsOfAPreset(String preset) {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "database.type=redis",
                "failover.manager=sentinel",
                "fault.count=500",
                "seed=1",
                "fault.type=" + preset),
            2);

    assertThatCode(() -> SentinelFaults.validateSteps(settings))
        .as(preset)
        .doesNotThrowAnyException();
  }

  /** {@code linkStep} precedes the first failover, and {@code laterStep} follows it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{name: cut, action: link-stall, target: replica-1, peers: databases} | | true",
        "{name: cut, action: link-delay, target: replica-1, delay: 1s} | | true",
        "{name: cut, action: link-stall, target: replicas, peers: primary} | {action: restart, target: primary} | true",
        "{name: cut, action: link-stall, target: replica-1, peers: databases, duration: 1m} | {action: wait, duration: 59s} | true",
        "{name: cut, action: link-stall, target: replica-1, peers: databases, duration: 1m} | {action: wait, duration: 1m} | false",
        "{name: cut, action: link-stall, target: replica-1, peers: databases} | {action: heal} | false",
        "{name: cut, action: link-stall, target: replicas, peers: primary} | | false",
        "{name: cut, action: link-stall, target: replica-1} | | false",
        "{name: cut, action: link-delay, target: failover-manager, delay: 200ms} | | true",
        "{action: wait, duration: 1s} | {name: cut, action: link-stall, target: failover-manager, peers: current-primary} | true",
        "{action: wait, duration: 1s} | {name: cut, action: link-stall, target: replica-1, peers: failover-manager, duration: 1s} | true",
        "{action: wait, duration: 1s} | {name: cut, action: link-stall, target: primary, peers: failover-manager} | false"
      })
  void refusesALinkFaultThatTheSentinelsRouteDistortsBeforeASecondFailure(
      String linkStep, String laterStep, boolean refused) {
    String steps =
        """
        fault.steps=[%s, {name: fault, action: signal, signal: kill, target: primary},
          {action: wait, until: promotion}, %s
          {name: second, action: signal, signal: kill, target: current-primary}]
        """
            .formatted(linkStep, laterStep == null ? "" : laterStep + ",");
    TrialSettings settings =
        SettingsLoader.load(
            null, List.of("database.type=redis", "failover.manager=sentinel", steps), 2);

    Throwable refusal = catchThrowable(() -> SentinelFaults.validateSteps(settings));

    if (refused) {
      assertThat(refusal)
          .isInstanceOf(UsageException.class)
          .hasMessageContainingAll("step cut ", "sentinel-quorum");
    } else {
      assertThat(refusal).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1m | trigger: promotion | true",
        "1m | trigger: election, offset: 10s | true",
        "1m | trigger: caught-up | true",
        "5s | trigger: promotion, offset: 5s | false",
        "1m | trigger: ack | false"
      })
  void triggerOfAStepCanFollowTheFailover(String linkDuration, String trigger, boolean refused) {
    String steps =
        """
        fault.steps=[{action: link-stall, target: replica-1, peers: databases, duration: %s},
          {name: fault, action: signal, signal: kill, target: primary},
          {action: signal, signal: kill, target: current-primary, %s}]
        """
            .formatted(linkDuration, trigger);
    TrialSettings settings =
        SettingsLoader.load(
            null, List.of("database.type=redis", "failover.manager=sentinel", steps), 2);

    Throwable refusal = catchThrowable(() -> SentinelFaults.validateSteps(settings));

    assertThat(refusal instanceof UsageException).isEqualTo(refused);
  }

  @Test
  void shortDurationFromThePromotionIncludesTheFailover() {
    String steps =
        """
        fault.steps=[{action: link-stall, target: replica-1, peers: databases},
          {name: fault, action: signal, signal: stop, target: primary, duration: 1s, duration_from: promotion},
          {action: wait, duration: 10s}, {action: signal, signal: kill, target: current-primary}]
        """;
    TrialSettings settings =
        SettingsLoader.load(
            null, List.of("database.type=redis", "failover.manager=sentinel", steps), 2);

    assertThatCode(() -> SentinelFaults.validateSteps(settings))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("sentinel-quorum");
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk-stall", "disk-full", "disk-error"})
  void refusesDiskActionOnASentinel(String action) {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "database.type=redis",
                "failover.manager=sentinel",
                "fault.steps=[{name: fault, action: %s, target: failover-manager}]"
                    .formatted(action)),
            2);

    assertThatCode(() -> Adapters.validateSettings(settings))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll(action, "failover.manager sentinel");
  }
}
