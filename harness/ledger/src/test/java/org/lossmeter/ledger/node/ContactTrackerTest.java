package org.lossmeter.ledger.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lossmeter.ledger.protocol.ContactEvidence;
import org.lossmeter.ledger.protocol.Membership;

class ContactTrackerTest {
  private final ContactTracker tracker = new ContactTracker(new Membership(3, 2_000));

  @Test
  void doesNotCountStartUpOfPeerAsGap() {
    tracker.recordAnswer(1, 0, 2_100);
    assertThat(tracker.getEvidence(2_100)).isNull();

    tracker.recordAnswer(1, 2_000, 2_110);
    tracker.recordAnswer(1, 2_100, 2_120);
    assertThat(tracker.getEvidence(2_120)).isEqualTo(new ContactEvidence(120, 20));
  }

  @Test
  void countsLateAnswerAfterFirstContactAsGap() {
    tracker.recordAnswer(1, 0, 10);
    tracker.recordAnswer(1, 100, 2_200);

    assertThat(tracker.getEvidence(2_200)).isEqualTo(new ContactEvidence(2_200, 2_100));
  }
}
