package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.lossmeter.common.UsageException;

/**
 * An unlisted file of ALTER SYSTEM that a trial skips for another. It may belong to an unrelated
 * server of another version, so this machine's server does not parse it.
 */
final class SkippedAlteredFile {
  private static final Pattern ASSIGNMENT =
      Pattern.compile("(?m)^[ \\t]*(\\w+)[ \\t=]+([^#\\r\\n]*)");

  private SkippedAlteredFile() {}

  /** Throws if {@code file} sets a durability parameter differently from {@code selectedFiles}. */
  static void refuseDurabilityChange(
      String file, List<String> selectedFiles, String dataDirectory) {
    Map<String, String> selected = new HashMap<>();
    selectedFiles.forEach(selectedFile -> selected.putAll(readValues(selectedFile)));
    readValues(file)
        .forEach(
            (name, value) -> {
              if (SharedAlteredFile.DURABILITY_PARAMETERS.contains(name)
                  && !value.equals(selected.get(name))) {
                throw new UsageException(
                    "%s and the file beside postgresql.conf differ in %s; list the one that your server reads as a server file, and delete an outdated copy"
                        .formatted(
                            Path.of(dataDirectory).resolve(Path.of(file).getFileName()), name));
              }
            });
  }

  private static Map<String, String> readValues(String file) {
    Map<String, String> values = new HashMap<>();
    try {
      ASSIGNMENT
          .matcher(
              Files.readString(Path.of(file), StandardCharsets.ISO_8859_1).toLowerCase(Locale.ROOT))
          .results()
          .forEach(line -> values.put(line.group(1), line.group(2).replace("'", "").strip()));
    } catch (IOException e) {
      throw new UsageException("cannot read " + file + ": " + e.getMessage());
    }
    return values;
  }
}
