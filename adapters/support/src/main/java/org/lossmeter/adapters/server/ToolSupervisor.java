package org.lossmeter.adapters.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.lang3.StringUtils;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapter.SupervisorPatterns;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.ToolPrograms.Program;
import org.lossmeter.settings.TrialSettings;

/**
 * Runs the programs of a {@link CommandTool} for one attempt. The script {@code
 * lossmeter-supervise} runs each daemon, in the process tree of its server if it has one, so that a
 * fault reaches both. Thread-safe.
 */
final class ToolSupervisor {
  private static final Pattern NO_LINE = Pattern.compile("(?!)");

  /** A daemon's failure changes the failover as much as a server's crash. */
  static final SupervisorPatterns PATTERNS =
      new SupervisorPatterns(
          NO_LINE,
          NO_LINE,
          Pattern.compile("lossmeter-supervise: started the server as PID (\\d+)"),
          NO_LINE,
          NO_LINE,
          Pattern.compile("lossmeter-supervise: the daemon exited with code [1-9]"),
          NO_LINE,
          NO_LINE,
          NO_LINE,
          Pattern.compile("lossmeter-supervise: lossmeter-server stopped the server"));

  /** The scripts' directory, which is on the programs' PATH. They also keep their state there. */
  private static final String CONTROL_DIRECTORY = CommandTool.DIRECTORY + "/.lossmeter";

  private static final String SUPERVISOR_SCRIPT = "lossmeter-supervise";
  private static final List<String> SCRIPTS = List.of(SUPERVISOR_SCRIPT, "lossmeter-server");
  private static final String HOLD_FILE = CONTROL_DIRECTORY + "/daemon.held";
  private static final String STARTED_FILE = CONTROL_DIRECTORY + "/daemon.started";
  private static final String FAILED_FILE = CONTROL_DIRECTORY + "/daemon.failed";
  private static final String STOPPED_FILE = CONTROL_DIRECTORY + "/server.stopped";
  private static final String PASSWORD_FILE = CONTROL_DIRECTORY + "/password";

  /** A daemon that fails within this time after set-up fails the set-up. */
  private static final Duration START_CHECK_TIME = Duration.ofSeconds(1);

  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_QUOTED_CHARACTERS = 1_000;

  private final ToolAccess access;
  private final ToolBundle bundle;

  /** The processes whose daemons wait for their set-up, or for the end of their restore. */
  private final Set<String> heldProcesses = ConcurrentHashMap.newKeySet();

  /** Throws unless this machine has the entry that the trial was planned with. */
  ToolSupervisor(ProcessConfiguration process) throws IOException {
    TrialSettings settings = process.plan().settings();
    access = ((CommandTool) Adapters.findFailoverTool(settings)).access();
    bundle = ToolBundle.loadBundle(settings, ServerPrograms.loadConfiguration(process), access);
    if (!bundle.definition().equals(settings.failover().definition())) {
      throw new IOException(
          "failover_tools.%s or one of its files differs from what the trial was planned with; give every machine the same"
              .formatted(settings.failover().tool()));
    }
  }

  /**
   * Installs the tool's files, and returns the command that runs the process's daemon and {@code
   * serverCommand}, which is empty for a monitor or router.
   */
  List<String> prepareCommand(
      ProcessConfiguration process, ServerDirectory directory, List<String> serverCommand)
      throws IOException {
    if (process.incarnation() == 1) {
      heldProcesses.add(process.name());
    }
    installFiles(process, directory);
    setHeld(process, directory, heldProcesses.contains(process.name()));
    List<String> command =
        new ArrayList<>(
            List.of(
                "sh", directory.resolveServerPath(CONTROL_DIRECTORY + "/" + SUPERVISOR_SCRIPT)));
    if (!serverCommand.isEmpty()) {
      command.addAll(serverCommand);
      command.addAll(bundle.programs().serverArguments());
    }
    return command;
  }

  /** {@code wrapper} returns a command that runs in the process's network namespace. */
  void setUpProcess(
      ProcessConfiguration process, ServerDirectory directory, UnaryOperator<List<String>> wrapper)
      throws IOException {
    if (!heldProcesses.contains(process.name())) {
      return;
    }
    if (selectDaemon(process) == Program.START) {
      runProgram(Program.SETUP, process, directory, wrapper, Role.DATABASE.formatName(1));
    }
    releaseDaemon(process, directory);
  }

