package org.lossmeter.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.network.TestSockets.HOST;
import static org.lossmeter.network.TestSockets.createPlan;
import static org.lossmeter.network.TestSockets.openListener;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.settings.ProcessConfiguration;

@Timeout(120)
class RoleHostTest {
  private static final String HEALTHY = "database-1";
  private static final String THROWS_EXCEPTION = "worker-1";
  private static final String OVERFLOWS_STACK = "ledger-1";
  private static final String FAILS_ASSERTION = "ledger-2";
  private static final String THROWS_ERROR = "controller";

  @TempDir Path directory;
  private ServerSocket listener;
  private Process process;
  private LineMultiplexer multiplexer;
  private long nextChannelId;

  /** An instance whose name selects what its background thread throws. */
  public static final class FailingRole implements RoleHost.Instance {
    private FailingRole(ProcessContext context) {
      new Thread(
              () -> {
                if (context.getName().equals(THROWS_EXCEPTION)) {
                  throw new IllegalStateException("inconsistent state");
                } else if (context.getName().equals(OVERFLOWS_STACK)) {
                  throw new StackOverflowError("inconsistent state");
                } else if (context.getName().equals(FAILS_ASSERTION)) {
                  throw new AssertionError("inconsistent state");
                } else if (context.getName().equals(THROWS_ERROR)) {
                  throw new OutOfMemoryError("exhausted heap");
                }
              })
          .start();
    }

    public static void main(String[] arguments) throws IOException {
      RoleHost.run(FailingRole::new);
    }

    @Override
    public CompletableFuture<Void> awaitReady() {
      return CompletableFuture.allOf();
    }

    @Override
    public void close() {
      System.err.println("closed the instance");
    }
  }

  @BeforeEach
  void startHost() throws IOException {
    listener = openListener();
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                FailingRole.class.getName())
            .redirectError(directory.resolve("host.log").toFile())
            .start();
    multiplexer = new LineMultiplexer(process.getOutputStream());
    new Thread(this::readOutput).start();
  }

  @AfterEach
  void killHost() throws Exception {
    process.destroyForcibly().waitFor();
    listener.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {THROWS_EXCEPTION, OVERFLOWS_STACK, FAILS_ASSERTION})
  void uncaughtExceptionEndsOnlyItsInstance(String name) throws IOException {
    LineMultiplexer.Channel healthy = startInstance(HEALTHY);
    assertThat(healthy.readLine()).asString(UTF_8).contains(ControlRequest.READY_LINE);

    startInstance(name).getInput().readAllBytes();

    assertThat(readLog(name)).contains("inconsistent state", "closed the instance");
    assertThat(readLog(HEALTHY)).doesNotContain("closed the instance");
    healthy.getOutput().close();
    healthy.getInput().readAllBytes();
    assertThat(readLog(HEALTHY)).contains("closed the instance");
    assertThat(process.isAlive()).isTrue();
  }

  @Test
  void answersAPingWithoutEndingAnInstance() throws Exception {
    LineMultiplexer.Channel healthy = startInstance(HEALTHY);
    assertThat(healthy.readLine()).asString(UTF_8).contains(ControlRequest.READY_LINE);
    LineMultiplexer.Channel ping = multiplexer.openChannel(nextChannelId++);

    new PrintStream(ping.getOutput(), false, UTF_8).println(RoleHost.PING_LINE);
    ping.awaitPeerClose().get();

    assertThat(startInstance("database-2").readLine())
        .asString(UTF_8)
        .contains(ControlRequest.READY_LINE);
    assertThat(readLog(HEALTHY)).doesNotContain("closed the instance");
  }

  @Test
  void errorHaltsTheHost() throws Exception {
    startInstance(THROWS_ERROR);

    assertThat(process.waitFor()).isEqualTo(1);
    assertThat(readLog(THROWS_ERROR)).contains("Halting", "exhausted heap");
  }

  private void readOutput() {
    try {
      multiplexer.dispatchUntilEnd(process.getInputStream(), channel -> {});
    } catch (IOException e) {
      if (process.isAlive()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private LineMultiplexer.Channel startInstance(String name) throws IOException {
    ProcessConfiguration configuration =
        new ProcessConfiguration(
            createPlan(listener),
            name,
            1,
            HOST,
            directory.toString(),
            directory.toString(),
            null,
            null);
    Path file = Files.write(directory.resolve(name + ".json"), Json.toBytes(configuration));
    RoleHost.Launch launch =
        new RoleHost.Launch(file.toString(), directory.resolve(name + ".log").toString());
    LineMultiplexer.Channel channel = multiplexer.openChannel(nextChannelId++);
    new PrintStream(channel.getOutput(), false, UTF_8)
        .println(new String(Json.toBytes(launch), UTF_8));
    return channel;
  }

  private String readLog(String name) throws IOException {
    return Files.readString(directory.resolve(name + ".log"));
  }
}
