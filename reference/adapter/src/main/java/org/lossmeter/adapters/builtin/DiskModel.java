package org.lossmeter.adapters.builtin;

import org.lossmeter.database.format.CounterDictionary;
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
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int MAX_GROUPED_CLIENTS = 1 << 10;

  /** A client's first sequence number and their count, in a segment's dictionary. */
  private static final int DICTIONARY_ENTRY_BYTES = 6;

  /** The mean gamma code of a run's row count. */
  private static final double RUN_LENGTH_BITS = 3;

  /** A key in the checkpoint and in its replacement, with its list's length. */
  private static final int CHECKPOINT_KEY_BYTES = 24;

  /** A row's size in memory, without its payload. */
  private static final int UNENCODED_ROW_BYTES = 24;

  private DiskModel() {}

  static long estimateNodeBytes(TrialSettings settings) {
    LoadSettings load = settings.load();
    double writeCount = (double) load.computeWriteCount();
    double logRowBytes = estimateLogRowBytes(settings);
    // A truncated row doubles in size, because its tail holds it in hexadecimal.
    double tailBytes =
        settings.fault().count() > 1
            ? Math.min(WriteAheadLog.MAX_TAIL_BYTES, writeCount * computeUnencodedBytes(load))
            : 0;
    // A purge removes whole files before a segment boundary, and runs once per segment.
    double purgeLagBytes =
        MultipartFile.DEFAULT_PART_BYTES + 2 * logRowBytes * estimateSegmentRowCount(load);
    double logBytes =
        Math.min(
            writeCount * logRowBytes, purgeLagBytes + (double) LogRetention.computeBytes(settings));
    double checkpointBytes = CHECKPOINT_KEY_BYTES * Math.min(writeCount, load.keys());
    int copyCount =
        settings.fault().steps().stream().anyMatch(step -> step.action() == Action.SNAPSHOT)
            ? 2
            : 1;
    return (long)
        (copyCount
            * (writeCount * estimateStateRowBytes(load) + checkpointBytes + logBytes + tailBytes));
  }

  static double estimateLogRowBytes(TrialSettings settings) {
    LoadSettings load = settings.load();
    double commitCount =
        (double) load.computeDuration().toNanos()
            / Math.max(1, settings.database().groupCommitInterval().toNanos());
    double batchesPerWrite =
        Math.min(
            1,
            Math.max(
                commitCount / Math.max(1, load.computeWriteCount()),
                computeUnencodedBytes(load) / MAX_BATCH_BYTES));
    // A batch stores only the first sequence number of each client.
    double sequenceShare =
        load.clients() > MAX_GROUPED_CLIENTS
            ? 1
            : estimateDistinctShare(1 / batchesPerWrite, load.clients(), load.clientSkew());
    return estimateSuffixBytes(load)
        + computePackedBytes(load.clients())
        + estimateSequenceBytes(load) * sequenceShare
        + estimateKeyBytes(load)
        + FRAME_HEADER_BYTES * batchesPerWrite;
  }

  static double estimateStateRowBytes(LoadSettings load) {
    double rowCount = estimateSegmentRowCount(load);
    double identityBytes =
        load.clients() <= rowCount / CounterDictionary.MIN_STRINGS_PER_GROUP
            ? computePackedBytes(rowCount) + DICTIONARY_ENTRY_BYTES * load.clients() / rowCount
            : computePackedBytes(load.clients()) + estimateSequenceBytes(load);
    double runsPerRow = estimateDistinctShare(rowCount, load.keys(), load.keySkew());
    double keyGapBits = 1 + 2 * Math.log(load.keys() / (runsPerRow * rowCount)) / Math.log(2);
    return estimateSuffixBytes(load)
        + identityBytes
        + runsPerRow * (keyGapBits + RUN_LENGTH_BITS) / Byte.SIZE
        + FRAME_HEADER_BYTES * Math.min(1, computeUnencodedBytes(load) / StateStore.BLOCK_BYTES);
  }

  private static double estimateSegmentRowCount(LoadSettings load) {
    double writeCount = (double) Math.max(1, load.computeWriteCount());
    double keyCount = writeCount * estimateDistinctShare(writeCount, load.keys(), load.keySkew());
    return Math.min(
        (double) StateStore.computeMaxMemtableRows((long) keyCount),
        StateStore.DEFAULT_MEMTABLE_BYTES / computeUnencodedBytes(load));
  }

  private static double computeUnencodedBytes(LoadSettings load) {
    return UNENCODED_ROW_BYTES + load.computeMeanPayloadBytes();
  }

  /** Returns the size of a value's checksum, payload and length. */
  private static double estimateSuffixBytes(LoadSettings load) {
    return CHECKSUM_BYTES
        + load.computeMeanPayloadBytes()
        + (load.payloadBytes().size() > 1 ? computePackedBytes(load.computeMaxPayloadBytes()) : 0);
  }

  private static double estimateSequenceBytes(LoadSettings load) {
    return computePackedBytes(
        load.computeWriteCount() / sumZipfWeights(load.clients(), load.clientSkew()));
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
