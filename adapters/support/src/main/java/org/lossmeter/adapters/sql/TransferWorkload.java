package org.lossmeter.adapters.sql;

import java.sql.SQLException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Transfer;

/** A write also applies the {@link Transfer} of its identity to two accounts. */
final class TransferWorkload extends Workload {
  private final AccountTable accounts;
  private final int accountCount;

  TransferWorkload(AccountTable accounts, int accountCount) {
    this.accounts = accounts;
    this.accountCount = accountCount;
  }

  @Override
  public boolean hasDerivedState() {
    return true;
  }

  @Override
  public void storeDerivedState(SqlSession session, IdentitySet probes) throws SQLException {
    accounts.storeBalances(session, probes, accountCount);
  }

  @Override
  void createTables(SqlSession session, String tableOptions) throws SQLException {
    accounts.createAccounts(session, accountCount, tableOptions);
  }

  @Override
  List<String> formatUpdates(List<WriteQueue.Write> writes) {
    // Locking the accounts in ascending order prevents deadlocks.
    SortedMap<Integer, AccountBalance> changes = new TreeMap<>();
    for (WriteQueue.Write write : writes) {
      AccountBalance.applyTransfer(
          Transfer.of(write.parseClientId(), write.parseSequence(), accountCount), changes);
    }
    return changes.values().stream().map(accounts::formatUpdate).toList();
  }

  @Override
  String bindVariables(String sql, int clientId, long sequence) {
    Transfer transfer = Transfer.of(clientId, sequence, accountCount);
    return sql.replace("${account_table}", accounts.name())
        .replace("${from_account}", Integer.toString(transfer.fromAccount()))
        .replace("${to_account}", Integer.toString(transfer.toAccount()))
        .replace("${amount}", Long.toString(transfer.amount()));
  }
}
