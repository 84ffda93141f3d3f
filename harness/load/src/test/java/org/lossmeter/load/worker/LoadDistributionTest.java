package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.load.worker.SimulatedDatabase.Write;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.SettingsLoader;

class LoadDistributionTest {
  private static final int WRITE_COUNT = 20_000;

  @TempDir Path directory;

  private SimulatedWorker runLoad(String... overrides) throws IOException {
    SimulatedWorker simulated =
        new SimulatedWorker(SimulatedWorker.createConfiguration(directory, 1, overrides));
    simulated.startLoad();
    simulated.runTicks(WRITE_COUNT);
    return simulated;
  }

  private static double computeShare(SimulatedWorker simulated, Predicate<Write> filter) {
    return simulated.database.writes.stream().filter(filter).count() / (double) WRITE_COUNT;
  }

  private static String decodeKey(Write write) {
    return new String(write.key, StandardCharsets.US_ASCII);
  }

  private List<String> listWrites(String seed) throws IOException {
    return runLoad(seed).database.writes.stream()
        .map(write -> write.clientId + decodeKey(write))
        .toList();
  }

  /** With exponent 1, the first of 10 ranks has the share 1 / H(10). */
  @ParameterizedTest
  @CsvSource({"0, 0.1", "1, 0.3414"})
  void drawsKeysAndClientsFromZipfDistribution(int exponent, double expectedShare)
      throws IOException {
    SimulatedWorker simulated =
        runLoad("load.keys=10", "load.key_skew=" + exponent, "load.client_skew=" + exponent);
    assertThat(computeShare(simulated, write -> write.clientId == 1))
        .isCloseTo(expectedShare, within(0.015));
    assertThat(computeShare(simulated, write -> decodeKey(write).equals("a:1")))
        .isCloseTo(expectedShare, within(0.015));
    assertThat(simulated.database.writes.stream().map(LoadDistributionTest::decodeKey).distinct())
        .hasSize(10);
  }

  @Test
  void sendsValidProbesInWeightedSizesOverSharedConnections() throws IOException {
    SimulatedWorker simulated =
        runLoad(
            "load.clients_per_connection=4",
            "load.keys=1",
            "load.payload_bytes=[{bytes: 0, weight: 3}, {bytes: 50, weight: 0}, {bytes: 101, weight: 1}]");
    ProbeCodec codec = new ProbeCodec(simulated.configuration.plan().attemptId());
    assertThat(simulated.database.connections).hasSize(3);
    assertThat(computeShare(simulated, write -> write.value.length == 16))
        .isCloseTo(0.75, within(0.015));
    assertThat(simulated.database.writes)
        .allMatch(write -> write.value.length == 16 || write.value.length == 117)
        .allMatch(
            write ->
                codec.isValid(write.key, 0, write.key.length, write.value, 0, write.value.length));
  }

  @Test
  void seedDeterminesWrites() throws IOException {
    assertThat(listWrites("seed=7"))
        .isEqualTo(listWrites("seed=7"))
        .isNotEqualTo(listWrites("seed=8"));
  }

  @ParameterizedTest
  @CsvSource({"400, 2", "400, 8", "400, 400", "4000, 8", "4000, 20", "7, 3"})
  void assignsEachClientOnceAndBalancesWorkers(int clientCount, int workerCount) {
    LoadSettings load =
        SettingsLoader.load(
                null, List.of("load.clients=" + clientCount, "load.workers=" + workerCount), 8)
            .load();
    List<ClientAssignment> assignments =
        IntStream.rangeClosed(1, workerCount)
            .mapToObj(number -> new ClientAssignment(load, number))
            .toList();
    assertThat(
            assignments.stream()
                .flatMapToInt(assignment -> Arrays.stream(assignment.computeClientIds(1)))
                .sorted()
                .toArray())
        .isEqualTo(IntStream.rangeClosed(1, clientCount).toArray());
    double optimalShare = Math.max(1.0 / workerCount, assignments.get(0).getShares()[0]);
    for (ClientAssignment assignment : assignments) {
      assertThat(Arrays.stream(assignment.getShares()).sum())
          .isPositive()
          .isLessThan(1.15 * optimalShare);
    }
  }
}
