package org.lossmeter.controller.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentApi;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.Application;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class ServerInspectionTest {
  private static final Endpoint WORKER_AGENT = new Endpoint("127.0.0.1", 2);

  @TempDir Path directory;

  @Test
  void applicationDigestIsThatOfTheFirstWorkersMachine() throws IOException {
    LocalConfiguration controllerMachine = createMachine("controller", "echo safe");
    Application running = createMachine("worker", "echo unsafe").applications().get("payments");
    TrialSettings settings = SettingsLoader.load(null, List.of(), 2);
    AttemptPlan plan =
        LoopbackPlans.createPlan(settings.withLoad(settings.load().withApplication("payments")));
    List<ProcessPlan> processes =
        plan.processes().stream()
            .map(
                process ->
                    process.name().equals("worker-1")
                        ? new ProcessPlan(
                            process.name(), process.role(), 1, WORKER_AGENT, process.address())
                        : process)
            .toList();

    ServerInspection inspection =
        new ServerInspection(
            plan.withProcesses(processes),
            agent ->
                createAgent(
                    agent.equals(WORKER_AGENT)
                        ? running
                        : controllerMachine.applications().get("payments")),
            controllerMachine);

    assertThat(inspection.resolveLoadDigests())
        .containsEntry(
            ServerObservation.APPLICATION_DIGEST, running.computeDigest(running.hashCommand()));
  }

  private LocalConfiguration createMachine(String name, String script) throws IOException {
    Path machineDirectory = Files.createDirectory(directory.resolve(name));
    Files.writeString(machineDirectory.resolve("app.sh"), script);
    return LocalConfiguration.load(
        Files.writeString(
            machineDirectory.resolve("local.yaml"),
            "applications: {payments: {command: [sh, app.sh], read: 'SELECT 1, 2'}}"));
  }

  private static AgentApi createAgent(Application application) {
    return (AgentApi)
        Proxy.newProxyInstance(
            AgentApi.class.getClassLoader(),
            new Class<?>[] {AgentApi.class},
            (proxy, method, arguments) ->
                CompletableFuture.completedFuture(application.hashCommand()));
  }
}
