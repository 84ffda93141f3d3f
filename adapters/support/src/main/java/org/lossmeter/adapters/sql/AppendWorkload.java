package org.lossmeter.adapters.sql;

import java.util.List;
import org.lossmeter.recording.IdentitySet;

/** A write is its probe row alone. */
final class AppendWorkload extends Workload {
  @Override
  public boolean hasDerivedState() {
    return false;
  }

  @Override
  public void storeDerivedState(SqlSession session, IdentitySet probes) {}

  @Override
  void createTables(SqlSession session, String tableOptions) {}

  @Override
  List<String> formatUpdates(List<WriteQueue.Write> writes) {
    return List.of();
  }

  @Override
  String bindVariables(String sql, int clientId, long sequence) {
    return sql;
  }
}
