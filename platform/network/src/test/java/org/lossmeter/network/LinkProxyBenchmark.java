package org.lossmeter.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.network.TestSockets.HOST;
import static org.lossmeter.network.TestSockets.acceptConnection;
import static org.lossmeter.network.TestSockets.connectTo;
import static org.lossmeter.network.TestSockets.openListener;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.ProxyPlan;

/**
 * Measures the CPU time of the proxy threads under a primary's replication traffic: each group
 * commit goes to two replicas, which both reply. Arguments: latency in microseconds, event loop
 * count.
 */
public final class LinkProxyBenchmark {
  private static final int REPLICA_COUNT = 2;
  private static final long COMMIT_INTERVAL_NANOS = 2_000_000;
  private static final int WRITES_PER_COMMIT = 120;
  private static final int COMMIT_BYTES = 50 * WRITES_PER_COMMIT;
  private static final int WARM_UP_COMMITS = 10_000;
  private static final int MEASURED_COMMITS = 2_500;

  private LinkProxyBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Duration latency = Duration.ofNanos(1_000 * Long.parseLong(arguments[0]));
    EventLoopGroup group = EventLoops.createGroup(Integer.parseInt(arguments[1]), "proxy");
    List<Socket> primarySockets = new ArrayList<>();
    List<Socket> replicaSockets = new ArrayList<>();
    try (ServerSocket listener = openListener()) {
      for (int index = 0; index < REPLICA_COUNT; index++) {
        LinkProxy proxy =
            LinkProxy.start(
                group.next(),
                HOST,
                new ProxyPlan("replica", "primary", new Endpoint(HOST, 0)),
                new Endpoint(HOST, listener.getLocalPort()),
                new LinkTable(),
                latency);
        replicaSockets.add(connectTo(proxy.getPort()));
        primarySockets.add(acceptConnection(listener));
      }
    }
    for (int index = 0; index < WARM_UP_COMMITS; index++) {
      transferBytes(primarySockets, replicaSockets, COMMIT_BYTES);
      transferBytes(replicaSockets, primarySockets, Long.BYTES);
    }
    long[] roundTripNanos = new long[MEASURED_COMMITS];
    long startCpuNanos = readProxyCpuNanos();
    long startNanos = System.nanoTime();
    for (int index = 0; index < MEASURED_COMMITS; index++) {
      LockSupport.parkNanos(startNanos + index * COMMIT_INTERVAL_NANOS - System.nanoTime());
      long sendNanos = System.nanoTime();
      transferBytes(primarySockets, replicaSockets, COMMIT_BYTES);
      transferBytes(replicaSockets, primarySockets, Long.BYTES);
      roundTripNanos[index] = System.nanoTime() - sendNanos;
    }
    Arrays.sort(roundTripNanos);
    System.out.printf(
        Locale.ROOT,
        "%.2f us of proxy CPU per write, median round trip %d us%n",
        (readProxyCpuNanos() - startCpuNanos) / 1e3 / MEASURED_COMMITS / WRITES_PER_COMMIT,
        roundTripNanos[MEASURED_COMMITS / 2] / 1_000);
  }

  private static void transferBytes(List<Socket> senders, List<Socket> receivers, int length)
      throws IOException {
    for (Socket sender : senders) {
      sender.getOutputStream().write(new byte[length]);
    }
    for (Socket receiver : receivers) {
      assertThat(receiver.getInputStream().readNBytes(length)).hasSize(length);
    }
  }

  private static long readProxyCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("proxy"))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
        .sum();
  }
}
