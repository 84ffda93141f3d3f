package org.lossmeter.adapters.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The user that servers run as: the agent's own, or {@code nobody} if the agent is root. */
final class ServerUser {
  private static final int NOBODY_ID = 65534;
  private static final boolean AGENT_IS_ROOT = Libc.INSTANCE.geteuid() == 0;

  private ServerUser() {}

  /** A change of user clears the parent-death signal, so the result sets that signal again. */
  static List<String> wrapCommand(List<String> command) {
    if (!AGENT_IS_ROOT) {
      return command;
    }
    return Stream.concat(
            Stream.of(
                "setpriv",
                "--reuid=" + NOBODY_ID,
                "--regid=" + NOBODY_ID,
                "--clear-groups",
                "--no-new-privs",
                "--pdeathsig=KILL",
                "--"),
            command.stream())
        .toList();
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
