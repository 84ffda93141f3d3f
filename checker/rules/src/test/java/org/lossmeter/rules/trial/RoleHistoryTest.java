package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Terms;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * A history is one observation per second from 0: the node, a key of {@link #ROLES} and the term,
 * then {@code r} for a restarted process, {@code e} for an election and {@code u} for an upstream.
 */
class RoleHistoryTest {
  private static final Map<Character, NodeRole> ROLES =
      Map.of(
          'P',
          NodeRole.PRIMARY,
          'R',
          NodeRole.REPLICA,
          'X',
          NodeRole.UNREACHABLE,
          '?',
          NodeRole.UNOBSERVED);

  @ParameterizedTest
  @CsvSource({
    "aP1 aX bP2, 4000, b",
    "aP1 aX bP2, 3999,",
    "aP1 bP2, 9000,",
    "aP1 bR1 cR1 aX aP1, 4000, a",
    "aP1 bR1 cR1 aX, 9000,",
    "aP1 bR1 cR1 bR2e bR1, 4000,",
    "aP1 bR1 cR1 bP2 bX, 4000,",
    "aP1 b? bR1, 3999,",
    "aP1 bR2e, 9000,"
  })
  void settlesAfterTwoSecondsWithOnePrimary(String roles, long untilMillis, String expected) {
    assertThat(
            parseHistory(roles)
                .findSettledPrimary(0, untilMillis, 2_000)
                .map(RoleObservation::node)
                .orElse(null))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"aP1 aX aP1, true", "aP1 aX, false", "aP1 bP2 bX, false"})
  void anyPromotionInterruptsAPrimary(String roles, boolean expected) {
    RoleHistory history = parseHistory(roles);
    assertThat(history.isUninterrupted(history.listPrimaries(0).get(0), 0, 9_000))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "aP1 aX bR1 aP2r, 1000",
    "aP1 bR1 cR1 bP2, 1000",
    "aP1 bR1 cR1 cR2 bX bP2, 2500",
    "aP1 bR1 bX bP2, 1000",
    "aP1 bR1 cR1 cR2 bX bP2r, 4000"
  })
  void promotionFollowsThePreviousObservationOfItsNode(String roles, long expectedMillis) {
    RoleHistory history = parseHistory(roles);

    assertThat(history.findEarliestStart(history.listPromotions(0, 9_000).get(0)))
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "aP1 aX, 500, true",
    "aP1 aX, 1500, false",
    "aP1 aX aR1, 1500, true",
    "aP1 aX aR1r, 1500, false",
    "bP1 bX aP2, 500, true",
    "bP1 aR1, 500, false"
  })
  void findsWhetherANodeMayBeWritable(String roles, long fromMillis, boolean expected) {
    assertThat(parseHistory(roles).mayBeWritable("a", fromMillis, 9_000)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"aP1 aX, a", "aP1 bP2, a", "aP1 bP2 aX, b"})
  void lastPrimaryWasTheOnlyWritableNode(String roles, String expected) {
    assertThat(parseHistory(roles).findLastPrimary(9_000).map(RoleObservation::node))
        .contains(expected);
  }

  /** Returns the term of the election {@code number}, counted from 1, or 0 for 0. */
  static long createTerm(int number) {
    return number == 0
        ? 0
        : LongStream.iterate(Terms.FIRST, Terms::computeNextElection)
            .skip(number - 1L)
            .findFirst()
            .orElseThrow();
  }

  static String formatTerm(int number) {
    return Long.toString(createTerm(number));
  }

  static RoleHistory parseHistory(String text) {
    List<RoleObservation> roles = new ArrayList<>();
    for (String word : text.split(" ", -1)) {
      long millis = roles.size() * 1_000L;
      String node = word.substring(0, 1);
      NodeRole role = ROLES.get(word.charAt(1));
      roles.add(
          word.length() == 2
              ? RoleObservation.ofRole(millis, node, role)
              : new RoleObservation(
                  millis,
                  node,
                  role,
                  createTerm(word.charAt(2) - '0'),
                  word.contains("r") ? "2" : "1",
                  word.contains("u") ? "c" : null,
                  word.contains("e")));
    }
    return new RoleHistory(roles);
  }
}
