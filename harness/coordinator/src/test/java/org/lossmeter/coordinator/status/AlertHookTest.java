package org.lossmeter.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlertHookTest {
  private final List<String> log = new ArrayList<>();

  @Test
  void killsAHangingHookWithItsChildren(@TempDir Path directory) throws IOException {
    Path pidFile = directory.resolve("pid");

    runScript(
        "sleep 600 & echo $! > \"$PID_FILE\"; wait",
        Duration.ofSeconds(3),
        Map.of("PID_FILE", pidFile.toString()));

    assertThat(log).containsExactly("Warning: the hook of --on-end was killed after 3s.");
    long pid = Long.parseLong(Files.readString(pidFile).strip());
    await().until(() -> ProcessHandle.of(pid).flatMap(child -> child.info().command()).isEmpty());
  }

  @Test
  void logsOnlyTheStartOfAFailedHooksOutput() {
    runScript(
        "cat; head -c 10000000 /dev/zero | tr '\\0' x; exit 1", Duration.ofMinutes(1), Map.of());

    assertThat(log)
        .containsExactly("Warning: the hook of --on-end exited with code 1. " + "x".repeat(1000));
  }

  @Test
  void logsAMissingProgram() {
    new AlertHook("--on-end", List.of("/nonexistent/hook"), Duration.ofMinutes(1))
        .runHook(Map.of(), log::add);

    assertThat(log).singleElement().asString().contains("/nonexistent/hook");
  }

  private void runScript(String script, Duration timeout, Map<String, String> environment) {
    new AlertHook("--on-end", List.of("sh", "-c", script), timeout).runHook(environment, log::add);
  }
}
