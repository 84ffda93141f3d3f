package org.lossmeter.recording.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ProbeCodec;

/** Reads the lists in which a calibration trial's nodes log the writes that they drop. */
public final class PlantedLog {
  private static final String PLANTED_FILE_NAME = "planted.csv";
  private static final CSVFormat FORMAT =
      CSVFormat.DEFAULT.builder().setHeader().setLenientEof(true).get();
  private static final String VALUE_COLUMN = "value_hex";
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
    try (CSVParser rows = CSVParser.parse(file, UTF_8, FORMAT)) {
      for (CSVRecord row : rows) {
        // A kill can tear the last line. Lines are written before the ack, so that write has none.
        Matcher header = PROBE_HEADER.matcher(row.isSet(VALUE_COLUMN) ? row.get(VALUE_COLUMN) : "");
        if (header.lookingAt()) {
          byte[] value = HexFormat.of().parseHex(header.group());
          long sequence = ProbeCodec.readSequence(value, 0);
          planted.add(ProbeCodec.readClientId(value, 0), sequence, sequence);
        }
      }
    }
  }
}
