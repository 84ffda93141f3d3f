package org.lossmeter.oracle.check;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.Stream;

/** Compares the lost writes with those that the database dropped on purpose. */
final class CalibrationCheck {
  private CalibrationCheck() {}

  static void checkPlantedWrites(
      TrialFiles files,
      WireHistory wire,
      RecordedOutcomes outcomes,
      IdentitySet lost,
      CheckReport report)
      throws IOException {
    IdentitySet planted = new IdentitySet();
    try (Stream<Path> logs = Files.walk(files.directory().resolve("logs"))) {
      for (Path file : logs.filter(path -> path.endsWith("planted.csv")).toList()) {
        TrialFiles.readRows(
            Files.newBufferedReader(file),
            row -> {
              ByteBuffer value = ByteBuffer.wrap(HexFormat.of().parseHex(row.get("value_hex")));
              planted.addRange(value.getInt(0), value.getLong(4), value.getLong(4));
            });
      }
    }
    report.recordSize("planted", planted);
    report.expectEmpty(Promise.CALIBRATION, lost.subtractSet(planted), "lost but not planted");
    report.expectEmpty(
        Promise.CALIBRATION,
        planted
            .intersectWith(wire.acknowledged)
            .subtractSet(outcomes.getOutcome("uncovered"))
            .subtractSet(lost),
        "planted and acknowledged but not lost");
  }
}
