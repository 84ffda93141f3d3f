package org.lossmeter.controller.shell;

import io.netty.channel.EventLoop;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.ledger.LedgerWriter;
import org.lossmeter.network.Dialer;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.RowScan;
import org.lossmeter.settings.AttemptPlan;

/**
 * The ledger stream in which one controller stores the rows of its reads under load, and the large
 * values of its log. Thread-safe.
 */
final class RowStream implements LedgerWriter.Listener {
  /** Precedes the controller's ID in the stream's name. */
  static final String NAME_PREFIX = "rows.";

  private static final int ENTRY_BYTES = 256 << 10;

  private final String name;
  private final EventLoop loop;
  private final Supplier<LedgerWriter> writerFactory;
  private final Deque<byte[]> unsentEntries = new ArrayDeque<>();
  private final Deque<PendingCommit> pendingCommits = new ArrayDeque<>();
  private @Nullable LedgerWriter writer;
  private long entryCount;

  private record PendingCommit(StoredRows rows, CompletableFuture<StoredRows> result) {}

  /** Connects to the ledger at the first append. */
  RowStream(AttemptPlan plan, Dialer dialer, EventLoop loop, long controllerId) {
    this.name = NAME_PREFIX + controllerId;
    this.loop = loop;
    this.writerFactory = () -> LedgerWriter.open(plan, dialer, loop, name, this);
  }

  /** Fetches the encoded rows that any controller stored. Blocks. */
  static byte[] fetchRows(LedgerSession ledger, StoredRows stored) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ledger
        .readCommitted(stored.stream(), stored.firstIndex(), stored.endIndex(), bytes::writeBytes)
        .join();
    return bytes.toByteArray();
  }

  static ReadRows decodeRows(StoredRows stored, byte[] encoded) throws IOException {
    try (InputStream input =
        new BufferedInputStream(new GZIPInputStream(new ByteArrayInputStream(encoded)))) {
      ReadRows rows =
          new ReadRows(
              RowScan.readFrom(input), RowScan.readFrom(input), RowScan.readFrom(input).valid());
      // The checksum is verified at the end of the input.
      if (input.read() >= 0) {
        throw new IOException("trailing bytes follow " + stored);
      }
      return rows;
    }
  }

  /**
   * Encodes {@code rows} on the calling thread, and completes once the ledger has committed them.
   */
  CompletableFuture<StoredRows> appendRows(ReadRows rows) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(buffer)) {
      rows.state().writeTo(output);
      rows.log().writeTo(output);
      RowScan.of(rows.missing()).writeTo(output);
    }
    return appendBytes(buffer.toByteArray());
  }

  CompletableFuture<StoredRows> appendBytes(byte[] bytes) {
    CompletableFuture<StoredRows> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          long firstIndex = entryCount;
          for (int offset = 0; offset < bytes.length; offset += ENTRY_BYTES) {
            unsentEntries.add(
                Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + ENTRY_BYTES)));
            entryCount++;
          }
          pendingCommits.add(
              new PendingCommit(new StoredRows(name, firstIndex, entryCount), result));
          sendEntries();
        });
    return result;
  }

  @Override
  public void onCommit(long committedEntryCount) {
    while (!pendingCommits.isEmpty()
        && pendingCommits.element().rows().endIndex() <= committedEntryCount) {
      PendingCommit commit = pendingCommits.remove();
      commit.result().complete(commit.rows());
    }
    sendEntries();
  }

  @Override
  public void onFenced() {
    pendingCommits.forEach(
        commit ->
            commit
                .result()
                .completeExceptionally(
                    new IOException("the ledger was sealed before the rows were committed")));
  }

  private void sendEntries() {
    if (writer == null) {
      writer = writerFactory.get();
    }
    while (!unsentEntries.isEmpty() && writer.isWritable()) {
      writer.append(unsentEntries.remove());
    }
  }
}
