package org.lossmeter.adapters.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.common.Polling;
import org.lossmeter.network.EventLoops;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.AckOrigin;

/** Checks the origins of load connections across a demotion and re-promotion of one process. */
public final class OriginCheck {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

  private final EventLoopGroup group = EventLoops.createGroup(1, "origin-check");
  private final WriteClient client;
  private final ClusterObserver observer;
  private final String node;
  private int writeCount;

  private record Session(
      WriteConnection connection, RecordingListener listener, AckOrigin origin) {}

  private OriginCheck(AdapterContext context, ClusterObserver observer, String node) {
    client = Adapters.find(context.plan().settings().database().type()).createWriteClient(context);
    this.observer = observer;
    this.node = node;
  }

  /**
   * Throws an {@link AssertionError} unless connections to the primary {@code node} have the origin
   * of its status, which {@code reelection} must change.
   *
   * @return whether a connection that was idle during {@code reelection} got an ack afterwards, so
   *     that its origin was stale
   */
  public static boolean checkReelection(
      AdapterContext context, ClusterObserver observer, String node, Callable<?> reelection)
      throws Exception {
    OriginCheck check = new OriginCheck(context, observer, node);
    try {
      Session before = check.openSession();
      WriteConnection unused = check.openConnection(new RecordingListener());
      reelection.call();
      Session after = check.openSession();
      if (after.origin().equals(before.origin())) {
        throw new AssertionError("the re-election did not change " + before.origin());
      }
      boolean stale = check.isWriteAcknowledged(before);
      if (stale) {
        check.checkTermQuery(unused, after.origin().term());
      }
      return stale;
    } finally {
      check.client.close();
      EventLoops.shutDownGroup(check.group);
    }
  }

  /** Elects the primary of term 1 again, as the built-in failover manager does. */
  public static boolean checkReelection(AdapterContext context, ClusterAdmin admin)
      throws Exception {
    String node = ServerCluster.NODE_1;
    return checkReelection(
        context,
        admin,
        node,
        () -> {
          admin.fence(node, 2);
          admin.promote(node, 2, List.of(ServerCluster.NODE_2), true);
          return null;
        });
  }

  private void checkTermQuery(WriteConnection connection, String expectedTerm) throws Exception {
    String term;
    try {
      term =
          group
              .submit(connection::queryOriginTerm)
              .get()
              .get(REPLY_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnsupportedOperationException) {
        return;
      }
      throw e;
    }
    if (!term.equals(expectedTerm)) {
      throw new AssertionError("queryOriginTerm returned " + term + "; expected " + expectedTerm);
    }
  }

  private WriteConnection openConnection(RecordingListener listener) throws Exception {
    return group.submit(() -> client.connect(node, group.next(), listener)).get().get();
  }

  private Session openSession() throws Exception {
    RecordingListener listener = new RecordingListener();
    WriteConnection connection = openConnection(listener);
    AckOrigin origin =
        new AckOrigin(node, connection.getProcessIdentity(), connection.getOriginTerm());
    NodeStatus status = observer.getStatus(node);
    String term =
        status.originTerm().isEmpty() ? Long.toString(status.term()) : status.originTerm();
    if (!origin.equals(new AckOrigin(node, status.processIdentity(), term))) {
      throw new AssertionError(origin + " does not match " + status);
    }
    Session session = new Session(connection, listener, origin);
    if (!isWriteAcknowledged(session)) {
      throw new AssertionError(origin + " replied " + listener.getCalls() + "; expected an ack");
    }
    return session;
  }

  private boolean isWriteAcknowledged(Session session) throws Exception {
    int callCount = session.listener().getCalls().size();
    if (session.listener().getCalls().contains("closed")) {
      return false;
    }
    byte[] bytes = ("origin-check-" + ++writeCount).getBytes(UTF_8);
    group.execute(
        () -> {
          session.connection().send(bytes, bytes.length, bytes, bytes.length);
          session.connection().flush();
        });
    Polling.awaitCondition(
        "a reply of " + session.origin(),
        REPLY_TIMEOUT,
        TimeoutException::new,
        () -> session.listener().getCalls().size() > callCount);
    return session.listener().getCalls().get(callCount).equals(Outcome.ACKNOWLEDGED.name());
  }
}
