package org.lossmeter.ledger;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.lossmeter.ledger.client.ControllerSession;
import org.lossmeter.ledger.client.MajorityProbe;
import org.lossmeter.ledger.client.StreamSnapshot;
import org.lossmeter.ledger.network.SocketNetwork;
import org.lossmeter.ledger.protocol.Limits;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.SealedStream;
import org.lossmeter.settings.AttemptPlan;

/**
 * A controller's access to the ledger: decisions, the seal, and reading streams.
 *
 * <p>Thread-safe. Futures complete and consumers run on the session's own thread, which must not be
 * blocked. Operations retry without a deadline, because silence may mean that the controller itself
 * is cut off. They fail with {@link MajorityLostException} or {@link SupersededException}, and so
 * does every later operation.
 */
public final class LedgerSession implements AutoCloseable {
  public static final int MAX_TOTAL_DECISION_BYTES = Limits.MAX_TOTAL_DECISION_BYTES;

  private final EventLoopGroup group = EventLoops.createGroup(1, "ledger-session");
  private final ControllerSession session;

  private LedgerSession(AttemptPlan plan, Dialer dialer, long controllerId) {
    SocketNetwork network = new SocketNetwork(plan, dialer, group.next());
    session = new ControllerSession(network.getMembership(), controllerId, network);
    network.start(session);
  }

  /** {@code controllerId} must be higher than that of every earlier controller process. */
  public static LedgerSession open(AttemptPlan plan, Dialer dialer, long controllerId) {
    return new LedgerSession(plan, dialer, controllerId);
  }

  /**
   * Blocks for {@link #confirmMajority}'s evidence without a session, for up to {@code timeout}. It
   * must come from other nodes than {@code excludedNodes}.
   */
  public static boolean probeMajority(
      AttemptPlan plan, Dialer dialer, List<String> excludedNodes, Duration timeout) {
    EventLoopGroup group = EventLoops.createGroup(1, "ledger-probe");
    try {
      SocketNetwork network = new SocketNetwork(plan, dialer, group.next());
      MajorityProbe probe =
          new MajorityProbe(
              network.getMembership(),
              network,
              excludedNodes.stream()
                  .map(name -> plan.getProcess(name).number() - 1)
                  .collect(Collectors.toSet()));
      network.start(probe);
      return awaitWithin(probe.awaitConfirmation(), timeout);
    } finally {
      EventLoops.shutDownGroup(group);
    }
  }

  /**
   * Blocks while it passes the entries of a {@link StreamSnapshot} to {@code consumer}, without a
   * session. Returns false if no majority replies within {@code majorityTimeout}: the entries are
   * then those of the remaining nodes, and may be incomplete. Throws if the read exceeds {@code
   * readTimeout}.
   */
  public static boolean readStreams(
      AttemptPlan plan,
      Dialer dialer,
      Predicate<String> nameFilter,
      BiConsumer<String, byte[]> consumer,
      Duration majorityTimeout,
      Duration readTimeout) {
    EventLoopGroup group = EventLoops.createGroup(1, "ledger-snapshot");
    try {
      SocketNetwork network = new SocketNetwork(plan, dialer, group.next());
      StreamSnapshot snapshot =
          new StreamSnapshot(network.getMembership(), network, nameFilter, consumer);
      network.start(snapshot);
      boolean complete = awaitWithin(snapshot.awaitMajority(), majorityTimeout);
      if (!complete) {
        snapshot.acceptMinority();
      }
      snapshot.awaitCompletion().orTimeout(readTimeout.toMillis(), TimeUnit.MILLISECONDS).join();
      return complete;
    } finally {
      EventLoops.shutDownGroup(group);
    }
  }

  private static boolean awaitWithin(CompletableFuture<?> future, Duration timeout) {
    return future
        .thenApply(unused -> true)
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Completes once a majority is in service and refuses the proposals of earlier controllers. */
  public CompletableFuture<Void> awaitReady() {
    return submitOperation(session::awaitReady);
  }

  /**
   * Returns the one value that is ever decided for {@code key}: {@code proposal} or an earlier one.
   * Also works after the seal. A value may have 1 MiB, and all values together 8 MiB.
   */
  public CompletableFuture<byte[]> decide(String key, byte[] proposal) {
    byte[] value = proposal.clone();
    return submitOperation(() -> session.decide(key, value));
  }

  /**
   * Completes once a majority reports that contact has never been lost for longer than {@code
   * ledger.quorum_timeout}. A decision proves less: nodes that return from a longer gap commit it.
   */
  public CompletableFuture<Void> confirmMajority() {
    return submitOperation(session::confirmMajority);
  }

  /** Decides every value that an earlier controller may have decided, and returns all decisions. */
  public CompletableFuture<Map<String, byte[]>> recoverDecisions() {
    return submitOperation(session::recoverDecisions);
  }

  /**
   * Fences all streams, including those not yet created, and decides their final lengths. Every
   * controller gets the same result. Streams without entries are omitted.
   */
  public CompletableFuture<SealEvidence> seal() {
    return submitOperation(session::seal);
  }

  /**
   * Passes each entry of {@code stream} to {@code consumer} once, in order. Fails if the consumer
   * throws or the entries do not match the sealed digest. Concurrent reads use different nodes.
   */
  public CompletableFuture<Void> readStream(SealedStream stream, Consumer<byte[]> consumer) {
    return submitOperation(() -> session.readStream(stream, consumer));
  }

  /**
   * Passes the entries from {@code firstIndex} up to, but excluding, {@code endIndex} to {@code
   * consumer}, while the stream's writer continues. The writer must have reported them as
   * committed.
   */
  public CompletableFuture<Void> readCommitted(
      String stream, long firstIndex, long endIndex, Consumer<byte[]> consumer) {
    Objects.checkFromToIndex(firstIndex, endIndex, endIndex);
    return submitOperation(() -> session.readCommitted(stream, firstIndex, endIndex, consumer));
  }

  /**
   * Returns the number of committed entries of each stream that {@code nameFilter} accepts. Their
   * writers must have stopped appending.
   */
  public CompletableFuture<Map<String, Long>> measureEndedStreams(Predicate<String> nameFilter) {
    return submitOperation(() -> session.measureEndedStreams(nameFilter));
  }

  /**
   * Completes with a description of each node once the majority is lost. Fails if the session is
   * superseded or closed first.
   */
  public CompletableFuture<String> awaitMajorityLoss() {
    return session
        .awaitFailure()
        .thenApply(
            failure -> {
              if (failure instanceof MajorityLostException) {
                return Objects.requireNonNull(failure.getMessage());
              }
              throw failure;
            });
  }

  /** Fails the pending operations and ends the session's thread. */
  @Override
  public void close() {
    session.awaitFailure().complete(new IllegalStateException("The ledger session is closed"));
    EventLoops.shutDownGroup(group);
  }

  private <T> CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> failure =
        session.awaitFailure().thenCompose(CompletableFuture::failedFuture);
    if (failure.isDone()) {
      return failure;
    }
    try {
      return CompletableFuture.supplyAsync(operation, group)
          .thenCompose(Function.identity())
          .applyToEither(failure, Function.identity());
    } catch (RejectedExecutionException closedConcurrently) {
      return failure;
    }
  }
}
