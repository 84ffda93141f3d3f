package org.lossmeter.controller.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.history.AckOrigin;

/**
 * Client 1 sends probes, and client 2 is the application. Each has 10 writes in an earlier round
 * and 30 in this one, of which 10 precede the fault's marker.
 */
class SharedHistoryTest {
  private static final ClientSlots SLOTS = new ClientSlots(1, 1);
  private static final AckOrigin FIRST = new AckOrigin("database-1", "first", "1");
  private static final AckOrigin SECOND = new AckOrigin("database-2", "first", "2");

  private final Outcomes outcomes = new Outcomes();
  private final List<List<Marker>> markersByStep = new ArrayList<>();
  private IdentitySet verified = createRows(40, 40);

  @Test
  void divergedNodeMustHaveWhatItAcknowledgedAndNoWriteThatWasRetriedElsewhere()
      throws IOException {
    addProbes(SECOND);
    addApplicationAcks(FIRST.node(), 11, 18);
    addApplicationAcks(SECOND.node(), 19, 40);

    assertThat(findMissingRows(createRows(21, 18))).isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(21, 15))).isEqualTo(createRange(2, 16, 18));
  }

  @Test
  void nodeThatLagsOrHasLostTheEndOfItsLogIsNotDamaged() throws IOException {
    addProbes(SECOND);
    addApplicationAcks(FIRST.node(), 11, 20);

    assertThat(findMissingRows(createRows(20, 15))).isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(15, 15).union(createRange(1, 21, 21))))
        .isEqualTo(new IdentitySet());
    assertThat(findMissingRows(new IdentitySet())).isEqualTo(new IdentitySet());
  }

  @Test
  void nodeThatFollowsTheNewPrimaryMustHaveAllEarlierRows() throws IOException {
    addProbes(SECOND);
    addApplicationAcks(FIRST.node(), 11, 20);

    assertThat(findMissingRows(createRows(18, 20).union(createRange(1, 22, 25))))
        .isEqualTo(createRange(1, 19, 20));
  }

  @Test
  void nodeWithAProbeThatTheFailoverLostMustHaveAllEarlierRows() throws IOException {
    outcomes.addAcks(1, 11, 21, FIRST);
    outcomes.addAcks(1, 22, 40, SECOND);
    verified = verified.subtract(createRange(1, 21, 21));

    assertThat(findMissingRows(createRows(18, 10).union(createRange(1, 21, 21))))
        .isEqualTo(createRange(1, 19, 20));
  }

  @Test
  void gapInTheProbesIsDamageOnAnyNode() throws IOException {
    addProbes(SECOND);

    assertThat(findMissingRows(createRows(15, 10).subtract(createRange(1, 3, 4))))
        .isEqualTo(createRange(1, 3, 4));
  }

  @Test
  void gapInTheApplicationsRowsIsDamageOnlyOnANodeWithALaterProbe() throws IOException {
    addProbes(SECOND);
    addApplicationAcks(FIRST.node(), 11, 20);
    addMarkers(Marker.WINDOW_STEP, 15, 14);
    IdentitySet gap = createRange(2, 14, 14);

    assertThat(findMissingRows(createRows(15, 15).subtract(gap))).isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(20, 20).subtract(gap))).isEqualTo(gap);
  }

  @Test
  void logThatEndsBetweenReorderedCommitsIsNotDamaged() throws IOException {
    outcomes.addAcks(1, 11, 22, FIRST);
    outcomes.addAcks(1, 23, 40, SECOND);
    addApplicationAcks(FIRST.node(), 11, 20);
    addMarkers(Marker.REFERENCE_STEP, 20, 20);
    IdentitySet earlierGap = createRange(2, 4, 4);
    IdentitySet gap = createRange(2, 19, 19);

    assertThat(findMissingRows(createRows(20, 20).subtract(gap))).isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(20, 20).subtract(earlierGap))).isEqualTo(earlierGap);
    assertThat(findMissingRows(createRows(21, 20).subtract(gap))).isEqualTo(gap);
  }

  @ParameterizedTest
  @ValueSource(strings = {Marker.WINDOW_STEP, Marker.REFERENCE_STEP})
  void probeOfAnotherWorkerCanPrecedeTheApplicationsMarker(String step) {
    ClientSlots slots = new ClientSlots(2, 1);
    IdentitySet rows = createRows(30, 30).union(createRange(3, 1, 30));
    IntStream.rangeClosed(1, 3).forEach(clientId -> outcomes.addAcks(clientId, 1, 30, FIRST));
    List<Marker> markers =
        IntStream.rangeClosed(1, 3).mapToObj(id -> new Marker(id, step, 20, 22)).toList();
    IdentitySet beforeFault = createRows(20, 20).union(createRange(3, 1, 20));
    ExpectedRows expected =
        new SharedHistory(
                slots, rows, rows, beforeFault, outcomes, List.of(markers), new IdentitySet())
            .deriveExpectedRows();
    IdentitySet gap = createRange(3, 19, 19);
    IdentitySet stored = beforeFault.subtract(gap);

    assertThat(expected.findMissingRows(stored.union(createRows(20, 22)), slots, true))
        .isEqualTo(new IdentitySet());
    assertThat(expected.findMissingRows(stored.union(createRows(20, 23)), slots, true))
        .isEqualTo(step.equals(Marker.WINDOW_STEP) ? new IdentitySet() : gap);
    assertThat(expected.findMissingRows(stored.union(createRows(21, 20)), slots, true))
        .isEqualTo(gap);
    assertThat(expected.findMissingRows(stored.union(createRows(21, 20)), slots, false))
        .as("with retries")
        .isEqualTo(new IdentitySet());
  }

  @Test
  void replicaThatStoppedBeforeTheFaultMustHaveTheRowsOfItsLastMarker() throws IOException {
    addProbes(SECOND);
    addApplicationAcks(Outcomes.UNKNOWN_NODE, 11, 20);
    addMarkers(Marker.WINDOW_STEP, 15, 14);

    IdentitySet missing = findMissingRows(createRows(16, 8));

    assertThat(missing.intersect(createRange(2, 1, 14))).isEqualTo(createRange(2, 9, 14));
    KnownIssue.expectStatedLimit(
        "damage-without-evidence",
        "a row after the marker",
        () -> assertThat(missing.contains(2, 15)).as("a row after the marker").isTrue());
  }

  @Test
  void nodePastTheForkMustHaveWhatTheFaultedPrimaryAcknowledgedDuringTheFault() throws IOException {
    outcomes.addAcks(1, 11, 30, FIRST);
    outcomes.addAcks(1, 31, 40, SECOND);
    addApplicationAcks(FIRST.node(), 11, 27);
    verified = verified.subtract(createRange(1, 29, 30));

    assertThat(findMissingRows(createRows(28, 24))).isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(29, 24))).isEqualTo(createRange(2, 25, 27));
  }

  @Test
  void nodeThatFollowedBeyondTheReadMustHaveEveryAcknowledgedRow() throws IOException {
    addProbes(SECOND);
    addApplicationAcks(FIRST.node(), 11, 20);
    addApplicationAcks(SECOND.node(), 21, 39);
    outcomes.add(2, 40, 40, Outcome.UNANSWERED, SECOND.node());
    IdentitySet abandoned = createRange(1, 21, 21);

    assertThat(findMissingRows(createRows(45, 35).subtract(abandoned)))
        .as("at the end of the read")
        .isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(20, 20).union(createRange(1, 46, 46))))
        .as("on a deposed primary that takes writes again")
        .isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(46, 35)))
        .as("on a node whose abandoned writes may collide with later rows")
        .isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(46, 35).subtract(abandoned)))
        .isEqualTo(createRange(2, 36, 39));
  }

  @Test
  void probesAfterTheReadOfSeveralClientsCanBeEncoded() throws IOException {
    ClientSlots slots = new ClientSlots(2, 0);
    IdentitySet cut = createRows(40, 40);
    IdentitySet afterRead = SharedHistory.selectProbesAfterRead(slots, createRows(45, 45), cut);
    ExpectedRows expected =
        new SharedHistory(slots, cut, cut, cut, outcomes, List.of(), afterRead)
            .deriveExpectedRows();

    assertThat(ExpectedRows.decodeRows(expected.encodeRows())).isEqualTo(expected);
  }

  @Test
  void lastProbesShowThatANodeHasCaughtUpWithoutAFailover() throws IOException {
    outcomes.addAcks(1, 11, 40, FIRST);
    addApplicationAcks(FIRST.node(), 11, 40);

    assertThat(findMissingRows(createRows(30, 18))).isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(40, 18))).isEqualTo(createRange(2, 19, 20));
  }

  @Test
  void ackOfARestartedPrimaryMayFollowTheFault() throws IOException {
    addProbes(new AckOrigin(FIRST.node(), "second", "1"));
    addApplicationAcks(FIRST.node(), 11, 40);

    assertThat(findMissingRows(createRows(21, 8))).isEqualTo(createRange(2, 9, 10));
  }

  @Test
  void ackWithoutAnAddressIsRequiredOnlyFromTheNextRoundOn() throws IOException {
    addProbes(SECOND);
    addApplicationAcks(Outcomes.UNKNOWN_NODE, 11, 40);

    IdentitySet missing = findMissingRows(createRows(21, 8));

    assertThat(missing.intersect(createRows(10, 10))).isEqualTo(createRange(2, 9, 10));
    KnownIssue.expectStatedLimit(
        "damage-without-evidence",
        "this round's rows",
        () -> assertThat(missing.contains(2, 11)).as("this round's rows").isTrue());
  }

  /** Probe 21 is in flight at the fault, and the settled primary lacks it. */
  private void addProbes(AckOrigin successor) {
    outcomes.addAcks(1, 11, 20, FIRST);
    outcomes.add(1, 21, 21, Outcome.UNANSWERED, FIRST.node());
    outcomes.addAcks(1, 22, 40, successor);
    verified = verified.subtract(createRange(1, 21, 21));
  }

  private void addApplicationAcks(String node, long first, long last) {
    outcomes.addAcks(2, first, last, new AckOrigin(node, "", ""));
  }

  private void addMarkers(String step, long lastProbe, long lastAnsweredWrite) {
    markersByStep.add(
        List.of(
            new Marker(1, step, lastProbe, lastProbe),
            new Marker(2, step, lastAnsweredWrite, lastAnsweredWrite + 1)));
  }

  /** The round's read has returned 5 probes past its cut. */
  private IdentitySet findMissingRows(IdentitySet stored) throws IOException {
    IdentitySet cut = createRows(40, 40);
    ExpectedRows expected =
        new SharedHistory(
                SLOTS,
                verified,
                cut.subtract(createRows(10, 10)),
                createRows(20, 20),
                outcomes,
                markersByStep,
                SharedHistory.selectProbesAfterRead(SLOTS, createRows(45, 45), cut))
            .deriveExpectedRows();
    ExpectedRows decoded = ExpectedRows.decodeRows(expected.encodeRows());
    return decoded
        .findMissingRows(stored, SLOTS, /* ordered= */ true)
        .intersect(decoded.listCheckedRows());
  }

  private static IdentitySet createRows(long lastProbe, long lastApplicationWrite) {
    return createRange(1, 1, lastProbe).union(createRange(2, 1, lastApplicationWrite));
  }

  private static IdentitySet createRange(int clientId, long first, long last) {
    IdentitySet rows = new IdentitySet();
    rows.add(clientId, first, last);
    return rows;
  }
}
