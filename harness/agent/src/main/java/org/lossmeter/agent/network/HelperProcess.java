package org.lossmeter.agent.network;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.lossmeter.network.LinkControl;
import org.lossmeter.process.ControlServer;
import org.lossmeter.process.RoleProcessHandle;

/** A child process that runs until its standard input ends, and so cannot outlive the agent. */
final class HelperProcess {
  static final String READY_LINE = "ready";

  private final Process process;

  private final String description;
  private volatile boolean stopRequested;

  private HelperProcess(Process process, String description) {
    this.description = description;
    this.process = process;
  }

  /** Returns once the process has printed {@link #READY_LINE}, or throws with its output. */
  static HelperProcess startProcess(ProcessBuilder builder, String description) throws IOException {
    HelperProcess helper =
        new HelperProcess(builder.redirectErrorStream(true).start(), description);
    helper.exchangeLines("", READY_LINE);
    return helper;
  }

  /** Sends {@code input}, and returns the lines that the process prints before {@code endLine}. */
  List<String> exchangeLines(String input, String endLine) throws IOException {
    process.outputWriter(StandardCharsets.UTF_8).append(input).flush();
    BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
    List<String> lines = new ArrayList<>();
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      if (line.equals(endLine)) {
        return lines;
      }
      lines.add(line);
    }
    throw new IOException(description + " failed: " + String.join(" ", lines));
  }

  /** Takes over the pipes of a process that runs a {@link ControlServer}. Call it once. */
  LinkControl openLinkControl() {
    return new RoleProcessHandle(process);
  }

  /** Throws once the process has exited, because its PID may then belong to another one. */
  long requirePid() throws IOException {
    if (!process.isAlive()) {
      throw new IOException("the process of " + description + " has exited");
    }
    return process.pid();
  }

  /** Lets the process exit by itself, and kills it after {@code timeout}. */
  void closeInput(Duration timeout) {
    stopRequested = true;
    IOUtils.closeQuietly(process.getOutputStream());
    process.onExit().completeOnTimeout(process, timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    stopProcess();
  }

  /** Returns whether the process has exited without a request. */
  boolean hasFailed() {
    return !process.isAlive() && !stopRequested;
  }

  void stopProcess() {
    stopRequested = true;
    process.destroyForcibly().onExit().join();
  }
}
