package org.lossmeter.oracle.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.lossmeter.oracle.check.TrialFiles;
import org.lossmeter.oracle.tap.TapServer;

/** One attempt of a running lossmeter command. Its waits may run concurrently. */
record RunningTrial(
    LossmeterProcess process, TrialFiles files, TapServer tap, Inventory inventory) {
  private static final List<String> PHASES =
      List.of("setup", "load", "seal", "final_read", "recording", "done");

  private static final Pattern ROUND_PROGRESS = Pattern.compile("round (\\d+) of \\d+");

  boolean hasResult() {
    return files.hasFile("result.json");
  }

  void awaitResult() throws IOException, InterruptedException {
    process.waitUntil("result.json", this::hasResult);
  }

  /** Waits for {@code phase} or a later one. Returns false if the result came first. */
  boolean awaitPhase(String phase) throws IOException, InterruptedException {
    process.waitUntil("the phase " + phase, () -> hasResult() || hasReachedPhase(phase));
    return !hasResult();
  }

  /** Waits for the first write on the wire. Returns false if the result came first. */
  boolean awaitLoad() throws IOException, InterruptedException {
    process.waitUntil("the first write", () -> hasResult() || !tap.copyLastSequences().isEmpty());
    return awaitPhase("load");
  }

  /** Waits until the progress output names round {@code number} or a later one, or the result. */
  boolean awaitRound(int number) throws IOException, InterruptedException {
    process.waitUntil(
        "round " + number,
        () ->
            hasResult()
                || ROUND_PROGRESS
                    .matcher(process.readRecentOutput())
                    .results()
                    .anyMatch(match -> Integer.parseInt(match.group(1)) >= number));
    return !hasResult();
  }

  /** Waits until the controller has logged {@code text}. */
  void awaitActivity(String text) throws IOException, InterruptedException {
    process.waitUntil("the controller's activity " + text, () -> hasLoggedActivity(text));
  }

  boolean hasLoggedActivity(String text) throws IOException {
    Optional<Path> log =
        findProperty("controller", "data_directory")
            .map(data -> Path.of(data, "../../runtime/controller/output.log").normalize())
            .filter(Files::exists);
    return log.isPresent() && Files.readString(log.get()).contains(text);
  }

  LocalMachine findMachine(String processName) throws IOException {
    return inventory.getMachine(findProperty(processName, "agent").orElseThrow());
  }

  private Optional<String> findProperty(String processName, String property) throws IOException {
    return files.listProcesses().stream()
        .filter(entry -> entry.required("name").asText().equals(processName))
        .map(entry -> entry.required(property).asText())
        .findFirst();
  }

  /**
   * Matches only descendants of the command and its agents, so that a reused PID is never returned.
   */
  List<ProcessHandle> findProcesses(String nameOrRole) throws IOException {
    return files.listProcesses().stream()
        .filter(entry -> entry.required("running").asBoolean())
        .filter(
            entry ->
                entry.required("name").asText().equals(nameOrRole)
                    || entry.required("role").asText().equals(nameOrRole))
        .flatMap(entry -> ProcessHandle.of(entry.required("pid").asLong()).stream())
        .filter(handle -> process.isAncestorOf(handle) || inventory.hostsProcess(handle))
        .toList();
  }

  private boolean hasReachedPhase(String phase) throws IOException {
    return files.hasFile("processes.json")
        && PHASES.indexOf(files.readJson("processes.json").required("phase").asText())
            >= PHASES.indexOf(phase);
  }
}
