package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the durations of a settings file. */
final class Durations {
  private static final Pattern DURATION = Pattern.compile("([0-9.]+)(us|ms|s|m|h)");

  private Durations() {}

  static long parseMillis(JsonNode value) {
    Matcher duration = DURATION.matcher(value.asText());
    if (!duration.matches()) {
      throw new IllegalArgumentException("Not a duration: " + value);
    }
    double unitMillis =
        switch (duration.group(2)) {
          case "us" -> 0.001;
          case "ms" -> 1;
          case "s" -> 1000;
          case "m" -> 60_000;
          default -> 3_600_000;
        };
    return Math.round(Double.parseDouble(duration.group(1)) * unitMillis);
  }
}
