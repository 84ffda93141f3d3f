package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.Transfer;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.TrialResult;

class TornTransferTest {
  private static final int ACCOUNT_COUNT = 10;
  private static final int WRITE_COUNT = 2_000;

  @TempDir Path directory;

  @Test
  void matchingBalancesAreNoAnomaly() throws IOException {
    assertThat(reconcileBalances(computeBalances(WRITE_COUNT)).anomalies()).isEmpty();
  }

  @Test
  void applicationsWriteIsNoTransfer() {
    RecordingBuilder builder =
        new RecordingBuilder()
            .addPresent(1, 1, WRITE_COUNT, Outcome.ACKNOWLEDGED)
            .addPresent(2, 1, 5, Outcome.ACKNOWLEDGED);
    builder.settings =
        Json.getMapper()
            .valueToTree(
                Map.of(
                    "load",
                    Map.of("accounts", ACCOUNT_COUNT, "clients", 1, "application_clients", 1)));
    Recording recording = builder.build();

    assertThat(
            recording
                .withBalances(List.copyOf(computeBalances(WRITE_COUNT).values()))
                .countTornAccounts())
        .isZero();
    assertThat(
            recording
                .withBalances(List.copyOf(computeBalances(WRITE_COUNT - 1).values()))
                .countTornAccounts())
        .isEqualTo(2);
  }

  @Test
  void debitWithoutItsCreditIsAnAnomaly() throws IOException {
    Map<Integer, AccountBalance> balances = computeBalances(WRITE_COUNT);
    int creditedAccount = Transfer.of(1, WRITE_COUNT, ACCOUNT_COUNT).toAccount();
    balances.put(creditedAccount, computeBalances(WRITE_COUNT - 1).get(creditedAccount));
    assertTorn(balances, 1);
  }

  @Test
  void probeWithoutItsTransferIsAnAnomaly() throws IOException {
    assertTorn(computeBalances(WRITE_COUNT - 1), 2);
  }

  @Test
  void transferWithoutItsProbeIsAnAnomaly() throws IOException {
    assertTorn(computeBalances(WRITE_COUNT + 1), 2);
  }

  @Test
  void recordingWithoutBalancesIsNotZeroLoss() throws IOException {
    assertTorn(Map.of(), ACCOUNT_COUNT);
  }

  private void assertTorn(Map<Integer, AccountBalance> balances, long expectedCount)
      throws IOException {
    TrialResult result = reconcileBalances(balances);
    assertThat(result.anomalies())
        .containsExactly(new Anomaly(Anomaly.Kind.TORN_TRANSFER, expectedCount, List.of(), null));
    assertThat(result.reasons()).contains(Reason.ANOMALY);
  }

  private static Map<Integer, AccountBalance> computeBalances(int lastSequence) {
    Map<Integer, AccountBalance> balances = new TreeMap<>();
    for (int sequence = 1; sequence <= lastSequence; sequence++) {
      AccountBalance.applyTransfer(Transfer.of(1, sequence, ACCOUNT_COUNT), balances);
    }
    return balances;
  }

  private TrialResult reconcileBalances(Map<Integer, AccountBalance> balances) throws IOException {
    RecordingBuilder builder =
        new RecordingBuilder().addPresent(1, 1, WRITE_COUNT, Outcome.ACKNOWLEDGED);
    builder.markers.add(new Marker(1, Marker.REFERENCE_STEP, WRITE_COUNT / 2, WRITE_COUNT / 2));
    builder.settings =
        Json.getMapper().valueToTree(Map.of("load", Map.of("accounts", ACCOUNT_COUNT)));
    Recording recording = builder.build().withBalances(List.copyOf(balances.values()));
    RecordingWriter.commit(directory, RecordingWriter.writeFiles(recording, directory));
    return Reconciler.reconcile(RecordingReader.read(directory));
  }
}
