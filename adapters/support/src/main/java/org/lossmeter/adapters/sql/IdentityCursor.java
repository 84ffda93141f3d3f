package org.lossmeter.adapters.sql;

import java.util.stream.Collectors;
import org.lossmeter.recording.IdentitySet;

/**
 * The rows that a node stored when an {@link IdentityIndex} took a cursor.
 *
 * @param hashSum the sum of their hashes
 */
public record IdentityCursor(IdentitySet rows, long hashSum) {
  public static IdentityCursor parseText(String text) {
    IdentitySet rows = new IdentitySet();
    text.lines()
        .skip(1)
        .map(line -> line.split(" ", -1))
        .forEach(
            fields ->
                rows.add(
                    Integer.parseInt(fields[0]),
                    Long.parseLong(fields[1]),
                    Long.parseLong(fields[2])));
    return new IdentityCursor(rows, text.lines().findFirst().map(Long::parseLong).orElse(0L));
  }

  String formatText() {
    return rows.streamRanges()
        .map(range -> range.clientId() + " " + range.firstSequence() + " " + range.lastSequence())
        .collect(Collectors.joining("\n", hashSum + "\n", ""));
  }

  /** Returns each client's highest row, at which a read of the new rows starts. */
  IdentitySet selectHighest() {
    IdentitySet highest = new IdentitySet();
    for (int clientId : rows.getClientIds()) {
      long sequence = rows.getRanges(clientId).getMaximum();
      highest.add(clientId, sequence, sequence);
    }
    return highest;
  }

  /** Returns the rows that such a read skips. */
  IdentitySet selectOlder() {
    return rows.subtract(selectHighest());
  }

  /** Returns the identities below each client's highest that are not among the rows. */
  public IdentitySet findGaps() {
    return spanToHighest().subtract(rows);
  }

  /** Returns all identities of each client, up to its highest. */
  IdentitySet spanToHighest() {
    IdentitySet span = new IdentitySet();
    selectHighest().streamRanges().forEach(row -> span.add(row.clientId(), 0, row.lastSequence()));
    return span;
  }
}