  /**
   * Runs {@code restore} and then the tool's {@code rejoin}. A node that {@code restore} restarts
   * runs no daemon until then.
   */
  void restoreNode(RestoreRequest request, ServerDirectory directory, IORunnable restore)
      throws IOException {
    ProcessConfiguration node = request.node();
    heldProcesses.add(node.name());
    if (Files.exists(directory.resolveLocalPath(STOPPED_FILE))) {
      request.process().killProcess();
    }
    restore.run();
    runProgram(Program.REJOIN, node, directory, request.process()::wrapCommand, request.primary());
    releaseDaemon(node, directory);
  }

  private void releaseDaemon(ProcessConfiguration process, ServerDirectory directory)
      throws IOException {
    Program daemon = selectDaemon(process);
    Path started = directory.resolveLocalPath(STARTED_FILE);
    Path failed = directory.resolveLocalPath(FAILED_FILE);
    boolean running = Files.exists(started);
    Files.deleteIfExists(failed);
    setHeld(process, directory, false);
    if (running || !bundle.programs().hasProgram(daemon)) {
      return;
    }
    String description = describeProgram(daemon, process);
    Polling.awaitCondition(
        description + " to start",
        START_TIMEOUT,
        IOException::new,
        () -> Files.exists(started) || Files.exists(failed));
    if (Polling.waitUntil(START_CHECK_TIME, () -> Files.exists(failed))) {
      throw new IOException(description + " failed: " + readLogTail(process));
    }
  }

  private String readLogTail(ProcessConfiguration process) throws IOException {
    String log =
        new String(Files.readAllBytes(Path.of(process.runtimeDirectory(), "output.log")), UTF_8);
    List<String> lines = maskPasswords(log, process.plan()).lines().toList();
    return StringUtils.right(
        String.join("\n", lines.subList(Math.max(0, lines.size() - 6), lines.size())),
        MAX_QUOTED_CHARACTERS);
  }

  private void setHeld(ProcessConfiguration process, ServerDirectory directory, boolean held)
      throws IOException {
    if (held) {
      directory.writeFile(HOLD_FILE, "");
    } else {
      heldProcesses.remove(process.name());
      directory.deleteRecursively(HOLD_FILE);
    }
  }

  private void runProgram(
      Program program,
      ProcessConfiguration node,
      ServerDirectory directory,
      UnaryOperator<List<String>> wrapper,
      String primary)
      throws IOException {
    if (bundle.programs().hasProgram(program)) {
      List<String> command =
          List.of(
              "sh",
              directory.resolveServerPath(CONTROL_DIRECTORY + "/" + program.getLabel()),
              "LOSSMETER_PRIMARY=" + node.plan().getProcess(primary).address());
      List<String> wrappedCommand = wrapper.apply(directory.wrapCommand(command));
      try {
        ServerPrograms.runProgram(wrappedCommand, describeProgram(program, node));
      } catch (IOException e) {
        // The exception is not chained, because its message has the unmasked output.
        throw new IOException(maskPasswords(String.valueOf(e.getMessage()), node.plan()));
      }
    }
  }

  /** Masks the passwords of {@code plan} in a program's {@code output}, which gets recorded. */
  private String maskPasswords(String output, AttemptPlan plan) {
    return output
        .replace(access.getAdminLogin(plan).password(), "***")
        .replace(access.getLoadLogin(plan).password(), "***");
  }

  private static String describeProgram(Program program, ProcessConfiguration process) {
    return "failover_tools.%s.%s on %s"
        .formatted(process.plan().settings().failover().tool(), program.getLabel(), process.name());
  }

  private static Program selectDaemon(ProcessConfiguration process) {
    if (process.plan().getProcess(process.name()).role() == Role.DATABASE) {
      return Program.START;
    }
    return process.name().equals(Role.FAILOVER_MANAGER.getLabel())
        ? Program.MONITOR
        : Program.ROUTER;
  }

