package org.lossmeter.adapters.builtin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.simple.RandomSource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.database.log.LogBatchBuilder;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.runtime.BackgroundWorker;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.state.Checkpoint;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.storage.FileStorage;
import org.lossmeter.storage.MultipartFile;
import org.lossmeter.storage.Storage;

class DiskModelTest {
  private static final int SEGMENT_COUNT = 4;

  private final UniformRandomProvider random = RandomSource.XO_RO_SHI_RO_128_PP.create(1L);

  private record RowBytes(double log, double state) {}

  private static final class InlineWorker implements BackgroundWorker {
    @Override
    public boolean isBusy() {
      return false;
    }

    @Override
    public void submitTask(IoTask task, IoTask completion) {
      try {
        task.run();
        completion.run();
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }

    @Override
    public void awaitIdle() {}
  }

  @ParameterizedTest
  @CsvSource({
    "seed=1, 1.1, 1.02",
    "load.clients=4000 load.client_skew=0 load.key_skew=0, 1.15, 1.05",
    "load.clients=40 load.rate=2000 load.key_skew=1, 1.15, 1.05",
    "load.key_skew=2 load.client_skew=2 load.keys=1000000, 1.15, 1.05",
    "load.keys=1900000 load.key_skew=0.5, 1.15, 1.15",
    "load.payload_bytes=1000 load.client_skew=3, 1.1, 1.05",
    "load.clients=5000 load.payload_bytes=1000, 1.1, 1.05",
    "load.payload_bytes=0 load.keys=10, 1.15, 1.05"
  })
  void slightlyExceedsTheSizeOfTheLastSegment(
      String overrides, double maxLogRatio, double maxStateRatio, @TempDir Path directory)
      throws IOException {
    String fullTrial = "load.writes=200000000 load.clients=400 load.rate=60000 ";
    TrialSettings settings =
        SettingsLoader.load(null, List.of((fullTrial + overrides).split(" ")), 8);

    RowBytes measured =
        measureRowBytes(settings, FileStorage.open(directory, directory.resolve("runtime")));

    RowBytes estimated =
        new RowBytes(
            DiskModel.estimateLogRowBytes(settings),
            DiskModel.estimateStateRowBytes(settings.load()));
    System.out.printf("%s: %s, estimated %s%n", overrides, measured, estimated);
    assertThat(estimated.log()).isBetween(measured.log(), maxLogRatio * measured.log());
    assertThat(estimated.state()).isBetween(measured.state(), maxStateRatio * measured.state());
  }

  /**
   * Measures a segment with the sequence numbers of the load's end, which are the widest. It is not
   * the first, whose key IDs have no gaps.
   */
  private RowBytes measureRowBytes(TrialSettings settings, Storage storage) throws IOException {
    LoadSettings load = settings.load();
    double[] clientWeights = computeZipfWeights(load.clients(), load.clientSkew());
    double writesPerWeight = load.computeWriteCount() / Arrays.stream(clientWeights).sum();
    long[] sequences =
        Arrays.stream(clientWeights)
            .mapToLong(weight -> (long) (weight * writesPerWeight))
            .toArray();
    DiscreteSampler clients = AliasMethodDiscreteSampler.of(random, clientWeights);
    DiscreteSampler keys =
        AliasMethodDiscreteSampler.of(random, computeZipfWeights(load.keys(), load.keySkew()));
    int valueBytes = ProbeCodec.HEADER_BYTES + load.computeMaxPayloadBytes();
    long batchRowCount = load.rate() * settings.database().groupCommitInterval().toMillis() / 1000;
    ProbeCodec codec = new ProbeCodec("attempt");
    LogBatchBuilder batch = new LogBatchBuilder(LogPosition.computeEpoch(1, 0), 0);
    try (WriteAheadLog log = new WriteAheadLog(storage, MultipartFile.DEFAULT_PART_BYTES);
        StateStore state =
            new StateStore(
                storage,
                log,
                new InlineWorker(),
                StateStore.DEFAULT_MEMTABLE_BYTES,
                MultipartFile.DEFAULT_PART_BYTES,
                () -> {})) {
      while (state.listBoundariesFrom(LogPosition.START).size() <= SEGMENT_COUNT) {
        for (int index = 0; index < batchRowCount && batch.getByteCount() < 128 << 10; index++) {
          int client = clients.sample();
          byte[] key = ("a:" + (keys.sample() + 1)).getBytes(US_ASCII);
          byte[] row = Arrays.copyOf(key, key.length + valueBytes);
          random.nextBytes(row, key.length, valueBytes);
          codec.encodeHeader(
              client + 1, ++sequences[client], row, 0, key.length, row, key.length, valueBytes);
          batch.addRecord(row, 0, key.length, key.length, valueBytes);
        }
        log.appendBatches(batch.finishBatch());
        state.applyLog(log.getEnd().offset(), length -> {});
      }
      Checkpoint.Boundary start =
          state.listBoundariesFrom(LogPosition.START).get(SEGMENT_COUNT - 1);
      Checkpoint.Boundary end = state.listBoundariesFrom(LogPosition.START).get(SEGMENT_COUNT);
      double rowCount = (double) (end.position().recordCount() - start.position().recordCount());
      return new RowBytes(
          (double) (end.position().offset() - start.position().offset()) / rowCount,
          (double) (end.stateOffset() - start.stateOffset()) / rowCount);
    }
  }

  private static double[] computeZipfWeights(int rankCount, double skew) {
    return IntStream.rangeClosed(1, rankCount).mapToDouble(rank -> Math.pow(rank, -skew)).toArray();
  }
}
