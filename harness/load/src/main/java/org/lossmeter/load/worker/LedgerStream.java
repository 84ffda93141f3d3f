package org.lossmeter.load.worker;

import io.netty.channel.EventLoop;
import org.lossmeter.ledger.LedgerWriter;
import org.lossmeter.load.stream.StreamNames;
import org.lossmeter.process.ProcessContext;

/** The operations of a {@link LedgerWriter} that a worker uses, with the same contract. */
interface LedgerStream {
  void appendEntry(byte[] entry);

  boolean isWritable();

  long getBacklogBytes();

  /** Opens the stream of the worker process that {@code context} describes. */
  static LedgerStream open(ProcessContext context, EventLoop loop, LedgerWriter.Listener listener) {
    String stream = StreamNames.formatWorkerStream(context.getConfiguration());
    LedgerWriter writer =
        LedgerWriter.open(context.getPlan(), context.getDialer(), loop, stream, listener);
    return new LedgerStream() {
      @Override
      public void appendEntry(byte[] entry) {
        writer.append(entry);
      }

      @Override
      public boolean isWritable() {
        return writer.isWritable();
      }

      @Override
      public long getBacklogBytes() {
        return writer.getBacklogBytes();
      }
    };
  }
}
