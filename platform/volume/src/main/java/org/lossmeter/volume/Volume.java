package org.lossmeter.volume;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.Libc;
import org.lossmeter.storage.DiscardedWrites;
import org.slf4j.LoggerFactory;

/**
 * A FUSE filesystem over a backing directory, which obeys a {@code StorageControl} and a {@code
 * PowerSupply}. It needs no root. Thread-safe.
 *
 * <p>A child process serves it, because a process that is killed while it waits for its own
 * filesystem can never exit. The mount is in that child's namespace, and the child exits at the end
 * of its standard input, so neither outlives this process.
 */
public final class Volume implements AutoCloseable {
  private static final boolean IS_ROOT = Libc.geteuid() == 0;
  private static final long REPLY_TIMEOUT_SECONDS = 60;
  private static final long FLUSH_INTERVAL_SECONDS = 1;
  private static final int O_RDONLY_CLOEXEC = 02000000;

  /** A wrapper's parent-death signal would come at the exit of the thread that started it. */
  private static final List<String> USER_NAMESPACE_PREFIX =
      List.of(
          "setpriv", "--pdeathsig=clear", "unshare", "--user", "--map-current-user", "--keep-caps");

  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:-UseG1GC",
          "-XX:-UseParallelGC",
          "-XX:-UseZGC",
          "-XX:TieredStopAtLevel=1",
          "-Xms16m",
          "-Xmx256m",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          // The working directory belongs to the server.
          "-XX:ErrorFile=/dev/null",
          "--enable-native-access=ALL-UNNAMED");

  /**
   * The shared memory that a volume reads, and its mode.
   *
   * @param faultDirectory the directory of its {@code StorageControl}
   * @param supplyDirectory the directory of its {@code PowerSupply}
   * @param nodeNumber its number in that supply
   * @param exemptFilePattern matches the names of the files that grow also while the disk is full
   */
  public record Controls(
      Path faultDirectory,
      Path supplyDirectory,
      int nodeNumber,
      WriteMode writeMode,
      String exemptFilePattern) {
    public Controls(Path faultDirectory, Path supplyDirectory, int nodeNumber) {
      this(faultDirectory, supplyDirectory, nodeNumber, WriteMode.WRITE_BACK, "");
    }
  }

  /** When a buffered write reaches the volume. */
  public enum WriteMode {
    /** At the file's next fsync or close, or within a second. Until then, the kernel holds it. */
    WRITE_BACK,
    /**
     * Before its call returns, so that it can be refused or torn. That round trip limits a thread
     * to about 10,000 writes a second; see journal/fuse-volume.md.
     */
    WRITE_THROUGH
  }

  private final Process process;
  private final Path mountPoint;
  private final List<String> errorLines = new CopyOnWriteArrayList<>();
  private volatile String mountThreadId = "";
  private volatile boolean closed;

  private Volume(Process process, Path mountPoint) {
    this.process = process;
    this.mountPoint = mountPoint;
  }

  /**
   * Mounts {@code backingDirectory} on {@code mountPoint}, which may be that directory or one of
   * its ancestors.
   *
   * @param wrapper returns a command that runs the given one in the user namespace from which
   *     programs will enter the volume
   */
  public static Volume mountDirectory(
      Path backingDirectory,
      Path mountPoint,
      Controls controls,
      UnaryOperator<List<String>> wrapper)
      throws IOException {
    List<String> command = new ArrayList<>(IS_ROOT ? List.of() : USER_NAMESPACE_PREFIX);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.addAll(
        List.of(
            "-cp",
            formatAbsoluteClassPath(),
            VolumeMain.class.getName(),
            mountPoint.toAbsolutePath().toString(),
            controls.faultDirectory().toAbsolutePath().toString(),
            controls.supplyDirectory().toAbsolutePath().toString(),
            Integer.toString(controls.nodeNumber()),
            controls.writeMode().name(),
            controls.exemptFilePattern()));
    ProcessBuilder builder =
        new ProcessBuilder(wrapper.apply(command))
            .directory(backingDirectory.toFile())
            .redirectErrorStream(true);
    builder.environment().put("LC_ALL", "C.UTF-8");
    Volume volume = new Volume(builder.start(), mountPoint.toAbsolutePath());
    volume.mountThreadId = volume.readReply()[0];
    volume.process.onExit().thenRunAsync(volume::logFailure, BlockingTasks.EXECUTOR);
    if (controls.writeMode() == WriteMode.WRITE_BACK) {
      BlockingTasks.EXECUTOR.execute(volume::flushPagesUntilExit);
    }
    return volume;
  }

  /** The kernel's own writeback would take 30 s, before those of the {@link WriteCache} begin. */
  private void flushPagesUntilExit() {
    try {
      while (!process.waitFor(FLUSH_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
        flushPages();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Sends the kernel's dirty pages to the volume, which makes none of them durable. It does nothing
   * if a power cut or the volume's exit has ended the mount.
   */
  private void flushPages() {
    int descriptor = Libc.open(resolveRoot("/proc/" + mountThreadId).toString(), O_RDONLY_CLOEXEC);
    if (descriptor >= 0) {
      Libc.syncfs(descriptor);
      Libc.close(descriptor);
    }
  }

  private Path resolveRoot(String mountThreadDirectory) {
    return Path.of(mountThreadDirectory, "root", mountPoint.toString());
  }

  private static String formatAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /**
   * Returns the path by which this process reaches the files, until the next power cut. It blocks
   * while the volume has no power.
   */
  public Path getLocalPath() throws IOException {
    Path root = resolveRoot(getMountThreadDirectory());
    // Until its first GETATTR, the root belongs to user 0, whom a user namespace may not map.
    Files.size(root);
    return root;
  }

  /** Returns a command that runs {@code command} with the mount, under the same PID and user. */
  public List<String> wrapCommand(List<String> command) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("nsenter", "--mount=" + getMountThreadDirectory() + "/ns/mnt"));
    if (!IS_ROOT) {
      arguments.add("--user=" + getMountThreadDirectory() + "/ns/user");
      arguments.add("--preserve-credentials");
    }
    arguments.add("--");
    arguments.addAll(command);
    return arguments;
  }

  /** Makes every change so far durable. */
  public void syncFiles() throws IOException {
    flushPages();
    runCommand(VolumeMain.SYNC_COMMAND);
  }

  /**
   * Fails the open requests, undoes the changes that are not durable, and mounts the files again.
   * Every program on the volume must have received SIGKILL.
   *
   * @param tearingSeed if present, each file keeps its changes up to a point inside a write
   */
  public DiscardedWrites discardUnsyncedWrites(OptionalLong tearingSeed) throws IOException {
    String[] reply =
        runCommand(
            tearingSeed.isPresent()
                ? VolumeMain.TEAR_COMMAND + " " + tearingSeed.getAsLong()
                : VolumeMain.CUT_COMMAND);
    mountThreadId = reply[0];
    return new DiscardedWrites(Long.parseLong(reply[1]), Integer.parseInt(reply[2]));
  }

  /**
   * Returns whether the volume may park the threads of {@code probe}, as stalls and delays require.
   * The probe is killed when the volume closes.
   */
  public boolean canParkThreads(Process probe) throws IOException {
    return Boolean.parseBoolean(runCommand(VolumeMain.PARK_COMMAND + " " + probe.pid())[0]);
  }

  /** Returns whether the volume's process is stopped, or has exited without {@link #close}. */
  public boolean hasFailed() {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("\nState:\tT")
          || (!process.isAlive() && !closed);
    } catch (IOException exited) {
      return !closed;
    }
  }

  public long getProcessId() {
    return process.pid();
  }

  /** Keeps the unsynced changes, as an unmount does. Idempotent. */
  @Override
  public void close() {
    closed = true;
    process.destroyForcibly().onExit().join();
  }

  private synchronized String[] runCommand(String command) throws IOException {
    getMountThreadDirectory();
    process.outputWriter(StandardCharsets.UTF_8).append(command).append('\n').flush();
    return readReply();
  }

  /** A process that does not reply in time is killed, and so counts as failed. */
  private String[] readReply() throws IOException {
    CompletableFuture<Void> replied =
        new CompletableFuture<Void>().orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    replied.exceptionally(
        timeout -> {
          errorLines.add("no reply within " + REPLY_TIMEOUT_SECONDS + "s");
          process.toHandle().destroyForcibly();
          return null;
        });
    try {
      BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.startsWith(VolumeMain.REPLY_PREFIX + " ")) {
          return line.substring(VolumeMain.REPLY_PREFIX.length() + 1).split(" ", -1);
        }
        errorLines.add(line);
      }
      throw new IOException(describeExit());
    } finally {
      replied.complete(null);
    }
  }

  private void logFailure() {
    if (!closed) {
      LoggerFactory.getLogger(Volume.class).warn("{}: {}", mountPoint, describeExit());
    }
  }

  private synchronized String describeExit() {
    int exitCode = process.onExit().join().exitValue();
    process.inputReader(StandardCharsets.UTF_8).lines().forEach(errorLines::add);
    return "the FUSE process exited with code "
        + exitCode
        + errorLines.stream()
            .limit(3)
            .map(line -> ": " + line.strip())
            .collect(Collectors.joining());
  }

  /** Throws once the process has exited, because its thread's ID may belong to another one. */
  private String getMountThreadDirectory() throws IOException {
    if (!process.isAlive()) {
      throw new IOException(closed ? "the volume is closed" : describeExit());
    }
    return "/proc/" + mountThreadId;
  }
}
