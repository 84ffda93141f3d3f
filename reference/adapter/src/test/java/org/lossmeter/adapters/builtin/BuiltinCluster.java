package org.lossmeter.adapters.builtin;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.database.DatabaseServer;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.network.Resp;
import org.lossmeter.process.EventLog;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.process.Uptime;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.storage.FileStorage;
import org.lossmeter.storage.Storage;
import org.lossmeter.storage.StorageControl;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;

/** Three built-in nodes in this process, with real files and sockets on loopback. */
final class BuiltinCluster implements AutoCloseable {
  static final String NODE_1 = "database-1";
  static final String NODE_2 = "database-2";
  static final String NODE_3 = "database-3";
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final AttemptPlan plan;
  private final AdapterContext context;
  private final ClusterAdmin admin;

  private final Map<String, DatabaseServer> servers = new HashMap<>();
  private int startCount;

  BuiltinCluster(Path directory, String... overrides) throws IOException {
    this.directory = directory;
    plan = LoopbackPlans.createPlan(SettingsLoader.load(null, List.of(overrides), 2));
    context =
        new AdapterContext(
            plan, new Dialer(plan, "controller", new LinkTable()), LocalConfiguration.load(null));
    admin = new BuiltinAdapter().createClusterObserver(context).getAdmin();
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      startNode(node);
    }
    admin.initializeCluster();
    waitUntil(
        () -> {
          admin.confirmReplication(NODE_1);
          return true;
        });
  }

  static void waitUntil(Callable<Boolean> condition) {
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .ignoreException(IOException.class)
        .until(condition);
  }

  AdapterContext getContext() {
    return context;
  }

  ClusterAdmin getAdmin() {
    return admin;
  }

  Storage getDisk(String node) throws IOException {
    return FileStorage.open(getDataDirectory(node), getRuntimeDirectory(node));
  }

  Path getDataDirectory(String node) {
    return directory.resolve(node + "-data");
  }

  Path getRuntimeDirectory(String node) {
    return directory.resolve(node);
  }

  List<String> readEventKinds(String node) throws IOException {
    Path file = getRuntimeDirectory(node).resolve(EventLog.FILE_NAME);
    return EventLog.parseEvents(
            Files.exists(file) ? Files.readString(file) : "", Uptime.readClock())
        .stream()
        .map(Event::kind)
        .toList();
  }

  void startNode(String node) throws IOException {
    String runtimeDirectory = Files.createDirectories(getRuntimeDirectory(node)).toString();
    ProcessConfiguration configuration =
        new ProcessConfiguration(
            plan,
            node,
            ++startCount,
            "127.0.0.1",
            getDataDirectory(node).toString(),
            runtimeDirectory,
            null,
            null);
    servers.put(node, DatabaseServer.start(new ProcessContext(configuration), getDisk(node)));
  }

  void cutPower(String node) throws IOException {
    servers.remove(node).close();
    new StorageControl(getRuntimeDirectory(node)).cutPower(getDataDirectory(node), new Random(1));
  }

  void eraseDisk(String node) throws IOException {
    Storage disk = getDisk(node);
    for (String name : disk.listFiles()) {
      disk.deleteFile(name);
    }
  }

  Jedis connectJedis(String node) {
    Endpoint address = plan.getProcess(node).address();
    return new Jedis(
        address.host(),
        address.port(),
        DefaultJedisClientConfig.builder()
            .password(plan.token())
            .timeoutMillis((int) TIMEOUT.toMillis())
            .build());
  }

  /** Opens an authenticated socket and sends {@code request} without waiting for its reply. */
  Socket sendRequest(String node, byte[] request) throws IOException {
    Endpoint address = plan.getProcess(node).address();
    Socket socket = new Socket(address.host(), address.port());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.getOutputStream().write(Resp.encodeRequest(List.of("AUTH", plan.token())));
    socket.getInputStream().skipNBytes("+OK\r\n".length());
    socket.getOutputStream().write(request);
    return socket;
  }

  void pushValues(String node, String... values) {
    try (Jedis jedis = connectJedis(node)) {
      jedis.rpush("list", values);
    }
  }

  List<String> readList(String node) {
    try (Jedis jedis = connectJedis(node)) {
      return jedis.lrange("list", 0, -1);
    }
  }

  @Override
  public void close() throws IOException {
    admin.close();
    context.dialer().close();
    servers.values().forEach(DatabaseServer::close);
  }
}
