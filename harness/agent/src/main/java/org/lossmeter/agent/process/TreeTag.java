package org.lossmeter.agent.process;

import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Identifies the processes of one tree after their parent has exited. The tag is a random soft
 * RLIMIT_LOCKS, which Linux does not enforce. A daemon inherits it although it starts a new session
 * and overwrites its environment.
 */
record TreeTag(long value) {
  private static final Pattern LIMITS = Pattern.compile("\nMax file locks +(\\w+) +(\\w+)");
  private static final int SOFT_LIMIT_GROUP = 1;
  private static final int HARD_LIMIT_GROUP = 2;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Returns empty if the agent's hard limit is finite, which could not hold a unique tag. */
  static Optional<TreeTag> createTag() {
    return readLimit(ProcessHandle.current(), HARD_LIMIT_GROUP)
        .filter("unlimited"::equals)
        .map(unused -> new TreeTag(RANDOM.nextLong(Integer.MAX_VALUE, Long.MAX_VALUE)));
  }

  /** Returns the prefix that gives a command this tag, and keeps its PID. */
  List<String> buildPrefix() {
    return List.of("prlimit", "--locks=" + value + ":");
  }

  /**
   * Returns at least the tagged processes that have left the agent's descendants. The kernel gives
   * those to an ancestor of the agent: the nearest subreaper, or PID 1.
   */
  List<ProcessHandle> listOrphans() {
    Stream<ProcessHandle> candidates =
        ProcessStat.HAS_CHILD_LISTS
            ? listReapers().flatMap(reaper -> ProcessStat.listChildren(reaper).stream())
            : ProcessHandle.allProcesses();
    Optional<String> expected = Optional.of(Long.toString(value));
    return candidates
        .filter(handle -> readLimit(handle, SOFT_LIMIT_GROUP).equals(expected))
        .toList();
  }

  /** In a container, PID 1 may be the agent itself, or no ancestor of it. */
  private static Stream<ProcessHandle> listReapers() {
    Stream<ProcessHandle> ancestors =
        Stream.iterate(
                ProcessHandle.current().parent(),
                Optional::isPresent,
                ancestor -> ancestor.flatMap(ProcessHandle::parent))
            .flatMap(Optional::stream);
    return Stream.concat(ancestors, ProcessHandle.of(1).stream()).distinct();
  }

  private static Optional<String> readLimit(ProcessHandle handle, int group) {
    return ProcessStat.readFile(ProcessStat.getDirectory(handle).resolve("limits"))
        .map(LIMITS::matcher)
        .filter(Matcher::find)
        .map(matcher -> matcher.group(group));
  }
}
