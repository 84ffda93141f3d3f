package org.lossmeter.systemtests.campaign;

import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.agent.attempt.Attempt;
import org.lossmeter.agent.service.AgentService;
import org.lossmeter.agent.service.AttemptRegistry;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.Credentials;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.network.EventLoops;
import org.lossmeter.rpc.RpcServer;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.TrialSettings;

/**
 * Lightweight agents in this JVM. Each is the production agent service behind a real TLS listener,
 * with its own data directory. It hands out addresses that it has not reserved, so it finds no
 * local process in a plan and starts none; a {@link SimulatedController} plays the trial instead.
 */
final class SimulatedFleet implements AutoCloseable {
  private static final String HOST = AgentOptions.LOOPBACK_HOST;
  private static final long MEMORY_BYTES_PER_CORE = 4L << 30;

  /** No other socket uses this loopback address, so the port of a disconnected agent stays free. */
  private final String listenHost =
      "127."
          + ThreadLocalRandom.current()
              .ints(3, 1, 255)
              .mapToObj(Integer::toString)
              .collect(Collectors.joining("."));

  private final Path directory;
  private final Credentials credentials;
  private final EventLoopGroup group = EventLoops.createGroup(4, "simulated-agents");
  private final Map<Endpoint, AgentApi> services =
      Collections.synchronizedMap(new LinkedHashMap<>());
  private final Map<Endpoint, RpcServer> servers = new HashMap<>();
  private final Map<Path, AttemptRegistry> registries = new HashMap<>();
  private final int coresPerAgent;
  private final List<SimulatedController> controllers = new CopyOnWriteArrayList<>();

  private final Map<Path, String> failingMethods = new ConcurrentHashMap<>();
  private volatile Set<String> methodsFailingEverywhere = Set.of();
  private volatile boolean reportsFullDisks;

  SimulatedFleet(Path directory, int agentCount, int coresPerAgent) throws IOException {
    this.coresPerAgent = coresPerAgent;
    this.directory = Files.createDirectories(directory);
    Credentials.generate(directory.resolve("credentials"));
    credentials = Credentials.load(directory.resolve("credentials"));
    for (int index = 0; index < agentCount; index++) {
      startServer(createService(directory.resolve("agent-" + index), coresPerAgent), 0);
    }
    Files.write(
        directory.resolve("inventory.yaml"), Json.toBytes(Map.of("hosts", services.keySet())));
  }

  /** Returns the command line options that select this fleet. */
  List<String> listOptions() {
    return List.of(
        "--inventory=" + directory.resolve("inventory.yaml"),
        "--credentials=" + directory.resolve("credentials"));
  }

  List<Endpoint> listAgents() {
    return List.copyOf(services.keySet());
  }

