package org.lossmeter.agent;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.agent.process.JavaCommands;
import org.lossmeter.agent.process.JitMode;
import org.lossmeter.agent.process.OsProcesses;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.Credentials;
import org.lossmeter.network.EventLoops;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Signal;
import org.slf4j.LoggerFactory;

/**
 * An agent process that lives as long as its parent. It has its own session, so a terminal's Ctrl-C
 * reaches only the parent. It is killed if it stays stopped for {@link #STOP_TIMEOUT}.
 */
public final class LocalAgent implements AutoCloseable {
  private static final long EXIT_TIMEOUT_SECONDS = 60;

  private static final Duration STATE_SAMPLE_INTERVAL = Duration.ofMillis(500);

  /** A trial can survive a shorter stop of its agent. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  /** Enough for several final reads of 200 million rows at once. */
  private static final int HEAP_MIB = 1024;

  private final Process process;
  private final Endpoint endpoint;
  private final EventLoopGroup group;
  private final AgentClient client;
  private volatile boolean shuttingDown;

  private LocalAgent(Process process, Credentials credentials) throws IOException {
    this.process = process;

    group = EventLoops.createGroup(1, "agent-client");
    String address = process.inputReader(StandardCharsets.UTF_8).readLine();
    if (address == null) {
      throw new IOException(
          "The local agent exited with code "
              + process.onExit().join().exitValue()
              + " before it was ready.");
    }
    endpoint = Endpoint.parse(address);
    client = new AgentClient(endpoint, credentials, group);
    checkProcessState(Duration.ZERO);
  }

  public static LocalAgent start(Path dataDirectory, @Nullable Path localConfigurationFile)
      throws IOException {
    return start(dataDirectory, localConfigurationFile, /* singleBuiltinTrial= */ false);
  }

  /**
   * One trial of the built-in database does not repay fully optimized code in its agent; see
   * journal/jit-settings.md.
   */
  public static LocalAgent start(
      Path dataDirectory, @Nullable Path localConfigurationFile, boolean singleBuiltinTrial)
      throws IOException {
    MachineRequirements.checkPrograms();
    AgentOptions options = AgentOptions.createLocal(dataDirectory, localConfigurationFile);
    Credentials credentials =
        Credentials.loadToken(Objects.requireNonNull(options.credentialsDirectory()));
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(
        JavaCommands.buildCommand(
            new LaunchCommand.JavaMain(AgentMain.class.getName(), HEAP_MIB, HEAP_MIB),
            singleBuiltinTrial ? JitMode.LIMITED_INLINING : JitMode.OPTIMIZING));
    command.add(dataDirectory.toString());
    if (localConfigurationFile != null) {
      command.add(localConfigurationFile.toString());
    }
    return new LocalAgent(
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start(),
        credentials);
  }

  /**
   * Runs the {@code cleanup_hook} of the attempts that an agent left running when it died. Another
   * agent does that as it starts.
   */
  public static void cleanUpClusters(Path dataDirectory, @Nullable Path localConfigurationFile)
      throws IOException {
    if (LocalConfiguration.load(localConfigurationFile).clusters().values().stream()
        .anyMatch(cluster -> cluster.cleanupHook() != null)) {
      start(dataDirectory, localConfigurationFile).close();
    }
  }

  public Endpoint getEndpoint() {
    return endpoint;
  }

  public AgentClient getClient() {
    return client;
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Continues the agent whenever it is stopped from now on, so that it can delete its data. */
  public void prepareShutdown() {
    shuttingDown = true;
    try {
      if (OsProcesses.isStopped(process.toHandle())) {
        OsProcesses.sendSignal(Signal.CONT, List.of(process.toHandle()));
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(LocalAgent.class).warn("cannot continue the local agent", e);
    }
  }

  /** {@code stopDuration} is counted in samples, so a pause of this process does not add to it. */
  private void checkProcessState(Duration stopDuration) {
    if (shuttingDown) {
      prepareShutdown();
    }
    boolean stopped = OsProcesses.isStopped(process.toHandle());
    if (stopped && stopDuration.compareTo(STOP_TIMEOUT) >= 0) {
      LoggerFactory.getLogger(LocalAgent.class)
          .warn(
              "killing the local agent (PID {}), which has been stopped for {}",
              process.pid(),
              Durations.format(STOP_TIMEOUT));
      process.destroyForcibly();
    } else if (process.isAlive()) {
      BlockingTasks.scheduleTask(
          "checking the state of the local agent",
          STATE_SAMPLE_INTERVAL,
          () ->
              checkProcessState(
                  stopped ? stopDuration.plus(STATE_SAMPLE_INTERVAL) : Duration.ZERO));
    }
  }

  /** Returns once the agent and all its processes have exited. */
  @Override
  public void close() throws IOException {
    client.close();
    EventLoops.shutDownGroup(group);
    process.getOutputStream().close();
    if (OsProcesses.isStopped(process.toHandle())) {
      // A stopped agent cannot see the end of its input. Its processes die with it.
      process.destroyForcibly();
    }
    process
        .onExit()
        .completeOnTimeout(process, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join()
        .destroyForcibly();
  }
}
