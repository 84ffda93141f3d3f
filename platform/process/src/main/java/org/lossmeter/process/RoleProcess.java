package org.lossmeter.process;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.lossmeter.common.Json;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.TrialSettings;

/**
 * The entry point of every Java process that an agent starts; {@link RoleProcessHandle} is the
 * agent's side.
 *
 * <p>Standard input and output carry control lines, and logs go to standard error. Standard input
 * also shows that the agent lives: the process halts when it closes, so it cannot outlive its
 * agent. It halts on any uncaught exception too, because a restart is safer than running without
 * one thread.
 */
public final class RoleProcess {
  private RoleProcess() {}

  /**
   * Starts {@code main} and never returns.
   *
   * @param arguments one element: the path of a {@link ProcessConfiguration} JSON file
   */
  public static void run(String[] arguments, RoleMain main) {
    Thread.setDefaultUncaughtExceptionHandler(RoleProcess::haltAfterFailure);
    try {
      if (arguments.length != 1) {
        throw new IllegalArgumentException(
            "Expected 1 argument, the process configuration file, but got " + arguments.length);
      }
      runRole(Path.of(arguments[0]), main);
    } catch (Exception e) {
      haltAfterFailure(Thread.currentThread(), e);
    }
  }

  private static void runRole(Path configurationFile, RoleMain main) throws Exception {
    PrintStream controlOutput = System.out;
    NettyPreloader.startPreloading();
    ProcessConfiguration configuration = readConfiguration(configurationFile);
    LogTimestamps.redirectStandardStreams(drawClockOffset(configuration));

    ProcessContext context = new ProcessContext(configuration);
    ControlServer control =
        new ControlServer(System.in, controlOutput, context.getLinkTable(), context::updatePlan);
    // A restarted process must obey the active link rules from its first connection on.
    control.serveBufferedRequests();
    Thread channelThread =
        new Thread(
            () -> {
              control.serveUntilEndOfInput();
              Runtime.getRuntime().halt(0);
            },
            "agent-channel");
    channelThread.start();
    main.start(context);
    control.reportReady();
    channelThread.join();
  }

  static ProcessConfiguration readConfiguration(Path file) throws IOException {
    return Json.fromBytes(Files.readAllBytes(file), ProcessConfiguration.class);
  }

  static Duration drawClockOffset(ProcessConfiguration configuration) {
    TrialSettings settings = configuration.plan().settings();
    return LogTimestamps.drawClockOffset(
        settings.seed(), configuration.name(), settings.conditions().clockSkew());
  }

  static void haltAfterFailure(Thread thread, Throwable failure) {
    try {
      System.err.println("Halting after an uncaught exception in thread " + thread.getName());
      failure.printStackTrace(System.err);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
