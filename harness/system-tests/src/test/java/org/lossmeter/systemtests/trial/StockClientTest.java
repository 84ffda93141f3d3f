package org.lossmeter.systemtests.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.systemtests.LossmeterProcess;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

class StockClientTest {
  @TempDir Path directory;

  @Test
  void lostIdentitiesAreTheAcknowledgedOnesMissingFromAJedisDump() throws Exception {
    try (RunningTrial trial =
        new RunningTrial(directory, "fault.type=replica-lag", "replication.mode=async", "--hold")) {
      trial.process.waitUntil(() -> Files.exists(trial.outputDirectory.resolve("result.json")));
      Set<String> expected =
          readAcknowledged(trial.outputDirectory.resolve("recording/outcomes.csv"));
      expected.removeAll(dumpPrimary(trial));

      String lostCsv =
          new LossmeterProcess(directory, "writes", "out", "--class", "lost")
              .awaitExit(0)
              .readStdout();
      Set<String> lost =
          lostCsv
              .lines()
              .skip(1)
              .map(line -> line.split(",", 3))
              .map(fields -> fields[0] + "," + fields[1])
              .collect(Collectors.toSet());
      assertThat(lost).isNotEmpty().isEqualTo(expected);
      trial.process.interruptGroup();
      trial.process.awaitExit(3);
    }
  }

  private static Set<String> readAcknowledged(Path outcomesFile) throws IOException {
    Set<String> identities = new HashSet<>();
    for (String line : Files.readAllLines(outcomesFile)) {
      String[] fields = line.split(",", -1);
      if (fields[3].equals("acknowledged")) {
        LongStream.rangeClosed(Long.parseLong(fields[1]), Long.parseLong(fields[2]))
            .forEach(sequence -> identities.add(fields[0] + "," + sequence));
      }
    }
    return identities;
  }

  private static Set<String> dumpPrimary(RunningTrial trial) throws IOException {
    String primary = trial.readJson("result.json").at("/trial/failover/new_primary").asText();
    String address =
        trial
            .readJson("processes.json")
            .get("processes")
            .valueStream()
            .filter(process -> process.get("name").asText().equals(primary))
            .findFirst()
            .orElseThrow()
            .get("address")
            .asText();
    String token = Files.readString(trial.outputDirectory.resolve("database.token")).strip();
    Set<String> identities = new HashSet<>();
    try (Jedis jedis =
        new Jedis(
            HostAndPort.from(address),
            DefaultJedisClientConfig.builder().password(token).build())) {
      String cursor = ScanParams.SCAN_POINTER_START;
      do {
        ScanResult<String> page = jedis.scan(cursor);
        page.getResult().stream()
            .filter(key -> !key.startsWith("lossmeter:"))
            .flatMap(key -> jedis.lrange(key.getBytes(UTF_8), 0, -1).stream())
            .map(ByteBuffer::wrap)
            .forEach(value -> identities.add(value.getInt() + "," + value.getLong()));
        cursor = page.getCursor();
      } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
    }
    return identities;
  }
}
