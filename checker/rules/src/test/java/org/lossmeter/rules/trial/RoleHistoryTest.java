package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;

class RoleHistoryTest {
  @Test
  void formerPrimaryWithTheHighestTermHasReturnedEvenBesideItsSuccessor() {
    RoleHistory history =
        new RoleHistory(List.of(promoteNode("a", 1), promoteNode("b", 2), promoteNode("a", 3)));
    assertThat(history.listSuccession(1_000, 9_000)).containsExactly("a", "b", "a");
  }

  @Test
  void skippedTermMayHideAReturnUnlessItLiesInASingleFailover() {
    assertThat(
            new RoleHistory(List.of(promoteNode("a", 1), promoteNode("b", 3)))
                .mayHidePrimary(1_000, 9_000, 0))
        .isFalse();
    assertThat(
            new RoleHistory(List.of(promoteNode("a", 1), promoteNode("b", 2), promoteNode("c", 4)))
                .mayHidePrimary(1_000, 9_000, 0))
        .isTrue();
  }

  private static RoleObservation promoteNode(String node, long term) {
    return new RoleObservation(term * 1_000, node, NodeRole.PRIMARY, term, "1", null, false);
  }

  @ParameterizedTest
  @CsvSource({"2, 3, 9000, false", "2, 4, 100, true", "0, 0, 3000, false", "0, 0, 3001, true"})
  void gapHidesPrimaryIfTermsWereSkippedOrItOutlastedDetection(
      long termBefore, long termAfter, long gapMillis, boolean expected) {
    RoleHistory history =
        new RoleHistory(
            List.of(
                new RoleObservation(
                    0, "database-1", NodeRole.PRIMARY, termBefore, "1", null, false),
                RoleObservation.ofRole(1_000, "database-1", NodeRole.UNOBSERVED),
                new RoleObservation(
                    1_000 + gapMillis,
                    "database-1",
                    NodeRole.PRIMARY,
                    termAfter,
                    "1",
                    null,
                    false)));

    assertThat(history.mayHidePrimary(500, 20_000, 3_000)).isEqualTo(expected);
    assertThat(history.mayHidePrimary(15_000, 20_000, 3_000)).isFalse();
  }
}
