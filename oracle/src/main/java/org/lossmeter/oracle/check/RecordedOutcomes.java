package org.lossmeter.oracle.check;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.csv.CSVRecord;

/** The content of a recording's outcomes.csv. */
final class RecordedOutcomes {
  final IdentitySet issued = new IdentitySet();
  final IdentitySet listedTwice = new IdentitySet();
  final Map<String, IdentitySet> acknowledgedByNode = new TreeMap<>();
  private final Map<String, IdentitySet> writesByOutcome = new HashMap<>();

  RecordedOutcomes(TrialFiles files) throws IOException {
    files.readRecordingRows("outcomes.csv", this::addOutcome);
  }

  IdentitySet getOutcome(String outcome) {
    return writesByOutcome.computeIfAbsent(outcome, unused -> new IdentitySet());
  }

  /** Returns the writes that count towards the upper bound if they are absent. */
  IdentitySet findPossibleAcks() {
    return getOutcome("acknowledged").unionWith(getOutcome("uncovered"));
  }

  private void addOutcome(CSVRecord row) {
    if (!TrialFiles.addRow(issued, row)) {
      TrialFiles.addRow(listedTwice, row);
    }
    TrialFiles.addRow(getOutcome(row.get("outcome")), row);
    if (row.get("outcome").equals("acknowledged")) {
      TrialFiles.addRow(
          acknowledgedByNode.computeIfAbsent(row.get("node"), unused -> new IdentitySet()), row);
    }
  }
}
