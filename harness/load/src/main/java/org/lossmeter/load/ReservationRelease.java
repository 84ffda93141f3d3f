package org.lossmeter.load;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lossmeter.ledger.LedgerWriter;
import org.lossmeter.load.stream.MarkFile;
import org.lossmeter.load.stream.StreamNames;
import org.lossmeter.network.Dialer;
import org.lossmeter.settings.ProcessConfiguration;

/** Releases the sequence numbers that an exited worker reserved and never sent. */
public final class ReservationRelease implements LedgerWriter.Listener {
  /** Ends the writer's retries if the attempt is stopped first. */
  private static final long TIMEOUT_SECONDS = 120;

  private final CompletableFuture<Void> committed = new CompletableFuture<>();
  private final List<byte[]> entries;

  private ReservationRelease(List<byte[]> entries) {
    this.entries = entries;
  }

  /**
   * The caller must have seen {@code exitedWorker} exit, on a machine that has not restarted since.
   */
  public static CompletableFuture<Void> releaseUnsent(
      ProcessConfiguration exitedWorker, Dialer dialer, EventLoop loop) {
    ReservationRelease release;
    try {
      release = new ReservationRelease(MarkFile.encodeReleases(exitedWorker));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (release.entries.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    LedgerWriter writer =
        LedgerWriter.open(
            exitedWorker.plan(),
            dialer,
            loop,
            StreamNames.formatReleaseStream(exitedWorker),
            release);
    loop.execute(() -> release.entries.forEach(writer::append));
    return release
        .committed
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenCompleteAsync((unused, failure) -> writer.close(), loop);
  }

  @Override
  public void onCommit(long committedEntryCount) {
    if (committedEntryCount == entries.size()) {
      committed.complete(null);
    }
  }

  @Override
  public void onFenced() {
    committed.completeExceptionally(
        new IOException("the ledger was sealed before the release was committed"));
  }
}
