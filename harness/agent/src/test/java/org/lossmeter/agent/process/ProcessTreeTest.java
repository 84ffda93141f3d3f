package org.lossmeter.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.settings.Signal;

class ProcessTreeTest {
  /** Starts $2 children, and then prints its name $1 and its PID. */
  private static final String FORK_SCRIPT =
      "for _ in $(seq $2); do sleep 60 & done; echo $1 $$; wait";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"sleep 60", "setsid env -i sleep 60"})
  void signalReachesAProcessWhoseParentHasExited(String command) throws IOException {
    try (OrphanWatchdog watchdog = new OrphanWatchdog(directory)) {
      ProcessTree tree = startWithOrphan(command, watchdog);
      ProcessTree otherTree = startWithOrphan(command, watchdog);
      try {
        ProcessHandle orphan = readOrphan(tree);
        readOrphan(otherTree);

        assertThat(tree.listRecipients(Signal.KILL))
            .containsExactly(tree.getRoot().toHandle(), orphan);
      } finally {
        for (ProcessTree started : List.of(tree, otherTree)) {
          started.killMembers();
          started.awaitExit().join();
        }
      }
    }
  }

  @Test
  void processWhoseParentHasExitedEndsWithTheRoot() throws IOException {
    try (OrphanWatchdog watchdog = new OrphanWatchdog(directory)) {
      ProcessTree tree = startWithOrphan("setsid env -i sleep 60", watchdog);
      ProcessHandle orphan = readOrphan(tree);

      tree.getRoot().destroyForcibly();
      tree.awaitExit().join();

      assertThat(ProcessStat.readThreads(orphan)).allMatch(ProcessStat::hasExited);
    }
  }

  @Test
  void watchdogEndsADaemonThatNoSampleHasSeen() throws IOException {
    OrphanWatchdog watchdog = new OrphanWatchdog(directory);
    ProcessTree tree = startWithOrphan("setsid env -i sleep 300", watchdog);
    ProcessHandle orphan = readOrphan(tree);
    await().until(() -> orphan.info().command().orElse("").endsWith("sleep"));

    // The monitor keeps the tree from ending its members, as the death of the agent does.
    synchronized (tree) {
      watchdog.close();
      await()
          .until(() -> ProcessStat.readThreads(orphan).stream().allMatch(ProcessStat::hasExited));
      assertThat(directory).isEmptyDirectory();
    }
    tree.awaitExit().join();
    // The end of the tree may have started another watchdog.
    watchdog.close();
  }

  /** The subshell has exited before the root prints the PID of the subshell's child. */
  private static ProcessTree startWithOrphan(String command, OrphanWatchdog watchdog)
      throws IOException {
    String script = "echo $(" + command + " >/dev/null 2>&1 & echo $!); exec sleep 60";
    return ProcessTree.startTree(
        new ProcessBuilder("sh", "-c", script), /* hasDescendants= */ true, watchdog);
  }

  private static ProcessHandle readOrphan(ProcessTree tree) throws IOException {
    return ProcessHandle.of(Long.parseLong(tree.getRoot().inputReader(UTF_8).readLine()))
        .orElseThrow();
  }

  /** A failover tool's daemon runs below timeout(1), which leads a process group. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "exec sh -c \"$0\" sh server 5",
        "sh -c \"$0\" sh server 5; true",
        "setsid sh -c \"$0\" sh server 5; true",
        "timeout 0 sh -c \"$0\" sh daemon 12 & sh -c \"$0\" sh server 5; true"
      })
  void findsTheServerBelowAWrapperAndBesideADaemonWithMoreChildren(String script)
      throws IOException {
    try (OrphanWatchdog watchdog = new OrphanWatchdog(directory)) {
      ProcessTree tree =
          ProcessTree.startTree(
              new ProcessBuilder(List.of("sh", "-c", script, FORK_SCRIPT)),
              /* hasDescendants= */ true,
              watchdog);
      try {
        BufferedReader output = tree.getRoot().inputReader(UTF_8);
        Map<String, Long> pidsByName =
            output
                .lines()
                .limit(script.contains("daemon") ? 2 : 1)
                .map(line -> line.split(" ", -1))
                .collect(Collectors.toMap(words -> words[0], words -> Long.parseLong(words[1])));

        assertThat(tree.findForkingServer().pid()).isEqualTo(pidsByName.get("server"));
      } finally {
        tree.killMembers();
        tree.awaitExit().join();
      }
    }
  }
}
