package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.TrialSettings;

class SentinelSiteTest {
  /** An unreachable Sentinel counts as electing, so the cluster cannot settle without it. */
  @Test
  void sitePowerCutRestartsItsSentinelAfterAPromotion() {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "database.type=redis",
                "failover.manager=sentinel-quorum",
                "replication.mode=async",
                "conditions.sites={east: [database-1, failover-manager-1], west: [database-2, database-3]}",
                "fault.type=site-power-cut"),
            2);
    TargetBinding binding = new TargetBinding(settings, "database-1");
    List<FaultStep> steps = settings.fault().steps();
    assertThat(binding.resolveTargets(steps.get(0))).contains("failover-manager-1");

    List<String> restarted =
        steps.stream()
            .filter(step -> step.action() == Action.RESTART && step.unless() == null)
            .flatMap(step -> binding.resolveTargets(step).stream())
            .toList();

    KnownIssue.expectFailure(
        "lost-sentinel-never-settles",
        "failover-manager-1",
        () -> assertThat(restarted).contains("failover-manager-1"));
  }
}
