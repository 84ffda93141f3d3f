package org.lossmeter.load.worker;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.ledger.LedgerWriter;

/** A ledger stream whose commits the test controls. */
final class SimulatedLedger implements LedgerStream {
  final List<byte[]> entries = new ArrayList<>();
  LedgerWriter.Listener listener;
  Runnable appendListener = () -> {};
  int committedCount;
  long maxBacklogBytes = Long.MAX_VALUE;

  SimulatedLedger attachListener(LedgerWriter.Listener newListener) {
    listener = newListener;
    return this;
  }

  void commitEntries(int count) {
    if (count > committedCount) {
      committedCount = count;
      listener.onCommit(count);
    }
  }

  @Override
  public void appendEntry(byte[] entry) {
    entries.add(entry);
    appendListener.run();
  }

  @Override
  public boolean isWritable() {
    return getBacklogBytes() < maxBacklogBytes;
  }

  @Override
  public long getBacklogBytes() {
    return entries.subList(committedCount, entries.size()).stream()
        .mapToLong(entry -> entry.length)
        .sum();
  }
}
