package org.lossmeter.process;

import java.util.List;
import java.util.stream.Stream;

/** Runs a user's command in a process group of its own, which ends with the starting thread. */
public final class ProcessGroups {
  /**
   * timeout(1) leads a new process group. With a duration of 0 it starts no timer, so only the
   * parent's death sends it the SIGALRM at which it kills the group.
   */
  public static final List<String> KILL_GROUP_WITH_PARENT =
      List.of("setpriv", "--pdeathsig", "ALRM", "timeout", "--signal=KILL", "0");

  private ProcessGroups() {}

  /** Puts {@link #KILL_GROUP_WITH_PARENT} before the command of {@code builder}. */
  public static ProcessBuilder bindToParent(ProcessBuilder builder) {
    return builder.command(
        Stream.concat(KILL_GROUP_WITH_PARENT.stream(), builder.command().stream()).toList());
  }

  /** Kills what remains of the group that {@code leader} leads or led. */
  public static void killGroup(Process leader) {
    Libc.kill(-Math.toIntExact(leader.pid()), Libc.SIGKILL);
    // The leader may not have created its group yet. Process.destroy would close its pipes.
    leader.toHandle().destroyForcibly();
  }
}
