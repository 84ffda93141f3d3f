package org.lossmeter.oracle.check;

import java.io.IOException;
import java.util.List;

/** Compares each identity's recorded outcome and listed class with the wire and the dumps. */
final class ClassificationCheck {
  private final WireHistory wire;
  private final RecordedOutcomes outcomes;
  private final CheckReport report;
  private IdentitySet misclassified = new IdentitySet();

  ClassificationCheck(WireHistory wire, RecordedOutcomes outcomes, CheckReport report) {
    this.wire = wire;
    this.outcomes = outcomes;
    this.report = report;
  }

  /** Compares outcomes.csv with the wire. It needs no primary. */
  void checkOutcomes(boolean retries) {
    checkOutcomes(retries, wire.sent);
  }

  /** Like {@link #checkOutcomes(boolean)}, for a recording that ends with a round's read. */
  void checkOutcomesUntilLastRead() {
    checkOutcomes(/* retries= */ false, wire.sent.intersectWith(outcomes.issued.fillPrefixes()));
  }

  private void checkOutcomes(boolean retries, IdentitySet sent) {
    if (retries) {
      report.recordSize("retried", wire.sentTwice);
    } else {
      expectNone(Promise.CLASSIFICATION, wire.sentTwice, "sent twice");
    }
    expectNone(
        Promise.CLASSIFICATION,
        outcomes.getOutcome("rejected").intersectWith(wire.withoutReply),
        "rejected although an attempt got no reply");
    expectNone(Promise.CLASSIFICATION, outcomes.listedTwice, "two outcomes");
    expectNone(Promise.CLASSIFICATION, sent.subtractSet(outcomes.issued), "sent but not issued");
    expectNone(
        Promise.DURABLE_ACKS,
        wire.acknowledged.intersectWith(sent).subtractSet(outcomes.findPossibleAcks()),
        "ack delivered but neither recorded nor uncovered");
    outcomes.acknowledgedByNode.forEach(
        (node, identities) ->
            expectNone(
                Promise.DURABLE_ACKS,
                identities.subtractSet(
                    wire.acknowledgedByNode.getOrDefault(node, new IdentitySet())),
                "recorded ack not sent by " + node));
    expectNone(
        Promise.CLASSIFICATION,
        outcomes.getOutcome("rejected").subtractSet(wire.refused),
        "rejected without an error reply");
    if (outcomes.originsByNode != null) {
      expectNone(Promise.CLASSIFICATION, outcomes.withTwoOrigins, "two origins");
      outcomes.acknowledgedByNode.forEach(
          (node, acks) ->
              expectEqual(
                  acks,
                  outcomes.originsByNode.getOrDefault(node, new IdentitySet()),
                  "origins.csv for " + node));
    }
  }

  /** Compares the final read with the remaining primary's dump {@code stored}. */
  ExpectedClasses checkFinalRead(TrialFiles files, IdentitySet stored) throws IOException {
    IdentitySet state = files.readIdentities("state.csv");
    IdentitySet logOnly = files.readIdentities("log.csv").subtractSet(state);
    expectNone(
        Promise.CLASSIFICATION,
        stored.unionWith(logOnly).subtractSet(wire.sent),
        "stored but not seen by a tap");
    expectEqual(stored, state, "state.csv");
    return new ExpectedClasses(outcomes, stored, logOnly);
  }

  /** Compares the output of {@code lossmeter writes} with {@code expected}. */
  void checkListings(
      Launcher launcher, TrialFiles files, ExpectedClasses expected, List<RecordedRound> rounds)
      throws IOException, InterruptedException {
    expectNone(
        Promise.LOSS_BOUNDS,
        wire.acknowledged.subtractSet(expected.present()).subtractSet(outcomes.findPossibleAcks()),
        "absent ack in neither bound");
    for (String name : ExpectedClasses.CLASS_NAMES) {
      ListedClass listing = ListedClass.readClass(launcher, files, name, /* valid= */ true);
      expectEqual(expected.findClass(name), listing.members(), "class " + name);
      expectNone(Promise.CLASSIFICATION, listing.listedTwice(), "listed twice");
      listing
          .membersByRound()
          .forEach(
              (number, members) ->
                  expectNone(
                      Promise.ROUNDS,
                      members.subtractSet(rounds.get(number - 1).writes()),
                      "wrongly listed in round " + number));
    }
  }

  private void expectEqual(IdentitySet expected, IdentitySet actual, String source) {
    expectNone(Promise.CLASSIFICATION, expected.subtractSet(actual), "missing from " + source);
    expectNone(Promise.CLASSIFICATION, actual.subtractSet(expected), "unexpected in " + source);
  }

  private void expectNone(Promise promise, IdentitySet identities, String message) {
    report.expectEmpty(promise, identities, message);
    misclassified = misclassified.unionWith(identities);
    report.recordSize("misclassified", misclassified);
  }
}
