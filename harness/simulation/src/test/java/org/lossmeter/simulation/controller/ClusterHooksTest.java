package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.simulation.kernel.Simulator;

class ClusterHooksTest {
  private static final String RESTORE_HOOK = "actions:restore";

  private final FakeTrial trial =
      new FakeTrial(
          "database.type=postgresql",
          "database.cluster=staging",
          "failover.manager=external",
          "fault.count=2",
          "fault.steps=[{action: external, hook: stop, target: primary}]");
  private final List<String> startedHooks = new ArrayList<>();
  private final List<String> nodesReadBeforeRestore = new ArrayList<>();
  private long term = 1;

  @Test
  void restoreHookGetsFiveMinutesBeforeTheCatchUpStarts() {
    scriptHooks(/* restoreSeconds= */ 290, /* catchUpSeconds= */ 100);

    trial.runToRecording();

    assertThat(trial.getObservations().roundsFailure()).isNull();
    assertThat(startedHooks).containsExactly("stop", RESTORE_HOOK, "stop");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ownerThatMayHaveBeenReplacedStartsNoHook(boolean othersReachable) {
    scriptHooks(0, 0);
    List<FakeAgent> others =
        List.of(trial.moveToOwnAgent("ledger-2"), trial.moveToOwnAgent("ledger-3"));
    trial.runAt(
        9_900,
        () ->
            others.forEach(
                agent -> {
                  agent.active = false;
                  agent.reachable = othersReachable;
                }));

    trial.runAttempt();

    assertThat(startedHooks).isEmpty();
  }

  @Test
  void silentMinorityOfTheAgentsPreventsNoHook() {
    scriptHooks(0, 0);
    trial.moveToOwnAgent("ledger-2");
    FakeAgent silent = trial.moveToOwnAgent("ledger-3");
    silent.failure = null;
    trial.runAt(9_900, () -> silent.reachable = false);

    trial.runToRecording();

    assertThat(startedHooks).containsExactly("stop", RESTORE_HOOK, "stop");
  }

  @Test
  void damageOfAReplicaIsSavedBeforeTheRestoreHookMayRebuildIt() {
    scriptHooks(0, 0);
    RestoreObservation damage =
        new RestoreObservation(1, "database-3", RestoreObservation.Kind.MISSING_ROWS, 7, "");
    trial.agent.replicaListener =
        (node, expected) -> {
          if (node.equals(damage.node()) && !startedHooks.contains(RESTORE_HOOK)) {
            trial.agent.restoreObservations.add(damage);
          }
        };

    trial.runToRecording();

    assertThat(nodesReadBeforeRestore).contains("database-2");
    assertThat(trial.getObservations().getRound(1).restore()).containsExactly(damage);
    assertThat(startedHooks).containsExactly("stop", RESTORE_HOOK, "stop");
  }

  @Test
  void agentThatRunsTheRestoreHookChecksTheReplicas() {
    scriptHooks(0, 0);
    trial.moveToOwnAgent("database-3");
    List<String> checkedNodes = new ArrayList<>();
    trial.agent.replicaListener = (node, expected) -> checkedNodes.add(node);

    trial.runToRecording();

    assertThat(checkedNodes).containsExactly("database-1", "database-3");
    assertThat(startedHooks).containsExactly("stop", RESTORE_HOOK, "stop");
  }

  private void scriptHooks(long restoreSeconds, long catchUpSeconds) {
    trial.agent.hookRunner =
        hook -> {
          startedHooks.add(hook);
          long nowMillis = trial.simulator.getNowMillis();
          String node = "database-" + (hook.equals(RESTORE_HOOK) ? term - 1 : term);
          if (hook.equals(RESTORE_HOOK)) {
            nodesReadBeforeRestore.addAll(trial.readNodes);
            trial.runAt(
                nowMillis + (restoreSeconds + catchUpSeconds) * 1_000,
                () -> trial.cluster.setReplica(node, term, "database-" + term));
            return trial.simulator.awaitDelay(restoreSeconds * 1_000 * Simulator.MILLISECOND);
          }
          trial.cluster.removeNode(node);
          term++;
          trial.electAt(nowMillis + 3_000, "database-" + term, term);
          return CompletableFuture.completedFuture(null);
        };
  }
}
