package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.systemtests.LossmeterProcess;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;

/** Three Redis servers, and optionally three Sentinels, that lossmeter did not start. */
final class RedisDeployment implements AutoCloseable {
  static final String PASSWORD = "attached-cluster-password";

  private final Path directory;
  private final List<Process> processes = new ArrayList<>();
  private final List<Integer> serverPorts = new ArrayList<>();

  RedisDeployment(Path directory) {
    this.directory = directory;
  }

  /** The first server is the primary. */
  void startServers() throws IOException {
    String configuration =
        "requirepass %1$s\nmasterauth %1$s\nrepl-diskless-sync-delay 0\n".formatted(PASSWORD);
    serverPorts.add(startProcess(configuration));
    for (int index = 1; index < 3; index++) {
      serverPorts.add(startProcess(configuration + "replicaof 127.0.0.1 " + getPort(0)));
    }
    try (Jedis primary = connectToServer(0)) {
      primary.set("orders", "unchanged");
      await().atMost(LossmeterProcess.TIMEOUT).until(() -> primary.waitReplicas(2, 100) == 2);
    }
  }

  /** Returns their ports. */
  List<Integer> startSentinels() throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      ports.add(
          startProcess(
              """
          sentinel monitor payments 127.0.0.1 %d 2
          sentinel auth-pass payments %s
          sentinel down-after-milliseconds payments 3000
          sentinel failover-timeout payments 5000
          """
                  .formatted(getPort(0), PASSWORD),
              "--sentinel"));
    }
    return ports;
  }

  int getPort(int serverIndex) {
    return serverPorts.get(serverIndex);
  }

  long getFirstPrimaryPid() {
    return getPid(0);
  }

  long getPid(int serverIndex) {
    return processes.get(serverIndex).pid();
  }

  Jedis connectToServer(int serverIndex) {
    return new Jedis(
        "127.0.0.1",
        getPort(serverIndex),
        DefaultJedisClientConfig.builder().serverDefaultProtocol().password(PASSWORD).build());
  }

  @Override
  public void close() {
    stopServers();
  }

  void stopServers() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  /** Returns the port, once the process has bound it. */
  private int startProcess(String configuration, String... options) throws IOException {
    Path processDirectory = Files.createTempDirectory(directory, "redis");
    Path log = processDirectory.resolve("output.log");
    // A bound socket that does not listen reserves the port, and the server can still bind it.
    try (Socket reservation = new Socket()) {
      reservation.setReuseAddress(true);
      reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Path file =
          Files.writeString(
              processDirectory.resolve("server.conf"),
              "bind 127.0.0.1\nport " + reservation.getLocalPort() + "\n" + configuration + "\n");
      processes.add(
          new ProcessBuilder(
                  Stream.concat(Stream.of("redis-server", file.toString()), Stream.of(options))
                      .toList())
              .directory(processDirectory.toFile())
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start());
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () -> assertThat(log).content().containsAnyOf("Ready to accept", "+monitor"));
      return reservation.getLocalPort();
    }
  }
}
