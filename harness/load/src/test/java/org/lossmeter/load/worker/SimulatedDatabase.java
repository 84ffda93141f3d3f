package org.lossmeter.load.worker;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.adapter.ConnectionThrottleException;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.ProbeReply;

/** Database nodes whose replies the test controls. Records every write as the ground truth. */
final class SimulatedDatabase implements WriteClient {
  final List<Write> writes = new ArrayList<>();
  final List<Connection> connections = new CopyOnWriteArrayList<>();
  final Set<String> silentNodes = new HashSet<>();
  boolean refusing;
  int loginCount;
  boolean failsTermQueries;
  boolean throttlingReconnects;
  int throttledCount;

  /** How many further connections are admitted despite {@link #throttlingReconnects}. */
  int remainingAdmissionCount;

  boolean setupEnded;
  String primary = "database-1";
  String processIdentity = "";
  String originTerm = "";
  boolean supportsCancel;
  int probeCount;
  int probeConnectionCount;
  CompletableFuture<AdmissionProbe.Result> probeResult =
      CompletableFuture.completedFuture(new AdmissionProbe.Result(ProbeReply.ADMITTED));

  /** The node to which {@link #primary} forwards connections, if it is a proxy. */
  Optional<String> proxiedNode = Optional.empty();

  static final class Write {
    final int clientId;
    final long sequence;
    final byte[] key;
    final byte[] value;
    final String node;
    boolean transmitted;

    /** What the worker was told; uncovered while the write is in flight. */
    Outcome outcome = Outcome.UNCOVERED;

    Write(byte[] key, byte[] value, String node) {
      this.clientId = ByteBuffer.wrap(value).getInt(0);
      this.sequence = ByteBuffer.wrap(value).getLong(Integer.BYTES);
      this.key = key;
      this.value = value;
      this.node = node;
    }
  }

  /** Like a socket, it closes asynchronously, so a reply can follow {@link #close}. */
  final class Connection implements WriteConnection {
    private final String node;
    private final boolean sequentialReconnect = throttlingReconnects;
    private final String initialTerm = originTerm;
    final WriteListener listener;
    private final Deque<Write> queued = new ArrayDeque<>();
    private final Deque<Write> transmitted = new ArrayDeque<>();
    boolean writable = true;
    boolean throttled;
    boolean socketFull;
    boolean closing;
    boolean cancelled;
    boolean stalled;
    int flushCount;

    Connection(String node, WriteListener listener) {
      this.node = node;
      this.listener = listener;
    }

    @Override
    public boolean isWritable() {
      return writable && !closing && !throttled;
    }

    @Override
    public boolean isThrottled() {
      return throttled;
    }

    @Override
    public void send(byte[] key, int keyLength, byte[] value, int valueLength) {
      Write write =
          new Write(Arrays.copyOf(key, keyLength), Arrays.copyOf(value, valueLength), node);
      writes.add(write);
      queued.add(write);
    }

    @Override
    public void flush() {
      flushCount++;
      transmitWrites();
    }

    @Override
    public long getQueuedWriteCount() {
      return queued.size();
    }

    @Override
    public Optional<String> findAnsweringNode() {
      return proxiedNode;
    }

    @Override
    public String getProcessIdentity() {
      return processIdentity;
    }

    @Override
    public String getOriginTerm() {
      return initialTerm;
    }

    @Override
    public CompletableFuture<String> queryOriginTerm() {
      return closing || failsTermQueries
          ? CompletableFuture.failedFuture(new IOException("the connection is closed"))
          : CompletableFuture.completedFuture(originTerm);
    }

    @Override
    public boolean requiresSequentialReconnect() {
      return sequentialReconnect;
    }

    @Override
    public boolean isStalled() {
      return stalled;
    }

    @Override
    public boolean cancel() {
      cancelled = supportsCancel;
      return cancelled;
    }

    @Override
    public void close() {
      closing = true;
    }

    /** Returns false if no transmitted write awaits a reply. */
    boolean sendReply(Outcome outcome) {
      transmitWrites();
      if (stalled || transmitted.isEmpty()) {
        return false;
      }
      transmitted.remove().outcome = outcome;
      listener.onReply(outcome);
      return true;
    }

    void finishClose() {
      closing = true;
      connections.remove(this);
      Stream.concat(transmitted.stream(), queued.stream())
          .forEach(write -> write.outcome = Outcome.UNANSWERED);
      listener.onClosed();
    }

    private void transmitWrites() {
      while (!socketFull && !queued.isEmpty()) {
        queued.element().transmitted = true;
        transmitted.add(queued.remove());
      }
    }
  }

  @Override
  public CompletableFuture<WriteConnection> connect(
      String node, EventLoop loop, WriteListener listener) {
    loginCount++;
    if (silentNodes.contains(node)) {
      return new CompletableFuture<>();
    }
    if (!node.equals(primary)) {
      return CompletableFuture.failedFuture(new IOException(node + " is not the primary"));
    }
    if (throttlingReconnects && remainingAdmissionCount > 0) {
      remainingAdmissionCount--;
    } else if (throttlingReconnects) {
      throttledCount++;
      return CompletableFuture.failedFuture(new ConnectionThrottleException("near the limit"));
    }
    if (refusing) {
      return CompletableFuture.failedFuture(new PermanentSetupException("sql_log_bin is OFF"));
    }
    Connection connection = new Connection(proxiedNode.orElse(node), listener);
    connections.add(connection);
    return CompletableFuture.completedFuture(connection);
  }

  @Override
  public AdmissionProbe createProbe(String node, EventLoop loop) {
    probeConnectionCount++;
    return new AdmissionProbe() {
      @Override
      public CompletableFuture<Result> sendProbe() {
        probeCount++;
        return probeResult;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void endSetup() {
    setupEnded = true;
  }

  void acknowledgeWrites() {
    for (Connection connection : connections) {
      boolean replied = true;
      while (replied) {
        replied = connection.sendReply(Outcome.ACKNOWLEDGED);
      }
    }
  }

  void finishCloses() {
    connections.stream().filter(connection -> connection.closing).forEach(Connection::finishClose);
  }

  long countWrites(Outcome outcome) {
    return writes.stream().filter(write -> write.outcome == outcome).count();
  }

  /** Returns each client's highest sequence number among the writes that match {@code filter}. */
  Map<Integer, Long> findLastSequences(Predicate<Write> filter) {
    return writes.stream()
        .filter(filter)
        .collect(Collectors.toMap(write -> write.clientId, write -> write.sequence, Math::max));
  }

  @Override
  public void close() {
    connections.forEach(Connection::finishClose);
  }
}
