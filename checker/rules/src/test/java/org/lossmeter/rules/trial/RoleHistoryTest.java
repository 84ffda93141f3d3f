package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    "aP1 aX aP1, a, a",
    "aP1 aX aP1r, a a, a",
    "aP1 aP2, a a, a",
    "aP1 bP2 cR2, a b, a b",
    "aP1 bP2 aP3, a b a, a b a",
    "aP1 bP2 bX, a b a, a b a",
    "aP1 aX bP2 aP2r, a b, a b",
    "aP0 aX bP0 aP0r, a b, a b",
    "aP0 bP0 cR0, a b, a b",
    "aP2 bP1, a b, a b",
    "aP0 aR0 bP0 aP0, a b a, a b a"
  })
  void listsTenuresAndSuccession(String roles, String tenures, String succession) {
    RoleHistory history = parseHistory(roles);
    assertThat(history.listTenures(0, 9_000))
        .extracting(Tenure::getNode)
        .containsExactly(tenures.split(" "));
    assertThat(history.listSuccession(0, 9_000)).containsExactly(succession.split(" "));
  }

  @ParameterizedTest
  @CsvSource({
    "aP1 aR2 bR2u aP2, true",
    "aP1 aR2u aP3, false",
    "aP0 aR0 aP0, false",
    "aP0 bP0 aX bX aP0, true",
    "aP1 aP2r, false",
    "aP1 bP2, false"
  })
  void tenuresAreContinuousInOneProcessThatReplicatedNothing(String roles, boolean expected) {
    RoleHistory history = parseHistory(roles);
    List<Tenure> tenures = history.listTenures(0, 9_000);
    assertThat(history.isContinuous(tenures.get(0), tenures.get(tenures.size() - 1)))
        .isEqualTo(expected);
  }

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
  @CsvSource({
    "aP1 bP2 cP3, true, c",
    "aP1 aP2, true, a",
    "aP1 aP1r, true,",
    "aP0 bR0 bP0, false, b",
    "aP0 aR0 aP0, false,",
    "aP0 bP0 cP0 bP0r, false, c"
  })
  void restartIsNoElection(String roles, boolean nodesReportTerms, String expected) {
    assertThat(
            parseHistory(roles)
                .findElectedPrimary(0, nodesReportTerms)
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
  @CsvSource({"aP1 aX bR1 aP2r, 1000", "aP1 bP2 bX, 2000"})
  void tenureBeginsAfterThePreviousObservationOfItsNode(String roles, long expectedMillis) {
    RoleHistory history = parseHistory(roles);
    assertThat(history.findEarliestStart(history.findLatestTenure(0, 9_000).orElseThrow()))
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"aP1 aX, 500", "bP1 bX aP2, 2000", "bP1 aR1,"})
  void findsWhenANodeIsNextWritable(String roles, Long expectedMillis) {
    assertThat(parseHistory(roles).findWritableMillis("a", 500, 9_000).orElse(null))
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"aP1 aX, a", "aP1 bP2, a", "aP1 bP2 aX, b"})
  void lastPrimaryWasTheOnlyWritableNode(String roles, String expected) {
    assertThat(parseHistory(roles).findLastPrimary(9_000).map(RoleObservation::node))
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "aP1 aX, 1249, false",
    "aP1 aX, 1250, true",
    "aP1 a?, 1250, true",
    "aP1 aR1, 1250, false"
  })
  void ackShortlyAfterAFailedPollMayHaveBeenInTransit(String roles, long millis, boolean silent) {
    assertThat(parseHistory(roles).wasSilent("a", millis)).isEqualTo(silent);
  }

  @ParameterizedTest
  @CsvSource({
    "aP1 aX, 900, 950, false",
    "aP1 aX, 1250, 1300, false",
    "aP1 bR1 aX, 499, 600, true",
    "aP1 bR1 aX, 500, 600, false",
    "aP1 a? bR1 aP1r, 2900, 2999, false",
    "aP1 a? bR1 aP1r, 1200, 3000, true",
    "aP1 aP1r, 900, 950, false",
    "aR1 aX bR1 aP2, 1300, 1400, true",
    "aR1 aP2 aR3, 900, 950, true",
    "aP1 aX aR2, 1300, 1400, true",
    "aP1 aX aR2r, 1300, 1400, false",
    "aR1 aX aR3, 1300, 1400, false",
    "aR1 bP1, 900, 1100, false"
  })
  void acksNeedAPollThatSawTheirProcessAsPrimary(
      String roles, long startMillis, long endMillis, boolean seen) {
    assertThat(parseHistory(roles).hasSeenPrimaryProcess("a", startMillis, endMillis))
        .isEqualTo(seen);
  }

  @ParameterizedTest
  @CsvSource({"aP1 bP2 aR2, 2000", "aP1 bP2, 9000", "aP1 aX aP1 aR2, 3000", "bP1 aR1,"})
  void findsUntilWhenANodeWasLastWritable(String roles, Long expectedMillis) {
    assertThat(parseHistory(roles).findWritableEnd("a", 500, 9_000).orElse(null))
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "aP1 bP2 a? b? aP1 bP2, ab",
    "aP1 bP2 b? a? bP2 aP1, ab",
    "aP1 bP2 a? b? aP1 bX, aba"
  })
  void formerPrimaryDoesNotReturnWhileItsSuccessorIsUnobserved(String roles, String expected) {
    assertThat(String.join("", parseHistory(roles).listSuccession(0, 9_000))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "cR1 aP1 bP2 bR3 cX cP3, true",
    "cR1 aP1 bP2 bR3 cX cP3r, false",
    "cR1 aP1 bP2 bR3 cP3, false",
    "cR1 aP1 bP2 bR3 cR3 cX cP3, false"
  })
  void silentNodeMayBeTheSuccessorOfAFormerPrimary(String roles, boolean expected) {
    assertThat(parseHistory(roles).isSuccessorOnlySilent(1_000, 3_400, 9_000)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1500, false", "3499, false", "3500, true"})
  void silenceMayBeginOnePollDelayBeforeItsObservation(long millis, boolean expected) {
    RoleHistory history = parseHistory("cR1 aP1 bP2 bR3 bR4 cX cP3");
    assertThat(history.isSuccessorOnlySilent(1_000, millis, 9_000)).isEqualTo(expected);
  }

  @Test
  void primaryPromotedAtTheSameTimeIsNoFormerPrimary() {
    RoleHistory history =
        new RoleHistory(
            List.of(
                new RoleObservation(1_000, "a", NodeRole.PRIMARY, 1, "1", null, false),
                new RoleObservation(1_000, "b", NodeRole.PRIMARY, 2, "1", null, false),
                RoleObservation.ofRole(2_000, "b", NodeRole.UNREACHABLE)));
    assertThat(history.isSuccessorOnlySilent(0, 1_500, 9_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "aP1 aX bP2 aR2 cP3, true",
    "aP0 aX aR0, false",
    "aP1 aX aP2, false",
    "aP1 aX bP1 aR2, false"
  })
  void silentPrimaryKeepsItsTenureOnlyIfEachLaterTermElectedAnotherNode(
      String roles, boolean expected) {
    assertThat(parseHistory(roles).findWritableMillis("a", 1_500, 1_500).isPresent())
        .isEqualTo(expected);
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
                  word.charAt(2) - '0',
                  word.contains("r") ? "2" : "1",
                  word.contains("u") ? "c" : null,
                  word.contains("e")));
    }
    return new RoleHistory(roles);
  }
}
