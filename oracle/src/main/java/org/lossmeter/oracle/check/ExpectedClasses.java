package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The class of every write according to the oracle's dumps.
 *
 * @param logOnly the writes that some primary had only in its log, and none lacked altogether
 */
record ExpectedClasses(RecordedOutcomes outcomes, IdentitySet present, IdentitySet logOnly) {
  static final List<String> CLASS_NAMES = List.of("present", "lost", "indeterminate");

  /** Applies a read that lacked {@code missing}. A possible ack among them stays absent. */
  ExpectedClasses withRead(RecordedRead read, IdentitySet missing) {
    IdentitySet absent =
        missing.intersectWith(read.covered()).intersectWith(outcomes.findPossibleAcks());
    return new ExpectedClasses(
        outcomes,
        present.subtractSet(absent),
        logOnly
            .unionWith(absent.intersectWith(present))
            .subtractSet(absent.subtractSet(read.logOnly())));
  }

  IdentitySet findClass(String name) {
    return switch (name) {
      case "present" -> present;
      case "lost" -> outcomes.getOutcome("acknowledged").subtractSet(present).subtractSet(logOnly);
      default -> outcomes.issued.subtractSet(present).subtractSet(findClass("lost"));
    };
  }

  /**
   * Compares the counts, bounds and verdict of {@code result}, which covers {@code writes}.
   *
   * @param primaryLoss the acks that its primaries lacked, whether or not lossmeter read them
   */
  void checkCounts(
      JsonNode result,
      IdentitySet writes,
      IdentitySet primaryLoss,
      WireHistory wire,
      CheckReport report) {
    listCells()
        .forEach(
            (pointer, cell) -> {
              // A count that the result omits is taken as 0.
              long actual = result.at(pointer).asLong();
              long expected = cell.intersectWith(writes).countIdentities();
              report.expectTrue(
                  Promise.CLASSIFICATION,
                  actual == expected,
                  "wrong count: " + pointer + " is " + actual + ", expected " + expected);
            });
    BoundsCheck.checkBounds(
        result,
        wire.acknowledged
            .intersectWith(writes)
            .subtractSet(present)
            .unionWith(primaryLoss)
            .countIdentities(),
        outcomes.findPossibleAcks().subtractSet(present).intersectWith(writes).countIdentities(),
        outcomes.findPossibleAcks().countIdentities(),
        report);
  }

  private Map<String, IdentitySet> listCells() {
    Map<String, IdentitySet> cells = new TreeMap<>();
    cells.put("/counts/issued", outcomes.issued);
    CLASS_NAMES.forEach(name -> cells.put("/counts/" + name, findClass(name)));
    for (String outcome : List.of("acknowledged", "unanswered", "rejected", "uncovered")) {
      IdentitySet writes = outcomes.getOutcome(outcome);
      cells.put("/counts/" + outcome + "_present", writes.intersectWith(present));
      cells.put("/counts/" + outcome + "_log_only", writes.intersectWith(logOnly));
      if (!outcome.equals("acknowledged")) {
        cells.put("/counts/" + outcome + "_absent", writes.subtractSet(present));
      }
    }
    cells.put("/loss_bounds/lower", findClass("lost"));
    return cells;
  }
}
