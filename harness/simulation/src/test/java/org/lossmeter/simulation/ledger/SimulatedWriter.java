package org.lossmeter.simulation.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.lossmeter.ledger.LedgerWriter;
import org.lossmeter.ledger.client.StreamWriter;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** Appends random entries through the production writer, and remembers what it was told. */
final class SimulatedWriter implements LedgerWriter.Listener {
  private final String stream;
  private final SimulatedProcess process;
  private final List<byte[]> entries = new ArrayList<>();
  private long committedCount;
  private boolean stopped;
  private boolean fenced;

  SimulatedWriter(Simulator simulator, LedgerNetwork network, Membership membership, int host) {
    stream = "stream-" + host;
    process = new SimulatedProcess(simulator);
    StreamWriter writer =
        network.attachParticipant(
            host, process, nodes -> new StreamWriter(membership, stream, nodes, this));
    process.scheduleRepeatedly(
        () -> simulator.getRandom(stream).drawNanos(400),
        () -> appendEntry(writer, simulator.getRandom(stream)));
  }

  String getStream() {
    return stream;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  List<byte[]> getEntries() {
    return entries;
  }

  long getCommittedCount() {
    return committedCount;
  }

  void stopAppending() {
    stopped = true;
  }

  boolean isDrained() {
    return !process.isAlive() || fenced || committedCount == entries.size();
  }

  @Override
  public void onCommit(long committedEntryCount) {
    Invariant.COMMITS_ARE_ORDERED.check(
        !fenced && committedEntryCount > committedCount && committedEntryCount <= entries.size());
    committedCount = committedEntryCount;
  }

  @Override
  public void onFenced() {
    fenced = true;
  }

  private void appendEntry(StreamWriter writer, Random random) {
    if (!stopped && writer.isWritable()) {
      byte[] entry = new byte[random.nextInt(24)];
      random.nextBytes(entry);
      entries.add(entry);
      writer.append(entry);
    }
  }
}
