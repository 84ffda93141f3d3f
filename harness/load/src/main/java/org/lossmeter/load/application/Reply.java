package org.lossmeter.load.application;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Outcome;

/**
 * One answer of the application.
 *
 * @param address the server that replied, or null if the line names none
 */
record Reply(Outcome outcome, int clientId, long sequence, @Nullable String address) {
  static final String SYNTAX = "acknowledged|rejected|unanswered CLIENT_ID SEQUENCE [HOST:PORT]";
  private static final Pattern LINE =
      Pattern.compile(
          "(acknowledged|rejected|unanswered)\\s+([0-9]{1,9})\\s+([0-9]{1,18})(?:\\s+(\\S+:[0-9]{1,5}))?");

  /** Returns empty if {@code line} is malformed. */
  static Optional<Reply> parseLine(String line) {
    Matcher fields = LINE.matcher(line.strip());
    return fields.matches()
        ? Optional.of(
            new Reply(
                Outcome.valueOf(fields.group(1).toUpperCase(Locale.ROOT)),
                Integer.parseInt(fields.group(2)),
                Long.parseLong(fields.group(3)),
                fields.group(4)))
        : Optional.empty();
  }
}
