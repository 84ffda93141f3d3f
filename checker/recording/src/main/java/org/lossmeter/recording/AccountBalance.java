package org.lossmeter.recording;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** An account of the transfer workload. Both figures are 0 before its first debit or credit. */
public record AccountBalance(int account, long balance, long transferCount) {
  /** Adds the debit and the credit of {@code transfer} to {@code balances}, by account. */
  public static void applyTransfer(Transfer transfer, Map<Integer, AccountBalance> balances) {
    addAmount(balances, transfer.fromAccount(), -transfer.amount());
    addAmount(balances, transfer.toAccount(), transfer.amount());
  }

  /**
   * Returns the number of accounts that differ from the sum of the transfers in {@code probes}. An
   * account that {@code stored} lacks counts as unused.
   */
  public static long countMismatches(
      List<AccountBalance> stored, IdentitySet probes, int accountCount) {
    Map<Integer, AccountBalance> expected = sumTransfers(probes, accountCount);
    long mismatchCount = 0;
    for (AccountBalance row : stored) {
      AccountBalance unused = new AccountBalance(row.account(), 0, 0);
      if (!row.equals(Objects.requireNonNullElse(expected.remove(row.account()), unused))) {
        mismatchCount++;
      }
    }
    return mismatchCount + expected.size();
  }

  /** Returns the balances of the accounts that the transfers in {@code probes} use. */
  public static Map<Integer, AccountBalance> sumTransfers(IdentitySet probes, int accountCount) {
    Map<Integer, AccountBalance> balances = new HashMap<>();
    probes
        .streamRanges()
        .forEach(
            range -> {
              for (long sequence = range.firstSequence();
                  sequence <= range.lastSequence();
                  sequence++) {
                applyTransfer(Transfer.of(range.clientId(), sequence, accountCount), balances);
              }
            });
    return balances;
  }

  private static void addAmount(Map<Integer, AccountBalance> balances, int account, long amount) {
    balances.merge(
        account,
        new AccountBalance(account, amount, 1),
        (previous, first) ->
            new AccountBalance(account, previous.balance() + amount, previous.transferCount() + 1));
  }
}
