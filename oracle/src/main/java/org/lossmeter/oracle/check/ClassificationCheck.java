package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;

/** Compares outcomes, classes, counts and bounds with the wire history and the dump. */
final class ClassificationCheck {
  private final TrialFiles files;
  private final JsonNode result;
  private final WireHistory wire;
  private final RecordedOutcomes outcomes;
  private final CheckReport report;
  private IdentitySet misclassified = new IdentitySet();

  ClassificationCheck(
      TrialFiles files,
      JsonNode result,
      WireHistory wire,
      RecordedOutcomes outcomes,
      CheckReport report) {
    this.files = files;
    this.result = result;
    this.wire = wire;
    this.outcomes = outcomes;
    this.report = report;
  }

  /** Compares outcomes.csv with the wire. It needs no primary. */
  void checkOutcomes() {
    expectNone(Promise.CLASSIFICATION, wire.sentTwice, "sent twice");
    expectNone(Promise.CLASSIFICATION, outcomes.listedTwice, "two outcomes");
    expectNone(
        Promise.CLASSIFICATION, wire.sent.subtractSet(outcomes.issued), "sent but not issued");
    expectNone(
        Promise.DURABLE_ACKS,
        wire.acknowledged.subtractSet(findPossibleAcks()),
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
  }

  /**
   * Compares the classes with the primary's dump {@code stored}. Returns the listed lost writes.
   */
  IdentitySet checkClasses(Launcher launcher, IdentitySet stored)
      throws IOException, InterruptedException {
    IdentitySet logOnly =
        files.readIdentities("log.csv").subtractSet(files.readIdentities("state.csv"));
    IdentitySet lost = outcomes.getOutcome("acknowledged").subtractSet(stored).subtractSet(logOnly);
    report.recordSize("stored", stored);
    report.recordSize("log_only", logOnly);
    expectNone(
        Promise.CLASSIFICATION,
        stored.unionWith(logOnly).subtractSet(wire.sent),
        "stored but not seen by a tap");
    expectEqual(stored, files.readIdentities("state.csv"), "state.csv");
    checkClass(launcher, "present", stored);
    checkClass(launcher, "indeterminate", outcomes.issued.subtractSet(stored).subtractSet(lost));
    checkCells(stored, logOnly);
    checkBounds(stored, lost);
    return checkClass(launcher, "lost", lost);
  }

  private IdentitySet checkClass(Launcher launcher, String name, IdentitySet expected)
      throws IOException, InterruptedException {
    ListedClass listing = ListedClass.readClass(launcher, files, name);
    expectEqual(expected, listing.members(), "class " + name);
    expectNone(Promise.CLASSIFICATION, listing.listedTwice(), "listed twice");
    expectCount("/counts/" + name, expected);
    return listing.members();
  }

  private void checkCells(IdentitySet stored, IdentitySet logOnly) {
    expectCount("/counts/issued", outcomes.issued);
    for (String outcome : List.of("acknowledged", "unanswered", "rejected", "uncovered")) {
      IdentitySet writes = outcomes.getOutcome(outcome);
      expectCount("/counts/" + outcome + "_present", writes.intersectWith(stored));
      expectCount("/counts/" + outcome + "_log_only", writes.intersectWith(logOnly));
      if (!outcome.equals("acknowledged")) {
        expectCount("/counts/" + outcome + "_absent", writes.subtractSet(stored));
      }
    }
  }

  private void checkBounds(IdentitySet stored, IdentitySet lost) {
    IdentitySet absentAcks = wire.acknowledged.subtractSet(stored);
    long trueLoss = absentAcks.countIdentities();
    long lower = result.requiredAt("/loss_bounds/lower").asLong();
    long upper = result.requiredAt("/loss_bounds/upper").asLong();
    report.figures().put("true_loss", trueLoss);
    expectCount("/loss_bounds/lower", lost);
    expectCount("/loss_bounds/upper", findPossibleAcks().subtractSet(stored));
    expectNone(
        Promise.LOSS_BOUNDS,
        absentAcks.subtractSet(findPossibleAcks()),
        "absent ack in neither bound");
    report.expectTrue(
        Promise.LOSS_BOUNDS,
        lower <= trueLoss && trueLoss <= upper,
        "true loss outside the bounds: " + trueLoss + " is not in " + lower + ".." + upper);
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        !report.verdict().equals("zero_loss") || (trueLoss == 0 && upper == 0),
        "false zero_loss: true loss " + trueLoss + ", upper bound " + upper);
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        report.verdict().equals("loss") == (lower > 0),
        "wrong verdict: " + report.verdict() + " with lower bound " + lower);
  }

  private IdentitySet findPossibleAcks() {
    return outcomes.getOutcome("acknowledged").unionWith(outcomes.getOutcome("uncovered"));
  }

  /** A count that the result omits is taken as 0. */
  private void expectCount(String pointer, IdentitySet expected) {
    long actual = result.at(pointer).asLong();
    report.expectTrue(
        Promise.CLASSIFICATION,
        actual == expected.countIdentities(),
        "wrong count: " + pointer + " is " + actual + ", expected " + expected.countIdentities());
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
