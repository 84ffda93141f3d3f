package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.rules.trial.RoleHistoryTest.createTerm;
import static org.lossmeter.rules.trial.RoleHistoryTest.parseHistory;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;

/** The histories have the notation of {@link RoleHistoryTest}. */
class PrimaryTimelineTest {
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
    "aP0 aR0 bP0 aP0, a b a, a b a",
    "aP1 bP2 a? b? aP1 bP2, a b, a b",
    "aP1 bP2 b? a? bP2 aP1, a b, a b",
    "aP1 bP2 a? b? aP1 bX, a b a, a b a"
  })
  void listsIntervalsAndSuccession(String roles, String intervals, String succession) {
    PrimaryTimeline timeline = createTimeline(roles);

    assertThat(timeline.listIntervals())
        .extracting(PrimaryInterval::getNode)
        .containsExactly(intervals.split(" "));
    assertThat(timeline.listSuccession()).containsExactly(succession.split(" "));
  }

  @ParameterizedTest
  @CsvSource({
    "aP1, a,",
    "aP1 aX, a,",
    "aP1 aX bP2 bX, b, a",
    "aP0 bR0 aX bP0 aP0r, b, a",
    "aP0 bR0 aX bP0 aP0r aR0r, b, a",
    "aP0 bR0 aX bP0 aP0r bX bP0, b, a",
    "aP0 bR0 aX bP0 bX aP0r, a, b",
    "aP0 bR0 bP0 bX, b, a",
    "aP0 bR0 bP0 aR0 bX aP0, a, b",
    "aP1 aX bP2 bX cP3, c, b"
  })
  void restartBesideASuccessorDoesNotTakeItsRole(String roles, String current, String former) {
    PrimaryTimeline timeline = createTimeline(roles);

    assertThat(timeline.findCurrentPrimary().map(RoleObservation::node)).contains(current);
    assertThat(timeline.findFormerPrimary().orElse(null)).isEqualTo(former);
  }

  @ParameterizedTest
  @CsvSource({
    "aP1 aR2 bR2u aP2, true",
    "aP1 aR2u aP3, false",
    "aP1 aP3, false",
    "aP0 aR0 aP0, false",
    "aP0 bP0 aX bX aP0, true",
    "aP1 aP2r, false",
    "aP1 bP2, false"
  })
  void promotionsAreContinuousInOneProcessThatReplicatedNothing(String roles, boolean expected) {
    PrimaryTimeline timeline = createTimeline(roles);
    RoleObservation last = timeline.findLatestInterval().orElseThrow().promotion();

    assertThat(timeline.isContinuous(timeline.listPromotions().get(0), last)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "aP1 bP2 cP3, 0, true, c",
    "aP1 aP2, 0, true, a",
    "aP1 aP1r, 0, true,",
    "aP0 bR0 bP0, 0, false, b",
    "aP0 aR0 aP0, 0, false,",
    "aP0 bP0 cP0 bP0r, 0, false, c",
    "aP0 aX bP0 aP0r aR0r bX aP0r, 4500, false, a"
  })
  void restartIsNoElection(
      String roles, long afterMillis, boolean nodesReportTerms, String expected) {
    assertThat(
            createTimeline(roles)
                .findElectedPrimary(afterMillis, nodesReportTerms)
                .map(RoleObservation::node)
                .orElse(null))
        .isEqualTo(expected);
  }

  /** {@code senders} are the times of the promotions, in seconds. The election 0 has no term. */
  @ParameterizedTest
  @CsvSource({
    "aP1 aX, 1, 1, 0",
    "aP1 aX, 2, 1, ''",
    "aP1 a? bR1 aP1r, 2, 1, 3",
    "aP1 aX aR2, 1, 1, 0",
    "aP1 aX aR2r, 2, 1, ''",
    "aP1 aX aR2, 1, 2, 0",
    "aP1 aX aR3, 1, 3, ''",
    "aP1 aX bP2 aR3, 1, 3, ''",
    "bP1 aR1 aX aP2, 1, 2, 3",
    "bP1 aR1 aX aR3, 1, 2, ''",
    "bP1 aR1 aX aP3, 1, 2, 3",
    "bP1 aR1 aX aP4, 1, 2, ''",
    "aP1 aR2 bP2 aP3, 1, 1, 0",
    "aP1 aX bP2 aP3, 1, 1, 0 3",
    "aP1 aR2 bP2 aP3, 1, 0, 0 3",
    "aP0 aR0 bP0 aP0, 1, 0, 0 3",
    "aP0 aX aP0r, '', 0, 0 2"
  })
  void originNeedsAPollThatSawItsProcessAndTerm(
      String roles, String process, int election, String senders) {
    RoleHistory history = parseHistory(roles);
    AckOrigin origin =
        new AckOrigin("a", process, election == 0 ? "" : Long.toString(createTerm(election)));
    AckOrigin initial = new AckOrigin(roles.substring(0, 1), "1", "");

    assertThat(formatSenders(history, origin, initial)).isEqualTo(senders);
  }

  /** One process reports {@code originTerms} at one poll per second, as Redis does. */
  @ParameterizedTest
  @CsvSource({
    "initial, initial, 0",
    "initial, x:1, ''",
    "initial x:1, x:1, 1",
    "initial x:1, initial, 0 1",
    "x:1 initial, initial, 0",
    "x:1 initial, x:1, 0",
    "x:1 x:2, initial, ''"
  })
  void newOriginTermIsAPromotionThatEarlierConnectionsMayOutlive(
      String originTerms, String ackTerm, String senders) {
    List<RoleObservation> roles = new ArrayList<>();
    for (String term : originTerms.split(" ", -1)) {
      roles.add(
          new RoleObservation(
              roles.size() * 1_000L,
              "a",
              NodeRole.PRIMARY,
              0,
              "1",
              null,
              false,
              null,
              false,
              term));
    }

    assertThat(
            formatSenders(
                new RoleHistory(roles),
                new AckOrigin("a", "1", ackTerm),
                new AckOrigin("a", "1", "")))
        .isEqualTo(senders);
  }

  @ParameterizedTest
  @CsvSource({"1, ''", "other-scheme, 0"})
  void processesThatNoPollNamesAreMatchedByNode(String initialProcess, String senders) {
    AckOrigin origin = new AckOrigin("a", "unknown", "");

    assertThat(
            formatSenders(parseHistory("aP0 aX"), origin, new AckOrigin("a", initialProcess, "")))
        .isEqualTo(senders);
  }

  private static String formatSenders(RoleHistory history, AckOrigin origin, AckOrigin other) {
    return new PrimaryTimeline(history, 0, 9_000, List.of(origin, other))
        .listSenders(origin).stream()
            .map(promotion -> Long.toString(promotion.millis() / 1_000))
            .collect(Collectors.joining(" "));
  }

  private static PrimaryTimeline createTimeline(String roles) {
    return new PrimaryTimeline(parseHistory(roles), 0, 9_000);
  }
}
