package org.lossmeter.adapters.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.DiskSupport;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.adapter.NodeProcess;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.process.Certificates;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.ServerCertificate;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** A JUnit extension that runs a trial's database servers on loopback, without an agent. */
@SuppressWarnings("NullAway.Init") // startCluster initializes the fields.
public final class ServerCluster implements AfterEachCallback {
  public static final String NODE_1 = "database-1";
  public static final String NODE_2 = "database-2";
  public static final String NODE_3 = "database-3";
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Map<String, Process> processes = new HashMap<>();
  private final Map<String, ProcessConfiguration> configurations = new HashMap<>();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private Path directory;
  private DatabaseAdapter adapter;
  private AdapterContext context;
  private NodeLauncher launcher;
  private @Nullable String localConfigurationFile;
  private ClusterObserver observer;
  private ManagerClient manager;
  private WriteClient writeClient;
  private EventLoopGroup eventLoops;

  /**
   * Returns once {@link #NODE_1} replicates. Skips the test if a program or privilege is missing.
   */
  public void startCluster(Path parentDirectory, String type, String... overrides)
      throws IOException {
    startConfiguredCluster(parentDirectory, null, type, overrides);
  }

  /**
   * Resolves settings as the command line does. Skips the test if a program or privilege is
   * missing.
   */
  public static TrialSettings resolveSettings(
      LocalConfiguration localConfiguration, String type, String... overrides) {
    return SettingsLoader.load(
        null,
        Stream.concat(
                Stream.concat(streamBaseOverrides(type), Stream.of("load.clients=4")),
                Stream.of(overrides))
            .toList(),
        2,
        stated -> {
          assumeThatCode(() -> Adapters.checkMachine(stated, localConfiguration))
              .doesNotThrowAnyException();
          try {
            return Adapters.inspectConfiguration(stated, localConfiguration).toResolution();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** A test's clients await a replica, unless it overrides {@code replication.mode}. */
  private static Stream<String> streamBaseOverrides(String type) {
    return Adapters.find(type).clientsAwaitReplicas()
        ? Stream.of("database.type=" + type, "replication.mode=semi-sync")
        : Stream.of("database.type=" + type);
  }

  /** Like {@link #startCluster}, with the local configuration in {@code file}. */
  public void startConfiguredCluster(
      Path parentDirectory, @Nullable Path file, String type, String... overrides)
      throws IOException {
    localConfigurationFile = file == null ? null : file.toString();
    LocalConfiguration localConfiguration = LocalConfiguration.load(file);
    TrialSettings settings = resolveSettings(localConfiguration, type, overrides);
    directory = parentDirectory;
    adapter = Adapters.find(type);
    adapter.validate(settings);
    AttemptPlan plan = Certificates.addCertificate(LoopbackPlans.createPlan(settings));
    context =
        new AdapterContext(
            plan, new Dialer(plan, "controller", new LinkTable()), localConfiguration);
    launcher = adapter.createNodeLauncher();
    observer = adapter.createClusterObserver(context);
    writeClient = adapter.createWriteClient(context);
    eventLoops = EventLoops.createGroup(1, "test-load");
    manager = Adapters.findFailoverTool(settings).createClient(context, eventLoops);
    resources.addAll(
        List.of(writeClient, observer, context.dialer(), eventLoops::shutdownGracefully));
    for (String node : settings.describeTopology().listNames(Role.DATABASE)) {
      startNode(node);
    }
    // A test issues the built-in manager's commands itself.
    if (!settings.failover().hasBuiltinManager()) {
      for (String process : settings.describeTopology().listNames(Role.FAILOVER_MANAGER)) {
        startProcess(process);
      }
    }
    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .untilAsserted(
            () -> {
              observer.initializeCluster();
              manager.startMonitoring();
            });
    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .untilAsserted(
            () -> {
              observer.confirmReplication(NODE_1);
              manager.confirmMonitoring();
            });
  }

  public AdapterContext getContext() {
    return context;
  }

  /**
   * Returns the context of a second attempt that attaches to these servers with {@code login}. Its
   * one endpoint has the name and address of {@link #NODE_1}.
   */
  public AdapterContext createAttachedContext(DatabaseLogin login, String... overrides)
      throws IOException {
    Path passwordFile =
        Files.writeString(Files.createTempFile(directory, "password", ""), login.password());
    AttemptPlan started = context.plan();
    List<Endpoint> nodes =
        started.getProcesses(Role.DATABASE).stream().map(ProcessPlan::address).toList();
    TrialSettings settings =
        SettingsLoader.load(
            null,
            Stream.concat(
                    Stream.concat(
                        streamBaseOverrides(adapter.getType()),
                        Stream.of("database.cluster=test", "fault.type=none")),
                    Stream.of(overrides))
                .toList(),
            2);
    Path caFile = Files.createTempFile(directory, "ca", ".pem");
    ServerCertificate certificate = started.certificate();
    Files.writeString(caFile, certificate == null ? "" : certificate.certificate());
    return new AdapterContext(
        new AttemptPlan(
            "0123456789abcdef", "unused", Map.of(), settings, started.processes(), List.of(), 0),
        context.dialer(),
        new LocalConfiguration(
            Map.of(),
            Map.of(),
            Map.of(
                "test",
                new AttachedCluster(
                    nodes,
                    login.user(),
                    passwordFile.toString(),
                    Map.of(NODE_1, nodes.get(0)),
                    settings.database().tls() ? caFile.toString() : null,
                    null,
                    null)),
            List.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of()));
  }

  /** Runs the set-up of an attached trial once, with {@link #NODE_1} as the primary. */
  public ClusterObserver attachCluster(DatabaseLogin login, String... overrides)
      throws IOException {
    ClusterObserver attached =
        adapter.createClusterObserver(createAttachedContext(login, overrides));
    resources.addFirst(attached);
    attached.initializeCluster();
    attached.confirmReplication(NODE_1);
    return attached;
  }

  public void assertAttachRefused(
      String expectedMessage, DatabaseLogin login, String... overrides) {
    assertThatThrownBy(() -> attachCluster(login, overrides))
        .isInstanceOf(PermanentSetupException.class)
        .hasMessageContaining(expectedMessage);
  }

  /**
   * Like {@link #assertAttachRefused}, for a cluster whose replicas may still be connecting. Any
   * other {@link IOException} repeats the attach, and a successful attach fails at once.
   */
  public PermanentSetupException awaitAttachRefusal(
      String expectedMessage, DatabaseLogin login, String... overrides) {
    return (PermanentSetupException)
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    assertThatIOException()
                        .isThrownBy(() -> attachCluster(login, overrides))
                        .actual(),
                failure ->
                    failure instanceof PermanentSetupException
                        && String.valueOf(failure.getMessage()).contains(expectedMessage));
  }

  public ClusterAdmin getAdmin() {
    return Uncheck.get(observer::getAdmin);
  }

  public ClusterObserver getObserver() {
    return observer;
  }

  public ManagerClient getManager() {
    return manager;
  }

  /** Starts or restarts {@code node} and waits until it answers. */
  public void startNode(String node, String... extraArguments) throws IOException {
    Process process = startProcess(node, extraArguments);
    await()
        .atMost(TIMEOUT)
        .failFast(node + " exited", () -> !process.isAlive())
        .ignoreException(IOException.class)
        .untilAsserted(() -> observer.getStatus(node));
  }

  public Process startProcess(String node, String... extraArguments) throws IOException {
    int incarnation =
        configurations.containsKey(node) ? configurations.get(node).incarnation() + 1 : 1;
    Path runtimeDirectory = Files.createDirectories(directory.resolve(node));
    configurations.put(
        node,
        new ProcessConfiguration(
            context.plan(),
            node,
            incarnation,
            "127.0.0.1",
            directory.resolve(node + "-data").toString(),
            runtimeDirectory.toString(),
            null,
            localConfigurationFile));
    LaunchCommand.Native command =
        (LaunchCommand.Native) launcher.prepareLaunch(configurations.get(node));
    ProcessBuilder builder =
        new ProcessBuilder().redirectErrorStream(true).redirectOutput(getLogFile(node).toFile());
    builder.command(
        Stream.concat(command.arguments().stream(), Stream.of(extraArguments)).toList());
    builder.environment().putAll(command.environment());
    Process process = builder.start();
    processes.put(node, process);
    return process;
  }

  public Path getLogFile(String node) {
    return directory.resolve(node).resolve("output.log");
  }

  public void killNode(String node) {
    Process process = Objects.requireNonNull(processes.remove(node), node);
    List<ProcessHandle> handles =
        Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
    handles.forEach(ProcessHandle::destroyForcibly);
    // A zombie has no command, and whoever adopts an orphan may never reap it.
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                !process.isAlive()
                    && handles.stream().allMatch(handle -> handle.info().command().isEmpty()));
  }

  public RowReader createRowReader() {
    return adapter.createRowReader(context);
  }

  /** Runs {@link NodeLauncher#restoreNode} as an agent would, and returns what it reported. */
  public List<RestoreObservation> restoreNode(String node, String primary, String cursor)
      throws IOException {
    return restoreNode(node, primary, cursor, ExpectedRows.createEmpty());
  }

  /** Like the other overload, with the {@code expected} rows that a controller would pass. */
  public List<RestoreObservation> restoreNode(
      String node, String primary, String cursor, ExpectedRows expected) throws IOException {
    List<RestoreObservation> observations = new ArrayList<>();
    NodeProcess process =
        new NodeProcess() {
          @Override
          public boolean isRunning() {
            return processes.containsKey(node) && processes.get(node).isAlive();
          }

          @Override
          public boolean startProcess() throws IOException {
            return isRunning() || ServerCluster.this.startProcess(node).isAlive();
          }

          @Override
          public void stopProcess(Shutdown shutdown) throws IOException {
            if (isRunning()) {
              shutdown.requestExit();
              killNode(node);
            }
          }
        };
    launcher.restoreNode(
        new RestoreRequest(
            context,
            Objects.requireNonNull(configurations.get(node)),
            process,
            primary,
            cursor,
            expected,
            1,
            observations::add));
    return observations;
  }

  public void cutPower(String node) throws IOException {
    killNode(node);
    DiskSupport.of(launcher)
        .cutPower(Objects.requireNonNull(configurations.get(node), node), OptionalLong.empty());
  }

  /** Kills {@code node} and applies a {@code wipe} step to it. */
  public void wipeNode(String node) throws IOException {
    killNode(node);
    DiskSupport.of(launcher)
        .replaceData(Objects.requireNonNull(configurations.get(node), node), null);
  }

  /** Sends one write on a new connection, and returns the listener of its reply. */
  public RecordingListener sendWrite(String node, String value) {
    return sendWrite(node, value.getBytes(UTF_8), value.getBytes(UTF_8));
  }

  RecordingListener sendWrite(String node, byte[] key, byte[] value) {
    RecordingListener listener = new RecordingListener();
    prepareWrite(node, key, value, listener).run();
    return listener;
  }

  /** Opens a connection, and returns the task that sends one write on it. */
  public Runnable prepareWrite(String node, byte[] key, byte[] value, RecordingListener listener) {
    EventLoop loop = eventLoops.next();
    WriteConnection connection =
        CompletableFuture.supplyAsync(() -> writeClient.connect(node, loop, listener), loop)
            .thenCompose(Function.identity())
            .join();
    return () ->
        CompletableFuture.runAsync(
                () -> {
                  connection.send(key, key.length, value, value.length);
                  connection.flush();
                },
                loop)
            .join();
  }

  /** Waits for the first call of {@code listener} and returns it. */
  public static String awaitReply(RecordingListener listener) {
    return await().atMost(TIMEOUT).until(listener::getCalls, calls -> !calls.isEmpty()).get(0);
  }

  /** Does a final read of the state, and returns the values of the keys that are not reserved. */
  public List<String> readValues(String node) throws IOException {
    observer.prepareFinalRead(node, TIMEOUT);
    List<String> values = Collections.synchronizedList(new ArrayList<>());
    try (RowReader reader = adapter.createRowReader(context)) {
      reader.readState(
          node,
          () ->
              (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {
                if (!new String(key, keyOffset, keyLength, UTF_8)
                    .startsWith(ProbeCodec.RESERVED_KEY_PREFIX)) {
                  values.add(new String(value, valueOffset, valueLength, UTF_8));
                }
              });
    }
    return values;
  }

  @Override
  public void afterEach(ExtensionContext testContext) throws IOException {
    CloseHelper.quietCloseAll(resources);
    List.copyOf(processes.keySet()).forEach(this::killNode);
    for (ProcessConfiguration configuration : configurations.values()) {
      launcher.cleanUp(configuration);
    }
  }
}
