package org.lossmeter.agent;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.Credentials;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.ProcessActions;

/** An embedded agent and one attempt on it, driven through the agent's socket. */
abstract class AgentFixture {
  static final String ATTEMPT_ID = "0123456789abcdef";
  static final String APPENDER = "database-1";
  static final String SHELL = "database-2";
  static final String LEDGER = "ledger-1";
  static final long GENERATION = 1;
  static final TrialSettings SETTINGS = SettingsLoader.load(null, List.of("seed=1"), 2);
  static final FaultStep KILL = FaultStep.of(new ProcessActions.SendSignal(Signal.KILL, true));
  static final FaultStep STOP = FaultStep.of(new ProcessActions.SendSignal(Signal.STOP, true));

  final EventLoopGroup group = EventLoops.createGroup(1, "test");
  @TempDir Path directory;
  AgentServer server;
  AgentClient client;
  AgentApi api;
  long dataLimitBytes = Long.MAX_VALUE;

  @AfterEach
  final void closeAgent() throws IOException {
    if (server != null) {
      server.close();
    }
    EventLoops.shutDownGroup(group);
  }

  final Path getDataDirectory() {
    return directory.resolve("agent data");
  }

  final AgentOptions createOptions(String host, Path localConfigurationFile) {
    return new AgentOptions(
        getDataDirectory(),
        new Endpoint(host, 0),
        host,
        0,
        0,
        null,
        null,
        directory.resolve("token"),
        localConfigurationFile,
        /* resumeAttempts= */ true,
        dataLimitBytes);
  }

  final void startAgent() throws IOException {
    startAgent(Credentials.loadToken(directory.resolve("token")), null);
  }

  final void startAgent(Credentials credentials, Path localConfigurationFile) throws IOException {
    server =
        new AgentServer(
            createOptions(AgentOptions.LOOPBACK_HOST, localConfigurationFile), credentials, group);
    client = new AgentClient(server.getEndpoint(), credentials, group);
    api = client.getApi();
  }

  final void restartAgent() throws IOException {
    server.close();
    startAgent();
  }

  /** Starts an attempt in which the agent runs {@code localName} only. */
  final void startAttempt(String localName) {
    startAttempt(ATTEMPT_ID, SETTINGS, localName);
  }

  final void startAttempt(String attemptId, TrialSettings settings, String localName) {
    List<ProcessPlan> template = LoopbackPlans.createPlan(settings).processes();
    Endpoint localAddress =
        api.prepareAttempt(GENERATION, attemptId, settings, List.of(APPENDER)).join().get(0);
    // A reserved port refuses connections, so it can represent the absent processes.
    String unusedId = "f".repeat(15) + attemptId.charAt(15);
    Endpoint closedAddress =
        api.prepareAttempt(GENERATION, unusedId, SETTINGS, List.of(APPENDER)).join().get(0);
    List<ProcessPlan> processes = new ArrayList<>();
    for (ProcessPlan process : template) {
      Endpoint address = process.name().equals(localName) ? localAddress : closedAddress;
      processes.add(
          new ProcessPlan(process.name(), process.role(), process.number(), address, address));
    }
    api.startAttempt(
            GENERATION,
            new AttemptPlan(attemptId, "token", Map.of(), settings, processes, List.of(), 0))
        .join();
  }

  /** Starts {@link #SHELL} and returns it with its child. */
  final List<ProcessHandle> startShell() {
    startAttempt(SHELL);
    waitUntil(() -> getProcess().running());
    ProcessHandle root = ProcessHandle.of(getProcess().pid()).orElseThrow();
    waitUntil(() -> root.children().count() == 1);
    return List.of(root, root.children().findFirst().orElseThrow());
  }

  final ProcessStatus getProcess() {
    return api.getAttempt(ATTEMPT_ID).join().processes().get(0);
  }

  final ProcessStatus awaitIncarnation(int incarnation) {
    waitUntil(() -> getProcess().incarnation() == incarnation && getProcess().ready());
    return getProcess();
  }

  final void applyFault(String id, FaultStep step) {
    api.applyFault(
            ATTEMPT_ID,
            0,
            new BoundStep(id, step, List.of(getProcess().name()), List.of("ledger-2", "ledger-3")))
        .join();
  }

  final long getEffect(String id) {
    return api.listFaultEffects(ATTEMPT_ID, id).join().stream().mapToLong(StepEffect::count).sum();
  }

  final Map<String, Long> countLinkEffects(String id) {
    return api.listFaultEffects(ATTEMPT_ID, id).join().stream()
        .filter(effect -> effect.peer() != null)
        .collect(Collectors.toMap(StepEffect::target, StepEffect::count, Long::sum));
  }

  final Path getRuntimeDirectory(String process) {
    return getDataDirectory().resolve(Path.of("attempts", ATTEMPT_ID, "runtime", process));
  }

  /** Returns {@code step} with the JSON field {@code name} replaced. */
  static FaultStep replaceField(FaultStep step, String name, Object value) {
    ObjectNode fields = Json.getMapper().valueToTree(step);
    return Json.fromBytes(Json.toBytes(fields.putPOJO(name, value)), FaultStep.class);
  }

  /** Returns the state letter of {@code pid}, or Z if it is gone. */
  static char readState(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      return stat.charAt(stat.lastIndexOf(')') + 2);
    } catch (IOException e) {
      return 'Z';
    }
  }

  static void awaitExits(List<ProcessHandle> handles) {
    waitUntil(() -> handles.stream().allMatch(handle -> readState(handle.pid()) == 'Z'));
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofSeconds(60)).pollInterval(Duration.ofMillis(20)).until(condition);
  }
}
