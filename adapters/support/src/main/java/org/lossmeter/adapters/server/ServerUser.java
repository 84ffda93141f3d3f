package org.lossmeter.adapters.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.process.Libc;

/** The user that servers run as: the agent's own, or {@code nobody} if the agent is root. */
final class ServerUser {
  private static final int NOBODY_ID = 65534;
  private static final boolean AGENT_IS_ROOT = Libc.geteuid() == 0;

  /**
   * System V segments end with the last process of an IPC namespace, also after SIGKILL. The prefix
   * is empty if this machine refuses that namespace.
   */
  private static final List<String> IPC_NAMESPACE_PREFIX =
      keepIfPermitted(
          AGENT_IS_ROOT
              ? List.of("unshare", "--ipc")
              : List.of("unshare", "--ipc", "--user", "--map-current-user"));

  private ServerUser() {}

  /** A change of user clears the parent-death signal, so the result sets that signal again. */
  static List<String> wrapCommand(List<String> command) {
    List<String> arguments = new ArrayList<>(IPC_NAMESPACE_PREFIX);
    arguments.add("setpriv");
    if (AGENT_IS_ROOT) {
      arguments.addAll(
          List.of(
              "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups", "--no-new-privs"));
    }
    arguments.addAll(List.of("--pdeathsig=KILL", "--"));
    arguments.addAll(command);
    return arguments;
  }

  private static List<String> keepIfPermitted(List<String> prefix) {
    try {
      ServerPrograms.runProgram(Stream.concat(prefix.stream(), Stream.of("true")).toList());
      return prefix;
    } catch (IOException e) {
      return List.of();
    }
  }

  static void assignOwnership(Path path) throws IOException {
    if (AGENT_IS_ROOT) {
      Files.setAttribute(path, "unix:uid", NOBODY_ID, LinkOption.NOFOLLOW_LINKS);
      Files.setAttribute(path, "unix:gid", NOBODY_ID, LinkOption.NOFOLLOW_LINKS);
    }
  }

  /**
   * Returns the outermost ancestor of the real path {@code directory} that servers cannot enter.
   */
  static Optional<Path> findPrivateAncestor(Path directory) throws IOException {
    Path privateAncestor = null;
    for (Path path = directory.getParent();
        AGENT_IS_ROOT && path != null;
        path = path.getParent()) {
      if (!Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        privateAncestor = path;
      }
    }
    return Optional.ofNullable(privateAncestor);
  }
}
