package org.lossmeter.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.network.TestSockets.HOST;
import static org.lossmeter.network.TestSockets.acceptConnection;
import static org.lossmeter.network.TestSockets.assertSilent;
import static org.lossmeter.network.TestSockets.createPlan;
import static org.lossmeter.network.TestSockets.createRule;
import static org.lossmeter.network.TestSockets.openListener;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkRule;
import org.lossmeter.network.TestSockets;
import org.lossmeter.settings.ProcessConfiguration;

@Timeout(60)
class RoleProcessTest {
  private static final LinkRule STALL = createRule(LinkRule.Kind.STALL, "database-1", "worker-1");

  @TempDir Path directory;
  private ServerSocket listener;
  private Process process;

  /** Connects to database-1, and throws on a background thread when that connection closes. */
  public static final class ConnectingRole {
    private ConnectingRole() {}

    public static void main(String[] arguments) {
      Thread failingThread =
          new Thread(
              () -> {
                throw new IllegalStateException("connection closed");
              });
      RoleProcess.run(
          arguments,
          context ->
              context
                  .getDialer()
                  .connect(
                      "database-1",
                      EventLoops.createGroup(1, "role").next(),
                      new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelInactive(ChannelHandlerContext handlerContext) {
                          failingThread.start();
                        }
                      }));
    }
  }

  @AfterEach
  void killProcess() throws Exception {
    process.destroyForcibly().waitFor();
    listener.close();
  }

  @Test
  void obeysRuleAddedBeforeStartUp() throws IOException {
    RoleProcessHandle handle = startProcess();
    handle.addRule(STALL);
    handle.awaitReady().join();
    await().until(() -> TestSockets.sumCounts(handle, "fault") > 0);

    handle.removeRules("fault").join();

    try (Socket database = acceptConnection(listener)) {
      assertSilent(database);
    }
  }

  @Test
  void haltsWhenStandardInputCloses() throws Exception {
    RoleProcessHandle handle = startProcess();
    handle.awaitReady().join();

    process.getOutputStream().close();

    assertThat(process.waitFor()).isZero();
    assertThat(handle.addRule(STALL)).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void haltsOnUncaughtExceptionAndLogsWithSkewedClock() throws Exception {
    Instant startTime = Instant.now();
    startProcess("seed=1", "conditions.clock_skew=1h").awaitReady().join();

    acceptConnection(listener).close();

    assertThat(process.waitFor()).isEqualTo(1);
    String line =
        Files.readAllLines(directory.resolve("log")).stream()
            .filter(text -> text.contains("connection closed"))
            .findFirst()
            .orElseThrow();
    Duration offset = LogTimestamps.drawClockOffset(1, "worker-1", Duration.ofHours(1));
    assertThat(offset.abs()).isBetween(Duration.ofMinutes(1), Duration.ofHours(1));
    assertThat(offset)
        .isNotEqualTo(LogTimestamps.drawClockOffset(1, "worker-2", Duration.ofHours(1)));
    assertThat(Instant.parse(line.substring(0, line.indexOf(' '))).minus(offset))
        .isBetween(startTime, Instant.now());
  }

  @Test
  void failsReadinessWhenProcessExitsFirst() throws IOException {
    RoleProcessHandle handle = startProcess();

    process.destroyForcibly();

    assertThatThrownBy(handle.awaitReady()::join)
        .hasMessageContaining("exited before it was ready");
  }

  private RoleProcessHandle startProcess(String... overrides) throws IOException {
    listener = openListener();
    ProcessConfiguration configuration =
        new ProcessConfiguration(
            createPlan(listener, overrides),
            "worker-1",
            1,
            HOST,
            directory.toString(),
            directory.toString(),
            null,
            null);
    Path file = Files.write(directory.resolve("process.json"), Json.toBytes(configuration));
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                ConnectingRole.class.getName(),
                file.toString())
            .redirectError(directory.resolve("log").toFile())
            .start();
    return new RoleProcessHandle(process);
  }
}
