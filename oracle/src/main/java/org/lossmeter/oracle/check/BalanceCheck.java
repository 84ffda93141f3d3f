package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Compares the reported torn transfers with the primary's own accounts, by the rule in
 * docs/workloads.md.
 */
final class BalanceCheck {
  private static final long MODULUS = 2_147_483_647;

  private BalanceCheck() {}

  static void checkBalances(
      TrialFiles files,
      JsonNode result,
      Set<String> primaries,
      IdentitySet stored,
      CheckReport report)
      throws IOException {
    int accountCount = result.requiredAt("/trial/settings/load/accounts").asInt();
    long[] balances = new long[accountCount];
    long[] transferCounts = new long[accountCount];
    for (DatabaseNode node :
        DatabaseNode.listNodes(
            files, result.requiredAt("/trial/settings/database/type").asText())) {
      if (primaries.contains(node.name())) {
        ((SqlDump) node.client()).readAccounts(node.address(), balances, transferCounts);
      }
    }
    // Undoing every stored transfer must leave only zeros.
    for (int clientId : stored.listClients()) {
      for (int sequence : stored.getSequences(clientId).stream().toArray()) {
        long hash = (clientId * 1_000_003L + sequence) % MODULUS * 950_706_376 % MODULUS;
        int from = (int) (hash % accountCount);
        int to = (int) ((from + 1 + hash / accountCount % (accountCount - 1)) % accountCount);
        balances[from] += 1 + hash % 997;
        balances[to] -= 1 + hash % 997;
        transferCounts[from]--;
        transferCounts[to]--;
      }
    }
    long tornCount =
        IntStream.range(0, accountCount)
            .filter(account -> balances[account] != 0 || transferCounts[account] != 0)
            .count();
    long reportedCount = TrialChecker.countAnomalies(result, "torn_transfer");
    report.figures().put("torn_accounts", tornCount);
    report.expectTrue(
        Promise.CLASSIFICATION,
        tornCount == reportedCount && !(tornCount > 0 && report.verdict().equals("zero_loss")),
        tornCount
            + " accounts are torn, but the result lists "
            + reportedCount
            + " with verdict "
            + report.verdict());
  }
}
