package org.lossmeter.recording;

/** The rows that one read returned. {@code log} is empty if the database has no readable log. */
public record ReadRows(RowScan state, RowScan log) {
  public IdentitySet findDuplicates() {
    return state.duplicates().union(log.duplicates());
  }

  public static ReadRows empty() {
    return new ReadRows(RowScan.empty(), RowScan.empty());
  }
}
