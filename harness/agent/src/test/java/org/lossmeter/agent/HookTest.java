package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.fact.HookReport;
import org.lossmeter.control.Credentials;
import org.lossmeter.process.EventLog;
import org.lossmeter.process.Uptime;

class HookTest extends AgentFixture {
  private static final Duration HOOK_TIMEOUT = Duration.ofMinutes(5);
  private Path log;

  @BeforeEach
  void startAgentWithHooks() throws IOException {
    Path configuration =
        Files.writeString(
            directory.resolve("local.yaml"),
            """
        hooks:
          print: [printenv, LOSSMETER_TARGETS]
          relative: [./hook, ./argument]
          report: [sh, -c, "echo not applied; echo applied; exec sleep 300"]
          fail: [sh, -c, exit 3]
          hang: [sh, -c, "echo $$; exec sleep 300"]
        """);
    startAgent(Credentials.loadToken(directory.resolve("token")), configuration);
    startAttempt(SHELL);
    log = getRuntimeDirectory("hooks").resolve("output.log");
  }

  @Test
  void passesVariablesAsText() {
    api.runHook(ATTEMPT_ID, 0, "print", Map.of("targets", "a; $(echo b)"), HOOK_TIMEOUT).join();

    assertThat(log).hasContent("a; $(echo b)");
  }

  @Test
  void recordsOnlyTheReportOfARunningHook() throws IOException {
    api.runHook(
            ATTEMPT_ID, 0, "print", Map.of("step", "first", "targets", "not applied"), HOOK_TIMEOUT)
        .join();
    CompletableFuture<Void> result =
        api.runHook(ATTEMPT_ID, 0, "report", Map.of("step", "second"), HOOK_TIMEOUT);

    await().until(() -> !listReportedSteps().isEmpty());
    api.runHook(ATTEMPT_ID, 0, "print", Map.of("step", "third", "targets", "other"), HOOK_TIMEOUT)
        .join();

    assertThat(listReportedSteps()).containsExactly("second");
    assertThat(result).isNotDone();
  }

  private List<String> listReportedSteps() throws IOException {
    Path file = getRuntimeDirectory(SHELL).resolve(EventLog.FILE_NAME);
    return EventLog.parseEvents(
            Files.exists(file) ? Files.readString(file) : "", Uptime.readClock())
        .stream()
        .filter(event -> event.kind().equals(HookReport.EVENT_KIND))
        .map(event -> event.details().get(HookReport.STEP))
        .toList();
  }

  @Test
  void findsRelativeProgramBesideTheLocalConfiguration() throws IOException {
    Files.setPosixFilePermissions(
        Files.writeString(directory.resolve("hook"), "#!/bin/sh\necho \"$1\"\n"),
        PosixFilePermissions.fromString("rwx------"));

    api.runHook(ATTEMPT_ID, 0, "relative", Map.of(), HOOK_TIMEOUT).join();

    assertThat(log).hasContent("./argument");
  }

  @Test
  void reportsExitCodeUnknownHookAndUnknownVariable() {
    assertThatThrownBy(api.runHook(ATTEMPT_ID, 0, "fail", Map.of(), HOOK_TIMEOUT)::join)
        .hasMessageContaining("exited with code 3");
    assertThatThrownBy(api.runHook(ATTEMPT_ID, 0, "true", Map.of(), HOOK_TIMEOUT)::join)
        .hasMessageContaining("no hook");
    assertThatThrownBy(
            api.runHook(ATTEMPT_ID, 0, "print", Map.of("opts", "-Xmx1g"), HOOK_TIMEOUT)::join)
        .hasMessageContaining("not a hook variable");
  }

  @Test
  void hookIsKilledAtItsTimeout() {
    assertThatThrownBy(api.runHook(ATTEMPT_ID, 0, "hang", Map.of(), Duration.ofMillis(200))::join)
        .hasMessageContaining("was killed after 200ms");
  }

  @Test
  void stoppingAttemptKillsRunningHook() throws IOException {
    CompletableFuture<Void> result = api.runHook(ATTEMPT_ID, 0, "hang", Map.of(), HOOK_TIMEOUT);
    waitUntil(() -> log.toFile().length() > 0);
    ProcessHandle hook =
        ProcessHandle.of(Long.parseLong(Files.readString(log).strip())).orElseThrow();

    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();

    awaitExits(List.of(hook));
    assertThatThrownBy(result::join).hasMessageContaining("exited with code");
  }
}
