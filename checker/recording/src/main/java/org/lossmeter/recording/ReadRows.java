package org.lossmeter.recording;

/**
 * The rows that one read returned. A read under load omits the <em>older</em> rows: those of
 * earlier rounds that the previous round had verified.
 *
 * @param log empty if the database has no readable log
 * @param missing the older rows that the state lacked
 */
public record ReadRows(RowScan state, RowScan log, IdentitySet missing) {
  public ReadRows(RowScan state, RowScan log) {
    this(state, log, new IdentitySet());
  }

  public IdentitySet findDuplicates() {
    return state.duplicates().union(log.duplicates());
  }

  /** Returns this read without the valid rows outside {@code selection}. */
  public ReadRows selectRows(IdentitySet selection) {
    return new ReadRows(
        state.withValid(state.valid().intersect(selection)),
        log.withValid(log.valid().intersect(selection)),
        missing);
  }

  public static ReadRows empty() {
    return new ReadRows(RowScan.empty(), RowScan.empty());
  }
}