  /** The copies stay as the tool leaves them, unless a wipe has removed them. */
  private void installFiles(ProcessConfiguration process, ServerDirectory directory)
      throws IOException {
    directory.deleteRecursively(CONTROL_DIRECTORY);
    for (Map.Entry<String, byte[]> file : bundle.contentByPath().entrySet()) {
      String name = CommandTool.DIRECTORY + "/" + file.getKey();
      if (!Files.exists(directory.resolveLocalPath(name))) {
        directory.writeProgram(name, file.getValue());
      }
    }
    for (String script : SCRIPTS) {
      try (InputStream content =
          Objects.requireNonNull(ToolSupervisor.class.getResourceAsStream(script))) {
        directory.writeProgram(CONTROL_DIRECTORY + "/" + script, content.readAllBytes());
      }
    }
    directory.writeFile(CONTROL_DIRECTORY + "/shutdown-signal", access.getShutdownSignal());
    directory.writeFile(
        CONTROL_DIRECTORY + "/restart-arguments",
        "set -- \"$@\" " + quoteWords(access.listRestartArguments(directory).stream()) + "\n");
    Map<String, String> environment = prepareEnvironment(process, directory);
    Map<String, Program> programsByScript =
        Map.of("daemon", selectDaemon(process), "setup", Program.SETUP, "rejoin", Program.REJOIN);
    for (Map.Entry<String, Program> script : programsByScript.entrySet()) {
      List<String> command = bundle.programs().commands().get(script.getValue());
      if (command != null) {
        directory.writeFile(
            CONTROL_DIRECTORY + "/" + script.getKey(), formatScript(environment, command));
      }
    }
  }

  private Map<String, String> prepareEnvironment(
      ProcessConfiguration configuration, ServerDirectory directory) throws IOException {
    AttemptPlan plan = configuration.plan();
    ProcessPlan process = plan.getProcess(configuration.name());
    // A router forwards connections from outside the trial, so it gets no administrator's account.
    DatabaseLogin login =
        selectDaemon(configuration) == Program.ROUTER
            ? access.getLoadLogin(plan)
            : access.getAdminLogin(plan);
    directory.writeFile(PASSWORD_FILE, login.password());
    Map<String, String> environment =
        new TreeMap<>(access.prepareClients(process, login, directory));
    environment.put("HOME", directory.resolveServerPath(CommandTool.DIRECTORY));
    environment.put("LANG", "C.UTF-8");
    environment.put(
        "PATH", bundle.searchPath() + ":" + directory.resolveServerPath(CONTROL_DIRECTORY));
    environment.put("LOSSMETER_NAME", process.name());
    environment.put("LOSSMETER_NUMBER", Integer.toString(process.number()));
    environment.put("LOSSMETER_HOST", requireNumericHost(process));
    environment.put("LOSSMETER_PORT", Integer.toString(process.address().port()));
    environment.put("LOSSMETER_NODES", joinNodes(plan, ProcessPlan::name));
    environment.put(
        "LOSSMETER_ADDRESSES",
        joinNodes(plan, node -> requireNumericHost(node) + ":" + node.address().port()));
    environment.put("LOSSMETER_USER", login.user());
    environment.put("LOSSMETER_PASSWORD_FILE", directory.resolveServerPath(PASSWORD_FILE));
    return environment;
  }

  /** The plan arrives over the network, and scripts paste its addresses into commands. */
  private static String requireNumericHost(ProcessPlan process) {
    String host = process.address().host();
    if (!host.matches("[0-9.]+")) {
      throw new IllegalArgumentException("the host of " + process.name() + " is no IPv4 address");
    }
    return host;
  }

  private static String joinNodes(AttemptPlan plan, Function<ProcessPlan, String> formatter) {
    return plan.settings().describeTopology().listNames(Role.DATABASE).stream()
        .map(plan::getProcess)
        .map(formatter)
        .collect(Collectors.joining(","));
  }

  /** The script's own arguments are further variables. */
  private static String formatScript(Map<String, String> environment, List<String> command) {
    Stream<String> variables =
        environment.entrySet().stream().map(entry -> entry.getKey() + "=" + entry.getValue());
    return "exec env -i --chdir=%s %s \"$@\" %s\n"
        .formatted(
            quoteWords(Stream.of(environment.get("HOME"))),
            quoteWords(variables),
            quoteWords(command.stream()));
  }

  private static String quoteWords(Stream<String> words) {
    return words
        .map(word -> "'" + word.replace("'", "'\\''") + "'")
        .collect(Collectors.joining(" "));
  }
}
