package org.lossmeter.agent.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Polling;
import org.lossmeter.process.Commands;

class NamespaceTest {
  @Test
  void releaseKillsTheDetachedProcessesOfOnlyThatNamespace() throws IOException {
    PacketFilterTest.requireNamespaces();
    Namespace router = Namespace.createNamespace(Path.of("/"));
    try {
      ProcessHandle unaffected = startDetachedProcess(router);
      Namespace node = router.createSibling();
      ProcessHandle detached = startDetachedProcess(node);

      node.releaseNamespace();

      assertThat(Polling.waitUntil(Duration.ofSeconds(10), () -> !isRunning(detached))).isTrue();
      assertThat(isRunning(unaffected)).isTrue();
    } finally {
      router.releaseNamespace();
    }
  }

  /** The process has its own session, and its parent has exited. */
  private static ProcessHandle startDetachedProcess(Namespace namespace) throws IOException {
    List<String> command = List.of("sh", "-c", "setsid sleep 60 >/dev/null 2>&1 & echo $!");
    String pid = Commands.runProcess(new ProcessBuilder(namespace.wrapCommand(command)), "sh");
    return ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
  }

  /** A zombie is alive for {@link ProcessHandle}, but has no namespace. */
  private static boolean isRunning(ProcessHandle process) {
    return Files.exists(Path.of("/proc/" + process.pid() + "/ns/net"));
  }
}