  /** Waits until at least {@code count} controllers have started, and returns all, in order. */
  List<SimulatedController> awaitControllers(int count) {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(2))
        .until(() -> controllers.size() >= count);
    return List.copyOf(controllers);
  }

  int countStoredAttempts() {
    return registries.values().stream().mapToInt(registry -> registry.listAttempts().size()).sum();
  }

  /** Cuts {@code agent} off from the coordinator. Simulated controllers still reach it. */
  void disconnectAgent(Endpoint agent) {
    servers.remove(agent).close();
  }

  /** Makes every call of {@code methodName} on one agent fail, as on a full disk. */
  void failCalls(int agentIndex, String methodName) {
    failingMethods.put(directory.resolve("agent-" + agentIndex), methodName);
  }

  void failCallsEverywhere(String... methodNames) {
    methodsFailingEverywhere = Set.of(methodNames);
  }

  /** Makes every agent report 0 free bytes. Writes still succeed. */
  void reportFullDisks() {
    reportsFullDisks = true;
  }

  void reconnectAgent(Endpoint agent) throws IOException {
    startServer(services.get(agent), agent.port());
  }

  /** Replaces every agent with a new one, which stops its attempts and has only its files. */
  void restartAgents(boolean keepFiles) throws IOException {
    List<Endpoint> agents = listAgents();
    agents.forEach(this::disconnectAgent);
    stopAttempts();
    for (int index = 0; index < agents.size(); index++) {
      Path dataDirectory = directory.resolve("agent-" + index);
      if (!keepFiles) {
        FileUtils.deleteDirectory(dataDirectory.toFile());
      }
      startServer(createService(dataDirectory, coresPerAgent), agents.get(index).port());
    }
  }

  @Override
  public void close() throws IOException {
    servers.values().forEach(RpcServer::close);
    stopAttempts();
    EventLoops.shutDownGroup(group);
  }

  /** Stops every attempt, as its contact timeout does. */
  void stopAttempts() throws IOException {
    for (AttemptRegistry registry : registries.values()) {
      for (Attempt attempt : registry.listAttempts()) {
        attempt.stopAttempt(/* keepData= */ false);
      }
    }
  }

  private void startServer(AgentApi service, int port) throws IOException {
    RpcServer server =
        RpcServer.start(
            group,
            listenHost,
            port,
            credentials.handshake(),
            credentials.serverContext(),
            AgentApi.class,
            service);
    Endpoint agent = new Endpoint(listenHost, server.getPort());
    servers.put(agent, server);
    services.put(agent, service);
  }

  private AgentApi createService(Path dataDirectory, int cores) throws IOException {
    AgentOptions options =
        new AgentOptions(
            dataDirectory,
            new Endpoint(HOST, 0),
            HOST,
            0,
            0,
            cores,
            cores * MEMORY_BYTES_PER_CORE,
            null,
            null,
            false,
            Long.MAX_VALUE);
    AttemptRegistry registry = new AttemptRegistry(options, group);
    registries.put(dataDirectory, registry);
    AgentApi service = new AgentService(options, registry);
    return (AgentApi)
        Proxy.newProxyInstance(
            AgentApi.class.getClassLoader(),
            new Class<?>[] {AgentApi.class},
            (proxy, method, arguments) ->
                method.getName().equals(failingMethods.get(dataDirectory))
                        || methodsFailingEverywhere.contains(method.getName())
                    ? CompletableFuture.failedFuture(new IOException("No space left on device"))
                    : switch (method.getName()) {
                      case "prepareAttempt" ->
                          service
                              .prepareAttempt(
                                  (long) arguments[0],
                                  (String) arguments[1],
                                  (TrialSettings) arguments[2],
                                  List.of())
                              .thenApply(
                                  none ->
                                      Collections.nCopies(
                                          ((List<?>) arguments[3]).size(), new Endpoint(HOST, 1)));
                      case "startAttempt" ->
                          service
                              .startAttempt((long) arguments[0], (AttemptPlan) arguments[1])
                              .thenRun(
                                  () -> startControllerOnce((AttemptPlan) arguments[1], service));
                      case "getMachine" -> service.getMachine().thenApply(this::removeUsage);
                      default -> method.invoke(service, arguments);
                    });
  }

  /** The load of the test's machine says nothing about a simulated one. */
  private MachineInfo removeUsage(MachineInfo info) {
    return new MachineInfo(
        info.cores(),
        info.memoryBytes(),
        reportsFullDisks ? 0 : info.freeDiskBytes(),
        info.version(),
        info.generation(),
        null,
        null,
        Long.MAX_VALUE,
        info.agentId());
  }

  private void startControllerOnce(AttemptPlan plan, AgentApi service) {
    // The proxy delegates equals to its service.
    if (getService(plan.getProcess("controller").agent()).equals(service)) {
      controllers.add(
          new SimulatedController(plan, this::getService, directory.resolve(plan.attemptId())));
    }
  }

  /** A plan may name an agent by any address of its host. */
  private AgentApi getService(Endpoint agent) {
    return services.get(
        listAgents().stream().filter(own -> own.port() == agent.port()).findFirst().orElseThrow());
  }
}
