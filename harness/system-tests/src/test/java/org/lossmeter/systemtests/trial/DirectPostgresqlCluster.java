package org.lossmeter.systemtests.trial;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.network.ReservedPorts;
import org.lossmeter.process.Commands;
import org.lossmeter.settings.LocalConfiguration;

/** A primary and a standby on loopback, started from configuration files without lossmeter. */
final class DirectPostgresqlCluster implements AutoCloseable {
  private static final int NOBODY_ID = 65534;

  private final Path binaries =
      ServerPrograms.findProgram("postgresql", LocalConfiguration.load(null), "postgres")
          .resolveSibling("");
  private final Map<String, Socket> ports = new HashMap<>();
  private final Deque<Process> processes = new ArrayDeque<>();
  private final Path directory;
  private final boolean root;

  /**
   * Copies {@code templates} to {@code directory}, and replaces each {@code @NAME@} with a port.
   */
  DirectPostgresqlCluster(Path templates, Path directory) throws IOException {
    this.directory = directory;
    root = Files.getAttribute(directory, "unix:uid").equals(0);
    if (root) {
      Files.setAttribute(directory, "unix:uid", NOBODY_ID);
    }
    for (String name :
        List.of("SERVER_1", "SERVER_2", "API_1", "API_2", "ETCD_CLIENT", "ETCD_PEER")) {
      ports.put(
          name,
          ReservedPorts.reservePort(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    }
    try (Stream<Path> files = Files.walk(templates)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = directory.resolve(templates.relativize(file));
        Files.createDirectories(copy.resolveSibling(""));
        Files.writeString(copy, insertPorts(Files.readString(file)));
      }
    }
  }

  void startServers() throws IOException {
    Commands.runProcess(
        createCommand("initdb -D data-1 -U postgres --auth=trust --no-locale -E UTF8"), "initdb");
    startProcess(
        "postgres -D data-1 --config-file=postgresql.conf --hba-file=data-1/pg_hba.conf -p @SERVER_1@");
    awaitRow("SELECT 1");
    Commands.runProcess(
        createCommand("pg_basebackup -D data-2 -c fast -d " + formatUrl(1)), "pg_basebackup");
    Files.setOwner(
        Files.createFile(directory.resolve("data-2/standby.signal")), Files.getOwner(directory));
    startProcess(
        "postgres -D data-2 --config-file=postgresql.conf --hba-file=data-2/pg_hba.conf -p @SERVER_2@");
    awaitSynchronousStandby();
  }

  void startPatroni() throws IOException {
    String client = "http://127.0.0.1:@ETCD_CLIENT@";
    startProcess(
        "etcd --listen-peer-urls=http://127.0.0.1:@ETCD_PEER@ --listen-client-urls=%1$s --advertise-client-urls=%1$s"
            .formatted(client));
    for (int number : List.of(1, 2)) {
      startProcess(
          """
          env PATRONI_NAME=node%1$d PATRONI_POSTGRESQL_DATA_DIR=%2$s/data-%1$d \
          PATRONI_POSTGRESQL_LISTEN=127.0.0.1:@SERVER_%1$d@ PATRONI_RESTAPI_LISTEN=127.0.0.1:@API_%1$d@ \
          patroni patroni.yml"""
              .formatted(number, directory));
      awaitRow("SELECT 1");
    }
    awaitSynchronousStandby();
  }

  /** Returns once a {@code pg_receivewal} with the name {@code name} receives the primary's WAL. */
  void startLogReceiver(String name) throws IOException {
    Files.setOwner(Files.createDirectory(directory.resolve(name)), Files.getOwner(directory));
    startProcess(
        "pg_receivewal --synchronous -D %1$s -d %2$s?application_name=%1$s"
            .formatted(name, formatUrl(1)));
    awaitRow(
        "SELECT 1 FROM pg_stat_replication WHERE state = 'streaming' AND application_name = '"
            + name
            + "'");
  }

  void patchDynamicConfiguration(String json) throws IOException, InterruptedException {
    HttpResponse<String> response =
        HttpClient.newHttpClient()
            .send(
                HttpRequest.newBuilder(URI.create(formatApiUrl() + "/config"))
                    .method("PATCH", HttpRequest.BodyPublishers.ofString(json))
                    .build(),
                HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException("Patroni refused " + json + ": " + response.body());
    }
  }

  String formatApiUrl() {
    return insertPorts("http://127.0.0.1:@API_1@");
  }

  String formatAddress(int number) {
    return insertPorts("127.0.0.1:@SERVER_" + number + "@");
  }

  String formatUrl(int number) {
    return "postgresql://postgres@" + formatAddress(number);
  }

  /** Returns one line per row. */
  String runQuery(String url, String sql) throws IOException {
    return Commands.runProcess(
        new ProcessBuilder(binaries.resolve("psql").toString(), "-XAtw", "-d", url, "-c", sql),
        "psql");
  }

  @Override
  public void close() throws IOException {
    for (Process process : processes) {
      process.destroy();
      process.onExit().join();
    }
    for (Socket port : ports.values()) {
      port.close();
    }
  }

  private void awaitSynchronousStandby() {
    awaitRow(
        "SELECT 1 FROM pg_stat_replication WHERE state = 'streaming' AND sync_state <> 'async'");
  }

  private void awaitRow(String sql) {
    await()
        .atMost(Duration.ofSeconds(90))
        .ignoreException(IOException.class)
        .until(() -> !runQuery(formatUrl(1), sql).isEmpty());
  }

  private void startProcess(String commandLine) throws IOException {
    processes.push(
        createCommand(commandLine)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("process-" + processes.size() + ".log").toFile())
            .start());
  }

  private ProcessBuilder createCommand(String commandLine) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "env",
                "-i",
                "HOME=" + directory,
                "PATH=" + binaries + ":" + System.getenv("PATH"),
                "setpriv"));
    if (root) {
      command.addAll(List.of("--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups"));
    }
    command.addAll(List.of(insertPorts(commandLine).split(" ")));
    return new ProcessBuilder(command).directory(directory.toFile());
  }

  private String insertPorts(String text) {
    return Pattern.compile("@([A-Z_0-9]+)@")
        .matcher(text)
        .replaceAll(
            name ->
                Integer.toString(Objects.requireNonNull(ports.get(name.group(1))).getLocalPort()));
  }
}
