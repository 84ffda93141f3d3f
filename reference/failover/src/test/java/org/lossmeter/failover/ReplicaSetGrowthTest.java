package org.lossmeter.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Terms;
import org.lossmeter.failover.detection.ActiveClock;
import org.lossmeter.failover.detection.FailoverCause;
import org.lossmeter.failover.detection.PrimaryMonitor;
import org.lossmeter.failover.election.Election;
import org.lossmeter.failover.election.VotingRule;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class ReplicaSetGrowthTest {
  /**
   * Node a may have joined the replica set of b after the last probe, and confirmed a write alone.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void electionWaitsForAFollowerOutsideTheKnownReplicaSet(boolean following) throws IOException {
    List<String> replicaSet = List.of("c", "d", "e");
    PrimaryMonitor oldPrimary =
        new PrimaryMonitor("b", 1, replicaSet, new ActiveClock(Duration.ofSeconds(1)));
    if (following) {
      oldPrimary.recordFollower("a");
    }
    TrialSettings settings = SettingsLoader.load(null, List.of(), 2);
    Election election =
        new Election(
            Terms.computeNextElection(Terms.FIRST),
            FailoverCause.UNREACHABLE,
            List.of("a", "b", "c", "d", "e"),
            settings,
            oldPrimary,
            new VotingRule(settings));
    for (String node : replicaSet) {
      NodeCommand fence = election.startFence(node);
      election.recordReply(fence, Objects.requireNonNull(new FakeNode(node).executeCommand(fence)));
    }

    assertThat(election.decidePromotion(replicaSet::contains) == null).isEqualTo(following);
  }
}
