package org.lossmeter.ledger.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.lossmeter.ledger.protocol.Fields;
import org.lossmeter.ledger.protocol.Proposal;
import org.lossmeter.ledger.protocol.StreamPrefix;
import org.lossmeter.storage.StorageFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's durable state: gap-free prefixes of all streams, interleaved in one file. Confined to
 * the protocol executor; only the constructor blocks.
 */
public final class LedgerLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerLog.class);
  private static final int MAX_BACKLOG_BYTES = 4 << 20;
  private static final int MAX_PENDING_READS = 16;

  private final Map<String, StreamIndex> streams = new TreeMap<>();
  private final LogExecutors executors;
  private final Consumer<String> durabilityListener;
  private final GroupCommitter committer;
  private final SegmentReader segmentReader;
  private int pendingReadCount;
  private boolean failureLogged;

  /**
   * Keeps the valid prefix of {@code file} if it belongs to {@code attemptId}, and drops the rest.
   *
   * @param durabilityListener receives the name of each stream whose durable prefix grew
   */
  public LedgerLog(
      StorageFile file,
      String attemptId,
      LogExecutors executors,
      Consumer<String> durabilityListener)
      throws IOException {
    this.executors = executors;
    this.durabilityListener = durabilityListener;
    LogScanner.Result scan =
        LogScanner.scanFile(file::read, file.getLength(), new LogScanner.Visitor() {});
    long validLength = attemptId.equals(scan.attemptId()) ? scan.validLength() : 0;
    if (validLength < file.getLength()) {
      LOGGER.warn("Truncating the ledger file from {} to {} bytes", file.getLength(), validLength);
      file.truncate(validLength);
    }
    committer = new GroupCommitter(file, validLength, executors);
    segmentReader = new SegmentReader(file::read);
    if (validLength == 0) {
      committer.appendRecord(LogFormat.IDENTITY, body -> Fields.writeString(body, attemptId));
    } else {
      // The previous process may have died between a write and its fsync.
      file.sync();
      scan.streams().forEach(stream -> streams.put(stream.getName(), stream));
    }
  }

  public long getAppendedCount(String name) {
    StreamIndex stream = streams.get(name);
    return stream == null ? 0 : stream.getAppendedCount();
  }

  public long getDurableCount(String name) {
    StreamIndex stream = streams.get(name);
    return stream == null ? 0 : stream.getDurableCount();
  }

  /** Returns the non-empty durable prefixes, sorted by name. */
  public List<StreamPrefix> listDurablePrefixes() {
    List<StreamPrefix> prefixes = new ArrayList<>(streams.size());
    for (StreamIndex stream : streams.values()) {
      if (stream.getDurableCount() > 0) {
        prefixes.add(stream.getDurablePrefix());
      }
    }
    return prefixes;
  }

  /** Returns false while the disk is so far behind that entries are dropped. */
  public boolean isWritable() {
    return committer.getBacklogBytes() < MAX_BACKLOG_BYTES;
  }

  /** Appends those of {@code entries} that are new, unless they would leave a gap. */
  public void appendEntries(String name, long firstIndex, List<byte[]> entries) {
    long knownCount = getAppendedCount(name) - firstIndex;
    if (knownCount < 0 || knownCount >= entries.size() || !isWritable()) {
      return;
    }
    StreamIndex stream = streams.computeIfAbsent(name, this::declareStream);
    for (byte[] entry : entries.subList((int) knownCount, entries.size())) {
      long previousLocation = stream.getAppendedEnd().lastLocation();
      long location =
          committer.appendRecord(
              LogFormat.ENTRY,
              body -> body.writeInt(stream.getId()).writeLong(previousLocation).writeBytes(entry));
      stream.addEntry(location, ByteBuffer.wrap(entry));
    }
    StreamIndex.Checkpoint end = stream.getAppendedEnd();
    committer.runWhenDurable(
        stream,
        () -> {
          stream.markDurable(end);
          durabilityListener.accept(name);
        });
  }

  public void appendProposal(Proposal proposal, Runnable onDurable) {
    committer.appendRecord(LogFormat.PROPOSAL, body -> Fields.writeProposal(body, proposal));
    committer.runWhenDurable(proposal, onDurable);
  }

  /** Records {@code text} for {@code ledger dump}, and logs it. */
  public void appendNote(String text) {
    LOGGER.info("{}", text);
    committer.appendRecord(LogFormat.NOTE, body -> Fields.writeString(body, text));
  }

  /** Starts to make everything appended so far durable. */
  public void flush() {
    committer.flush();
  }

  /** Repeats a write that failed, for example on a full disk. */
  public void retryFailedWrite() {
    IOException failure = committer.retryFailedBatch();
    if (failure != null && !failureLogged) {
      LOGGER.warn("Cannot write the ledger file; retrying: {}", failure.toString());
    }
    failureLogged = failure != null;
  }

  /**
   * Passes at most one segment of durable entries from {@code firstIndex} on to {@code consumer};
   * none if there are none or too many reads are pending. A read error ends the node, whose next
   * incarnation replaces the damaged part from its peers.
   */
  public void readEntries(String name, long firstIndex, Consumer<List<byte[]>> consumer) {
    StreamIndex stream = streams.get(name);
    if (stream == null
        || firstIndex >= stream.getDurableCount()
        || pendingReadCount >= MAX_PENDING_READS) {
      consumer.accept(List.of());
      return;
    }
    StreamIndex.Segment segment = stream.findSegment(firstIndex);
    pendingReadCount++;
    executors.reader().execute(() -> readSegment(segment, firstIndex, consumer));
  }

  /** Runs on the reader executor. */
  private void readSegment(
      StreamIndex.Segment segment, long firstIndex, Consumer<List<byte[]>> consumer) {
    try {
      List<byte[]> entries = segmentReader.readEntries(segment, firstIndex);
      Runnable completion =
          () -> {
            pendingReadCount--;
            consumer.accept(entries);
          };
      executors.protocol().execute(completion);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private StreamIndex declareStream(String name) {
    committer.appendRecord(LogFormat.STREAM, body -> Fields.writeString(body, name));
    return new StreamIndex(streams.size(), name);
  }
}
