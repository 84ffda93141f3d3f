package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;

/** A controller is replaced between two rounds, and its successor's first poll times out. */
class ObservationGapTest {
  private static final String PRIMARY = "database-2";

  private final RoundsBuilder builder = new RoundsBuilder(2, 1);

  @ParameterizedTest
  @CsvSource({"1, PRIMARY, 2, 0", "2, PRIMARY, 2, 40", "1, PRIMARY, 4, 40", "1, REPLICA, 2, 40"})
  void onlyAReplyInTheSameTenureRulesOutARestartInTheGap(
      String processIdentity, NodeRole role, long term, long expectedUpperBound) {
    builder.addCleanRounds(1);
    builder.injectFault();
    builder.roles.add(RoleObservation.ofGap(5_100, PRIMARY, false));
    builder.roles.add(RoleObservation.ofRole(5_700, PRIMARY, NodeRole.UNREACHABLE));
    builder.roles.add(
        new RoleObservation(5_800, PRIMARY, role, term, processIdentity, null, false));
    builder.roles.sort(Comparator.comparingLong(RoleObservation::millis));

    assertThat(builder.reconcile().rounds().get(1).lossBounds())
        .isEqualTo(new LossBounds(0, expectedUpperBound));
  }
}
