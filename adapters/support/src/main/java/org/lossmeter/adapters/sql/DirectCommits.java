package org.lossmeter.adapters.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Sends one connection's single-statement commits on its socket's event loop, while the driver's
 * thread is parked. It recognizes only a plain ack. Any other input ends it, and the driver reads
 * that input; see journal/sql-client-cpu.md. Its state is confined to that event loop.
 */
final class DirectCommits {
  private final DriverSocket socket;
  private final WireFormat format;
  private final SqlWorkload workload;
  private final Supplier<List<WriteQueue.Write>> queue;
  private final IntConsumer ackListener;
  private final Runnable sendTask = this::sendCommit;
  private final CompletableFuture<List<WriteQueue.Write>> ended = new CompletableFuture<>();
  private List<WriteQueue.Write> sentWrites = List.of();
  private boolean started;

  /**
   * @param queue returns the writes of the next commit, or none
   * @param ackListener gets the row count of each acknowledged commit
   */
  DirectCommits(
      DriverSocket socket,
      WireFormat format,
      SqlWorkload workload,
      Supplier<List<WriteQueue.Write>> queue,
      IntConsumer ackListener) {
    this.socket = socket;
    this.format = format;
    this.workload = workload;
    this.queue = queue;
    this.ackListener = ackListener;
  }

  /** Blocks until the end, and returns the writes whose statement was sent and has no outcome. */
  List<WriteQueue.Write> runCommits() {
    boolean accepted =
        socket.runOnLoop(
            () -> {
              started = true;
              socket.setInputListener(this::handleInput);
              if (socket.hasInputEnded()) {
                ended.complete(sentWrites);
              }
              sendCommit();
            });
    return accepted ? ended.join() : List.of();
  }

  /** Sends the next commit, unless one is running. Thread-safe. */
  void flushWrites() {
    socket.runOnLoop(sendTask);
  }

  /** Leaves the running commit to the driver. Thread-safe. */
  void stopCommits() {
    socket.runOnLoop(() -> ended.complete(sentWrites));
  }

  private void sendCommit() {
    if (started && sentWrites.isEmpty() && !ended.isDone()) {
      sentWrites = queue.get();
      if (!sentWrites.isEmpty()) {
        socket.sendBytes(format.encodeStatement(workload.formatInsert(sentWrites)));
      }
    }
  }

  private void handleInput() {
    if (ended.isDone()) {
      return;
    }
    int rowCount = sentWrites.size();
    if (rowCount > 0 && socket.skipInputIf(reply -> format.isPlainAck(reply, rowCount))) {
      sentWrites = List.of();
      ackListener.accept(rowCount);
      sendCommit();
    } else {
      ended.complete(sentWrites);
    }
  }
}
