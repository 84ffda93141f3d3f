package org.lossmeter.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.settings.ProcessConfiguration;

/**
 * The entry point of a process that runs one role for many attempts. Each instance of the role has
 * a {@link LineMultiplexer} channel in place of a {@link RoleProcess}'s standard input and output.
 * The channel's first line is a {@link Launch}. The agent closes the channel to end the instance,
 * and the host closes it once the instance has no effect any more.
 *
 * <p>An instance ends alone if it cannot start, or after an uncaught exception or error in one of
 * its threads. A failure of the JVM itself, an instance that cannot close, and the end of the
 * standard input halt the host.
 */
public final class RoleHost {
  /** The host closes a channel at once if this is its first line. */
  public static final String PING_LINE = "ping";

  /** The threads that an instance starts inherit its log. */
  private static final ThreadLocal<@Nullable OutputStream> INSTANCE_LOG =
      new InheritableThreadLocal<>();

  /** They also inherit its channel. */
  private static final ThreadLocal<LineMultiplexer.@Nullable Channel> INSTANCE_CHANNEL =
      new InheritableThreadLocal<>();

  /** The paths of an instance's {@link ProcessConfiguration} and log. */
  public record Launch(String configurationFile, String logFile) {}

  /**
   * A running role. After {@link #close} has returned, it uses no socket or file. Between an
   * uncaught exception and that call, it must not act on state that the exception may have damaged.
   */
  public interface Instance extends AutoCloseable {
    CompletableFuture<Void> awaitReady();

    @Override
    void close() throws IOException;
  }

  /** Starts an instance. If it throws, it has released what it acquired. */
  public interface InstanceFactory {
    Instance startInstance(ProcessContext context) throws IOException;
  }

  private RoleHost() {}

  /** Serves the agent and never returns. */
  public static void run(InstanceFactory factory) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(RoleHost::handleFailure);
    LineMultiplexer multiplexer = new LineMultiplexer(System.out);
    NettyPreloader.startPreloading();
    PrintStream log = new PrintStream(new InstanceLogs(), true, UTF_8);
    System.setErr(log);
    System.setOut(log);
    multiplexer.dispatchUntilEnd(
        System.in,
        channel -> new Thread(() -> serveChannel(channel, factory), "agent-channel").start());
    Runtime.getRuntime().halt(0);
  }

  /** The instances share the heap, and a class that failed to initialize stays unusable. */
  private static boolean affectsAllInstances(Throwable failure) {
    return failure instanceof LinkageError
        || (failure instanceof VirtualMachineError && !(failure instanceof StackOverflowError));
  }

  /** Runs on the failed thread. */
  private static void handleFailure(Thread thread, Throwable failure) {
    LineMultiplexer.Channel channel = INSTANCE_CHANNEL.get();
    if (channel == null || affectsAllInstances(failure)) {
      RoleProcess.haltAfterFailure(thread, failure);
      return;
    }
    try {
      System.err.println("Ending after an uncaught exception in thread " + thread.getName());
      failure.printStackTrace(System.err);
    } finally {
      channel.endInput();
    }
  }

  private static void serveChannel(LineMultiplexer.Channel channel, InstanceFactory factory) {
    try (OutputStream output = channel.getOutput()) {
      byte[] firstLine = channel.readLine();
      if (new String(firstLine, UTF_8).strip().equals(PING_LINE)) {
        return;
      }
      Launch launch = Json.fromBytes(firstLine, Launch.class);
      try (OutputStream log = new FileOutputStream(launch.logFile(), /* append= */ true)) {
        INSTANCE_LOG.set(log);
        INSTANCE_CHANNEL.set(channel);
        try {
          runInstance(
              Path.of(launch.configurationFile()), log, channel.getInput(), output, factory);
        } catch (IOException | RuntimeException e) {
          System.err.println("Ending after a failed start");
          e.printStackTrace(System.err);
        }
      }
    } catch (IOException e) {
      INSTANCE_LOG.remove();
      e.printStackTrace(System.err);
    }
  }

  /** Throws only if the instance has not started. */
  private static void runInstance(
      Path configurationFile,
      OutputStream log,
      InputStream input,
      OutputStream output,
      InstanceFactory factory)
      throws IOException {
    ProcessConfiguration configuration = RoleProcess.readConfiguration(configurationFile);
    INSTANCE_LOG.set(LogTimestamps.wrapOutput(log, RoleProcess.drawClockOffset(configuration)));
    try (ProcessContext context = new ProcessContext(configuration)) {
      ControlServer control =
          new ControlServer(
              input,
              new PrintStream(output, false, UTF_8),
              context.getLinkTable(),
              context::updatePlan);
      control.serveBufferedRequests();
      Instance instance = factory.startInstance(context);
      try {
        instance.awaitReady().thenRun(control::reportReady);
        control.serveUntilEndOfInput();
        control.waitForReplies();
        instance.close();
      } catch (IOException | RuntimeException | Error e) {
        RoleProcess.haltAfterFailure(Thread.currentThread(), e);
      }
    }
  }

  /** Writes to the log of the calling thread's instance, or else to standard error. */
  private static final class InstanceLogs extends OutputStream {
    private final OutputStream hostLog =
        LogTimestamps.wrapOutput(new FileOutputStream(FileDescriptor.err), Duration.ZERO);

    @Override
    public void write(int value) throws IOException {
      selectLog().write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      selectLog().write(bytes, offset, length);
    }

    @Override
    public void flush() throws IOException {
      selectLog().flush();
    }

    private OutputStream selectLog() {
      return Objects.requireNonNullElse(INSTANCE_LOG.get(), hostLog);
    }
  }
}
