package org.lossmeter.adapters.sql;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.WorkloadType;

/**
 * What a write does in a SQL database besides inserting its probe row, by {@code load.workload}.
 * Any such derived state is a function of the stored probes, so the checker can recompute it.
 */
public abstract sealed class Workload permits AppendWorkload, TransferWorkload {
  public static Workload of(String attemptId, LoadSettings load) {
    return switch (Objects.requireNonNullElse(load.workload(), WorkloadType.APPEND)) {
      case APPEND -> new AppendWorkload();
      case TRANSFER -> new TransferWorkload(AccountTable.forAttempt(attemptId), load.accounts());
    };
  }

  public abstract boolean hasDerivedState();

  /** Replaces the derived state with the one that follows from {@code probes}. */
  public abstract void storeDerivedState(SqlSession session, IdentitySet probes)
      throws SQLException;

  /** Creates the initial derived state, unless it exists. */
  abstract void createTables(SqlSession session, String tableOptions) throws SQLException;

  /** Returns the statements that commit with {@code writes}. Each must change exactly one row. */
  abstract List<String> formatUpdates(List<WriteQueue.Write> writes);

  /** Replaces this workload's variables in one of the user's statements. */
  abstract String bindVariables(String sql, int clientId, long sequence);
}
