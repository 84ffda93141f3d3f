package org.lossmeter.controller.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.agent.BoundStep;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TargetBinding;

class RequiredTargetsTest {
  private static final String PRIMARY = "database-1";

  @ParameterizedTest
  @CsvSource({
    "SIGNAL, database-2, database-3, true",
    "LINK_STALL, database-2, database-3, false",
    "LINK_STALL, database-2, worker-1, false",
    "LINK_STALL, worker-1, database-2 failover-manager worker-2, false",
    "LINK_STALL, worker-1, database-1 database-2, true",
    "LINK_STALL, worker-1, ledger-1, true",
    "LINK_DELAY, database-1, worker-1, true",
    "LINK_DELAY, database-2, database-1, true",
    "LINK_RESET, database-2, failover-manager, true",
  })
  void targetWithoutEffectIsMissedUnlessItsLinksCanBeIdle(
      Action action, String target, String peers, boolean expectedMiss) {
    RequiredTargets required =
        new RequiredTargets(
            new TargetBinding(SettingsLoader.load(null, List.of("load.workers=2"), 2), PRIMARY),
            PRIMARY);
    BoundStep bound =
        new BoundStep("fault/0/", FaultStep.of(action), List.of(target), List.of(peers.split(" ")));

    assertThat(required.listMissedTargets(bound, Map.of()))
        .isEqualTo(expectedMiss ? List.of(target) : List.of());
    assertThat(required.listMissedTargets(bound, Map.of(target, 1L))).isEmpty();
  }
}
