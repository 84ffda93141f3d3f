package org.lossmeter.adapters.mysql;

/** The adapter for {@code database.type: mysql}. */
public final class MysqlAdapter extends MysqlFamilyAdapter {
  public MysqlAdapter() {
    super(new MysqlFlavor());
  }

  @Override
  public boolean mayAcknowledgeCancelledCommit() {
    return false;
  }

  /** MySQL 9 has neither the semi-sync variables nor an upgrade path of the releases before 8.4. */
  @Override
  public boolean canSucceed(String oldSeries, String newSeries) {
    return !oldSeries.matches("8\\.[0-3]") || newSeries.startsWith("8.");
  }
}
