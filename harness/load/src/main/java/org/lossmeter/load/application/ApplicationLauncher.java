package org.lossmeter.load.application;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ApplicationSupport;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.Application;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** Prepares the routes and the environment of the program of {@code load.application}. */
public final class ApplicationLauncher {
  /** Only a file with the extension of a log leaves the worker's runtime directory. */
  private static final String PASSWORD_FILE = "application.password";

  private ApplicationLauncher() {}

  /** Returns whether {@code worker} runs the application. One process serves all its clients. */
  public static boolean runsApplication(ProcessConfiguration worker) {
    return worker.plan().settings().load().application() != null
        && worker.plan().getProcess(worker.name()).number() == 1;
  }

  /** Returns the program, which is not started yet. Blocks. */
  public static Program createProgram(AdapterContext context, ProcessConfiguration worker)
      throws IOException {
    AttemptPlan plan = context.plan();
    TrialSettings settings = plan.settings();
    Application application = context.localConfiguration().findApplication(settings).orElseThrow();
    ApplicationSupport.Account account =
        ApplicationSupport.of(settings).describeApplicationAccount(context);

    Map<String, String> nodeByAddress = new HashMap<>();
    plan.getProcesses(Role.DATABASE)
        .forEach(node -> nodeByAddress.put(node.address().toString(), node.name()));
    Map<String, String> peerByAddress = resolveAddresses(context, worker.name());
    peerByAddress.forEach(
        (address, peer) -> {
          if (settings.database().endpoint() == null
              && plan.getProcess(peer).role() == Role.DATABASE) {
            nodeByAddress.put(address, peer);
          }
        });

    Path directory = Path.of(worker.runtimeDirectory()).toAbsolutePath();
    ProcessBuilder builder =
        new ProcessBuilder(application.command())
            .directory(new File(application.directory()))
            .redirectError(
                ProcessBuilder.Redirect.appendTo(
                    directory.resolve(ApplicationProcess.LOG_FILE).toFile()));
    builder
        .environment()
        .putAll(
            Map.of(
                "LOSSMETER_ADDRESSES", String.join(",", peerByAddress.keySet()),
                "LOSSMETER_USER", account.login().user(),
                "LOSSMETER_DATABASE", account.database(),
                "LOSSMETER_PASSWORD_FILE", writePassword(directory, account.login()).toString(),
                "LOSSMETER_ATTEMPT", plan.attemptId(),
                "LOSSMETER_TIMEOUT_MILLIS", Long.toString(settings.load().timeout().toMillis())));
    return new ApplicationProcess(
        builder,
        nodeByAddress,
        "logs/" + worker.name() + "/" + ApplicationProcess.LOG_FILE,
        application.createOutputObserver());
  }

  /**
   * Returns the program's addresses, each with its peer. Every peer's route leads to a {@code
   * database.endpoint}, so the first one stands for all.
   */
  static Map<String, String> resolveAddresses(AdapterContext context, String worker) {
    TrialSettings settings = context.plan().settings();
    AdapterContext routed = context.routeLoad();
    List<String> peers = settings.describeTopology().listEndpoints(worker);
    Map<String, String> peerByAddress = new LinkedHashMap<>();
    for (String peer : settings.database().endpoint() == null ? peers : peers.subList(0, 1)) {
      peerByAddress.put(resolveRoute(routed, peer).toString(), peer);
    }
    return peerByAddress;
  }

  /**
   * The worker relays the connections, so that they share its link faults and conditions. An
   * existing cluster without those keeps its own addresses, which its certificates name.
   */
  private static Endpoint resolveRoute(AdapterContext context, String peer) {
    TrialSettings settings = context.plan().settings();
    boolean direct =
        settings.database().cluster() != null
            && settings.conditions().timeoutShare() == 0
            && settings.harnessFaults().isEmpty()
            && settings.fault().steps().stream().noneMatch(FaultStep::affectsLinks);
    return direct ? context.plan().getProcess(peer).address() : context.resolveEndpoint(peer);
  }

  private static Path writePassword(Path directory, DatabaseLogin login) throws IOException {
    Path file = directory.resolve(PASSWORD_FILE);
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    return Files.writeString(file, login.password());
  }
}
