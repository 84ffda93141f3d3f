package org.lossmeter.ledger;

import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lossmeter.ledger.log.LogFormat;
import org.lossmeter.ledger.network.LedgerServer;
import org.lossmeter.ledger.protocol.NodeState;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;

/** Ledger nodes on real sockets and files inside the test's process, with writers and sessions. */
final class LedgerCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;

  private final EventLoopGroup writerGroup = EventLoops.createGroup(2, "test-writer");
  private final Map<Integer, LedgerServer> servers = new HashMap<>();
  private final Map<Integer, Integer> incarnations = new HashMap<>();
  private final List<LedgerSession> sessions = new ArrayList<>();
  private final List<Dialer> dialers = new ArrayList<>();
  private final List<LedgerServer> formerServers = new ArrayList<>();
  private AttemptPlan plan;

  LedgerCluster(Path directory, int nodeCount, int quorumTimeoutSeconds) {
    this.directory = directory;
    List<String> overrides =
        List.of("ledger.nodes=" + nodeCount, "ledger.quorum_timeout=" + quorumTimeoutSeconds + "s");
    plan = LoopbackPlans.createPlan(SettingsLoader.load(null, overrides, 2));
  }

  void startNodes(int... numbers) throws IOException {
    for (int number : numbers) {
      servers.put(number, LedgerNodeMain.startServer(createContext(number)));
    }
  }

  /** Describes the node's next incarnation. */
  ProcessContext createContext(int number) throws IOException {
    ProcessConfiguration configuration =
        new ProcessConfiguration(
            plan,
            Role.LEDGER.formatName(number),
            incarnations.merge(number, 1, Integer::sum),
            "127.0.0.1",
            Files.createDirectories(getDataDirectory(number)).toString(),
            Files.createDirectories(directory.resolve("runtime-" + number)).toString(),
            null,
            null);
    ProcessContext context = new ProcessContext(configuration);
    dialers.add(context.getDialer());
    return context;
  }

  /** Starts the node with an empty disk at a new address, and returns its process so far. */
  LedgerServer replaceNode(int number) throws IOException {
    String name = Role.LEDGER.formatName(number);
    LedgerServer former = servers.remove(number);
    formerServers.add(former);
    ProcessPlan spare = LoopbackPlans.createPlan(plan.settings()).getProcess(name);
    plan = plan.replaceLedgerNode(name, spare.agent(), spare.address());
    dialers.forEach(dialer -> dialer.updatePlan(plan));
    incarnations.remove(number);
    startNodes(number);
    return former;
  }

  private Dialer createDialer(String name) {
    dialers.add(new Dialer(plan, name, new LinkTable()));
    return dialers.get(dialers.size() - 1);
  }

  void stopNodes(int... numbers) throws IOException {
    for (int number : numbers) {
      servers.remove(number).close();
    }
  }

  void awaitInService(int... numbers) {
    for (int number : numbers) {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(() -> servers.get(number).getState() == NodeState.IN_SERVICE);
    }
  }

  Path getDataDirectory(int number) {
    return directory.resolve(
        "data-" + number + "-" + plan.countReplacements(Role.LEDGER.formatName(number)));
  }

  Path getFile(int number) {
    return getDataDirectory(number).resolve(LogFormat.FILE_NAME);
  }

  NumberedStream openWriter(String stream) {
    return new NumberedStream(plan, createDialer("worker-1"), writerGroup.next(), stream);
  }

  boolean probeMajority(Duration timeout, String... excludedNodes) {
    return LedgerSession.probeMajority(
        plan, createDialer("agent"), List.of(excludedNodes), timeout);
  }

  /** {@code indexes} are those that the entries start with. */
  record Snapshot(List<Long> indexes, boolean complete) {}

  /** Reads {@code stream} without a session. */
  Snapshot readSnapshot(String stream, Duration majorityTimeout) {
    List<Long> indexes = new ArrayList<>();
    boolean complete =
        LedgerSession.readStreams(
            plan,
            createDialer("agent"),
            stream::equals,
            (name, entry) -> indexes.add(ByteBuffer.wrap(entry).getLong()),
            majorityTimeout,
            TIMEOUT);
    return new Snapshot(indexes, complete);
  }

  /** Opens a session that supersedes all earlier ones. */
  LedgerSession openSession() {
    LedgerSession session = LedgerSession.open(plan, createDialer("controller"), sessions.size());
    sessions.add(session);
    return session;
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    return future.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  @Override
  public void close() throws IOException {
    sessions.forEach(LedgerSession::close);
    EventLoops.shutDownGroup(writerGroup);
    formerServers.addAll(servers.values());
    for (LedgerServer server : formerServers) {
      server.close();
    }
  }
}
