package org.lossmeter.adapters.builtin;

import org.lossmeter.database.format.SliceCodec;
import org.lossmeter.database.log.LogRetention;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.storage.MultipartFile;

/** Estimates the size of a node's log and state, as {@link SliceCodec} encodes them. */
final class DiskModel {
  private static final int CHECKSUM_BYTES = 4;
  private static final int FRAME_HEADER_BYTES = 64;
  private static final int RUN_HEADER_BYTES = 7;
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int MAX_GROUPED_CLIENTS = 1 << 10;

  /** A row's size in memory, without its payload. */
  private static final int UNENCODED_ROW_BYTES = 24;

  private DiskModel() {}

  static long estimateNodeBytes(TrialSettings settings) {
    LoadSettings load = settings.load();
    double writeCount = (double) load.computeWriteCount();
    double payloadBytes = load.computeMeanPayloadBytes();
    double rowBytes = UNENCODED_ROW_BYTES + payloadBytes;
    double commitCount =
        (double) load.computeDuration().toNanos()
            / Math.max(1, settings.database().groupCommitInterval().toNanos());
    double batchesPerWrite =
        Math.min(1, Math.max(commitCount / Math.max(1, writeCount), rowBytes / MAX_BATCH_BYTES));
    double valueBytes =
        CHECKSUM_BYTES
            + payloadBytes
            + computePackedBytes(load.clients())
            + (load.payloadBytes().size() > 1
                ? computePackedBytes(load.computeMaxPayloadBytes())
                : 0);
    double sequenceBytes =
        computePackedBytes(writeCount / sumZipfWeights(load.clients(), load.clientSkew()));
    // A batch stores only the first sequence number of each client.
    double logSequenceShare =
        load.clients() > MAX_GROUPED_CLIENTS
            ? 1
            : estimateDistinctShare(1 / batchesPerWrite, load.clients(), load.clientSkew());
    double logBytes =
        valueBytes
            + estimateKeyBytes(load)
            + sequenceBytes * logSequenceShare
            + FRAME_HEADER_BYTES * batchesPerWrite;
    double stateBytes =
        valueBytes
            + sequenceBytes
            + RUN_HEADER_BYTES
                * estimateDistinctShare(
                    StateStore.DEFAULT_MEMTABLE_BYTES / rowBytes, load.keys(), load.keySkew())
            + FRAME_HEADER_BYTES * Math.min(1, rowBytes / BLOCK_BYTES);
    int copyCount =
        settings.fault().steps().stream().anyMatch(step -> step.action() == Action.SNAPSHOT)
            ? 2
            : 1;
    // A truncated row doubles in size, because its tail holds it in hexadecimal.
    double tailBytes =
        settings.fault().count() > 1
            ? Math.min(WriteAheadLog.MAX_TAIL_BYTES, writeCount * rowBytes)
            : 0;
    // A purge removes whole files before a segment boundary, and runs once per segment.
    double purgeLagBytes =
        MultipartFile.DEFAULT_PART_BYTES
            + 2 * logBytes * StateStore.DEFAULT_MEMTABLE_BYTES / rowBytes;
    double retainedLogBytes =
        Math.min(
            writeCount * logBytes, purgeLagBytes + (double) LogRetention.computeBytes(settings));
    return (long) (copyCount * (writeCount * stateBytes + retainedLogBytes + tailBytes));
  }

  /** Returns the expected number of distinct ranks per draw, in {@code drawCount} Zipf draws. */
  private static double estimateDistinctShare(double drawCount, long rankCount, double skew) {
    double drawsPerWeight = drawCount / sumZipfWeights(rankCount, skew);
    double distinctCount = 0;
    long rank = 1;
    while (rank <= rankCount) {
      long similarRankCount = Math.min(1 + rank / 16, rankCount - rank + 1);
      distinctCount -=
          (double) similarRankCount * Math.expm1(-drawsPerWeight * Math.pow((double) rank, -skew));
      rank += similarRankCount;
    }
    return distinctCount / drawCount;
  }

  /** A key takes half a byte for its length and for each digit of its rank. */
  private static double estimateKeyBytes(LoadSettings load) {
    double totalWeight = sumZipfWeights(load.keys(), load.keySkew());
    double meanDigitCount = 1;
    for (long rank = 10; rank <= load.keys(); rank *= 10) {
      meanDigitCount += 1 - sumZipfWeights(rank - 1, load.keySkew()) / totalWeight;
    }
    return (1 + meanDigitCount) / 2;
  }

  private static double computePackedBytes(double maxValue) {
    return (Long.SIZE - Long.numberOfLeadingZeros((long) maxValue)) / (double) Byte.SIZE;
  }

  /** Approximates the weights after the first by an integral. */
  private static double sumZipfWeights(long rankCount, double skew) {
    double exponent = Math.abs(1 - skew) < 1e-6 ? 1e-6 : 1 - skew;
    return 1 + (Math.pow(rankCount + 0.5, exponent) - Math.pow(1.5, exponent)) / exponent;
  }
}
