package org.lossmeter.agent.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.lossmeter.process.Commands;

/**
 * An anonymous network namespace. Its processes are killed when it is released or the agent dies,
 * and the kernel then removes it. Without root, it belongs to a user namespace in which the agent's
 * user is root.
 */
final class Namespace {
  /** Root stays outside a user namespace, so that it can start servers as another user. */
  private static final boolean AGENT_IS_ROOT = readOwnId("unix:uid") == 0;

  private static final String HOLD_SCRIPT = "echo " + HelperProcess.READY_LINE + "; read -r _";

  /**
   * Only for a process that has just created its network namespace. It finds the processes that a
   * user's program has detached from their process tree. A further pass kills those that were
   * forked during the previous one.
   */
  private static final String HOLD_AND_KILL_SCRIPT =
      """
      trap '' HUP INT TERM
      %s
      for _ in 1 2 3; do
        found=
        for process in /proc/[0-9]*; do
          if [ "$process/ns/net" -ef /proc/self/ns/net ] && ! [ "$process" -ef /proc/self ]; then
            kill -s KILL "${process#/proc/}" && found=true
          fi
        done
        [ "$found" ] || break
      done
      """
          .formatted(HOLD_SCRIPT);

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private final HelperProcess holder;
  private @Nullable HelperProcess userHolder;

  private Namespace(List<String> prefix, Path directory) throws IOException {
    holder =
        HelperProcess.startProcess(
            new ProcessBuilder(createHolderCommand(prefix, HOLD_AND_KILL_SCRIPT))
                .directory(directory.toFile()),
            "a network namespace");
  }

  /** {@code directory} becomes the target of {@link #getDirectoryAlias}. */
  static Namespace createNamespace(Path directory) throws IOException {
    return new Namespace(
        AGENT_IS_ROOT
            ? List.of("unshare", "--net")
            : List.of("unshare", "--net", "--user", "--map-root-user"),
        directory);
  }

  /** Creates another network namespace that this one's commands may administer. */
  Namespace createSibling() throws IOException {
    return new Namespace(wrapAdminCommand(List.of("unshare", "--net")), Path.of("/"));
  }

  long getHolderPid() throws IOException {
    return holder.requirePid();
  }

  /** Returns a short path of the directory, because a Unix socket's path has at most 107 bytes. */
  Path getDirectoryAlias() throws IOException {
    return Path.of("/proc/" + getHolderPid() + "/cwd");
  }

  /** Returns a command that runs {@code command} here, with the same PID, user and privileges. */
  List<String> wrapCommand(List<String> command) throws IOException {
    List<String> prefix =
        AGENT_IS_ROOT
            ? List.of()
            : List.of(
                "nsenter",
                "--target=" + getUserHolder().requirePid(),
                "--user",
                "--preserve-credentials",
                "setpriv",
                "--pdeathsig=KILL");
    return wrapAdminCommand(concatCommands(prefix, command));
  }

  /**
   * Servers refuse to run as root, so a nested user namespace restores the agent's IDs. All
   * commands share it, so that a server can enter the namespaces of a helper, such as its FUSE
   * volume.
   */
  private synchronized HelperProcess getUserHolder() throws IOException {
    if (userHolder == null) {
      List<String> prefix =
          List.of(
              "unshare",
              "--map-user=" + readOwnId("unix:uid"),
              "--map-group=" + readOwnId("unix:gid"));
      userHolder =
          HelperProcess.startProcess(
              new ProcessBuilder(wrapAdminCommand(createHolderCommand(prefix, HOLD_SCRIPT))),
              "a user namespace");
    }
    return userHolder;
  }

  /** Runs {@code command} with the right to configure this namespace, and returns its output. */
  String runCommand(String... command) throws IOException {
    return Commands.runProcess(createAdminProcess(command), command[0]);
  }

  ProcessBuilder createAdminProcess(String... command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(wrapAdminCommand(List.of(command)));
    builder.environment().merge("PATH", "/usr/sbin:/sbin", (path, added) -> path + ":" + added);
    return builder;
  }

  /** Idempotent. */
  synchronized void releaseNamespace() {
    if (userHolder != null) {
      userHolder.stopProcess();
    }
    holder.closeInput(RELEASE_TIMEOUT);
  }

  /** Returns a command that runs {@code command} with the right to configure this namespace. */
  List<String> wrapAdminCommand(List<String> command) throws IOException {
    List<String> prefix =
        new ArrayList<>(List.of("nsenter", "--target=" + getHolderPid(), "--net"));
    if (!AGENT_IS_ROOT) {
      prefix.addAll(List.of("--user", "--preserve-credentials"));
    }
    return concatCommands(prefix, command);
  }

  private static List<String> createHolderCommand(List<String> prefix, String script) {
    return concatCommands(prefix, List.of("sh", "-c", script, "lossmeter-network"));
  }

  private static List<String> concatCommands(List<String> prefix, List<String> command) {
    return Stream.concat(prefix.stream(), command.stream()).toList();
  }

  private static int readOwnId(String attribute) {
    return (Integer) Uncheck.get(() -> Files.getAttribute(Path.of("/proc/self"), attribute));
  }
}
