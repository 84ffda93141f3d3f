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
}
