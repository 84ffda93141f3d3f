package org.lossmeter.recording.file;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.Csv;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ProbeCodec;

/** Reads the lists in which a calibration trial's nodes log the writes that they drop. */
public final class PlantedLog {
  private static final String PLANTED_FILE_NAME = "planted.csv";
  private static final int VALUE_COLUMN = 1;
  private static final Pattern PROBE_HEADER =
      Pattern.compile("\\p{XDigit}{" + 2 * ProbeCodec.HEADER_BYTES + "}");

  private PlantedLog() {}

  /** Returns the identities in every {@code planted.csv} under {@code logDirectory}. */
  public static IdentitySet readPlanted(Path logDirectory) throws IOException {
    IdentitySet planted = new IdentitySet();
    if (Files.isDirectory(logDirectory)) {
      try (Stream<Path> paths = Files.walk(logDirectory)) {
        for (Path file :
            paths.filter(path -> path.toString().endsWith(PLANTED_FILE_NAME)).toList()) {
          readFile(file, planted);
        }
      }
    }
    return planted;
  }

  private static void readFile(Path file, IdentitySet planted) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      for (CsvRecord row : Csv.openReader(input)) {
        // A kill can tear the last line. Lines are written before the ack, so that write has none.
        Matcher header =
            PROBE_HEADER.matcher(
                row.getFieldCount() > VALUE_COLUMN ? row.getField(VALUE_COLUMN) : "");
        if (header.lookingAt()) {
          byte[] value = HexFormat.of().parseHex(header.group());
          long sequence = ProbeCodec.readSequence(value, 0);
          planted.add(ProbeCodec.readClientId(value, 0), sequence, sequence);
        }
      }
    }
  }
}
