package org.lossmeter.controller.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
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
  void gapInTheProbesIsDamageOnAnyNode() throws IOException {
    addProbes(SECOND);

    assertThat(findMissingRows(createRows(15, 10).subtract(createRange(1, 3, 4))))
        .isEqualTo(createRange(1, 3, 4));
  }

  @Test
  void gapInTheApplicationsRowsIsDamageOnlyOnANodeWithAllProbes() throws IOException {
    addProbes(SECOND);
    addApplicationAcks(FIRST.node(), 11, 20);
    IdentitySet gap = createRange(2, 14, 14);

    assertThat(findMissingRows(createRows(15, 15).subtract(gap))).isEqualTo(new IdentitySet());
    assertThat(findMissingRows(createRows(20, 20).subtract(gap))).isEqualTo(gap);
  }

  @Test
  void replicaThatStoppedBetweenReorderedCommitsIsNotDamaged() throws IOException {
    outcomes.addAcks(1, 11, 22, FIRST);
    outcomes.addAcks(1, 23, 40, SECOND);
    addApplicationAcks(FIRST.node(), 11, 20);
    IdentitySet earlierGap = createRange(2, 4, 4);
    IdentitySet gap = createRange(2, 19, 19);

    assertThat(findMissingRows("database-3", createRows(20, 20).subtract(gap)))
        .isEqualTo(new IdentitySet());
    assertThat(findMissingRows("database-3", createRows(20, 20).subtract(earlierGap)))
        .isEqualTo(earlierGap);
    assertThat(findMissingRows("database-3", createRows(21, 20).subtract(gap))).isEqualTo(gap);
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

  private IdentitySet findMissingRows(IdentitySet stored) throws IOException {
    return findMissingRows(FIRST.node(), stored);
  }

  private IdentitySet findMissingRows(String node, IdentitySet stored) throws IOException {
    IdentitySet recent = createRows(40, 40).subtract(createRows(10, 10));
    ExpectedRows expected =
        new SharedHistory(SLOTS, verified, recent, createRows(20, 20), outcomes)
            .deriveExpectedRows();
    return ExpectedRows.decodeRows(expected.encodeRows())
        .findMissingRows(node, stored, SLOTS, /* ordered= */ true);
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
