package org.lossmeter.oracle.check;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The content of a recording's outcomes.csv and origins.csv. */
final class RecordedOutcomes {
  final IdentitySet issued = new IdentitySet();
  final IdentitySet listedTwice = new IdentitySet();
  final Map<String, IdentitySet> acknowledgedByNode = new TreeMap<>();
  final IdentitySet withTwoOrigins = new IdentitySet();

  /** The acks that origins.csv lists for each node; null before format 8. */
  final @Nullable Map<String, IdentitySet> originsByNode;

  private final Map<String, IdentitySet> writesByOutcome = new HashMap<>();

  RecordedOutcomes(TrialFiles files) throws IOException {
    files.readRecordingRows("outcomes.csv", this::addOutcome);
    boolean hasOrigins = files.readJson("recording/trial.json").path("format_version").asInt() >= 8;
    originsByNode = hasOrigins ? readOrigins(files) : null;
  }

  IdentitySet getOutcome(String outcome) {
    return writesByOutcome.computeIfAbsent(outcome, unused -> new IdentitySet());
  }

  /** Returns the writes that count towards the upper bound if they are absent. */
  IdentitySet findPossibleAcks() {
    return getOutcome("acknowledged").unionWith(getOutcome("uncovered"));
  }

  private Map<String, IdentitySet> readOrigins(TrialFiles files) throws IOException {
    Map<String, IdentitySet> acksByNode = new TreeMap<>();
    if (files.hasFile("recording/origins.csv")) {
      files.readRecordingRows(
          "origins.csv",
          row -> {
            if (!TrialFiles.addRow(
                acksByNode.computeIfAbsent(row.get("node"), unused -> new IdentitySet()), row)) {
              TrialFiles.addRow(withTwoOrigins, row);
            }
          });
    }
    return acksByNode;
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
