package org.lossmeter.agent.process;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.HomeDirectory;
import org.lossmeter.common.Sha256;
import org.lossmeter.process.BlockingTasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A class data sharing archive for lossmeter's processes, cached per JVM and build. The processes
 * of the first trial list the classes that they load, and the archive is dumped from those lists in
 * the background. Without it, processes only start more slowly. See journal/startup.md.
 */
public final class ClassArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClassArchive.class);
  private static final int CACHED_BUILD_COUNT = 16;
  private static final Path CACHE_DIRECTORY =
      Path.of(
          System.getenv().getOrDefault("XDG_CACHE_HOME", HomeDirectory.findPath() + "/.cache"),
          "lossmeter");
  private static final Path BUILD_DIRECTORY = CACHE_DIRECTORY.resolve(computeBuildKey());
  private static final Path ARCHIVE_FILE = BUILD_DIRECTORY.resolve("classes.jsa");
  private static final Path LIST_DIRECTORY = BUILD_DIRECTORY.resolve("lists");
  private static final Path CLASS_LIST_FILE = BUILD_DIRECTORY.resolve("classes.list");
  private static final AtomicBoolean DUMP_STARTED = new AtomicBoolean();
  private static final long EXIT_TIMEOUT_SECONDS = 30;

  /** Covers several rounds, and the starts of the machine's other trials. A test shortens it. */
  private static final Duration MAX_TRAINING_DURATION =
      Duration.ofSeconds(Long.getLong("lossmeter.trainingSeconds", 180));

  private static @Nullable Process dumpProcess;
  private static boolean dumpStopped;

  private ClassArchive() {}

  static List<String> getJvmOptions() {
    if (Files.exists(ARCHIVE_FILE)) {
      // Relocation would give each process a private copy of the archive.
      return List.of(
          "-XX:SharedArchiveFile=" + ARCHIVE_FILE,
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:ArchiveRelocationMode=0");
    }
    boolean training =
        !Files.exists(CLASS_LIST_FILE)
            && (LIST_DIRECTORY.toFile().mkdirs() || Files.isWritable(LIST_DIRECTORY));
    return training
        ? List.of("-XX:DumpLoadedClassList=" + LIST_DIRECTORY.resolve(UUID.randomUUID() + ".list"))
        : List.of();
  }

  /** Keeps a long first trial from restarting its nodes without the archive until it ends. */
  public static void scheduleEndOfTraining() {
    if (!Files.exists(CLASS_LIST_FILE)) {
      BlockingTasks.scheduleTask(
          "creating the class list", MAX_TRAINING_DURATION, ClassArchive::finishTraining);
    }
  }

  /** Merges the lists of the processes started so far, and starts the dump. */
  public static synchronized void finishTraining() {
    if (Files.exists(LIST_DIRECTORY) && !Files.exists(CLASS_LIST_FILE)) {
      Path directory = BUILD_DIRECTORY.resolve(UUID.randomUUID().toString());
      try {
        // The rename gives the lists to only one of several agents.
        Set<String> entries = mergeLists(Files.move(LIST_DIRECTORY, directory));
        DurableFiles.replace(
            CLASS_LIST_FILE, (String.join("\n", entries) + "\n").getBytes(StandardCharsets.UTF_8));
        deleteOldBuilds();
      } catch (IOException e) {
        LOGGER.debug("No class list was created in {}", BUILD_DIRECTORY, e);
      } finally {
        FileUtils.deleteQuietly(directory.toFile());
      }
    }
    startPendingDump();
  }

  /** Returns at once. If this agent exits before the dump has finished, the next one repeats it. */
  public static void startPendingDump() {
    if (Files.exists(CLASS_LIST_FILE)
        && !Files.exists(ARCHIVE_FILE)
        && !DUMP_STARTED.getAndSet(true)) {
      BlockingTasks.EXECUTOR.execute(ClassArchive::dumpArchive);
    }
  }

  /**
   * Kills the dump, waits for its exit and prevents a later one. With only the parent-death signal,
   * a low-priority process on a busy machine would outlive the agent.
   */
  public static synchronized void stopDump() {
    dumpStopped = true;
    if (dumpProcess != null) {
      dumpProcess
          .destroyForcibly()
          .onExit()
          .completeOnTimeout(dumpProcess, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    }
  }

  private static synchronized Process startDumpProcess(Path archiveFile) throws IOException {
    if (dumpStopped) {
      throw new IOException("the agent is shutting down");
    }
    List<String> command = new ArrayList<>(ProcessTree.KILL_WITH_PARENT);
    // A running trial has priority.
    command.add("nice");
    command.addAll(JavaCommands.buildDumpCommand(CLASS_LIST_FILE, archiveFile));
    dumpProcess =
        new ProcessBuilder(command)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
    return dumpProcess;
  }

  private static void dumpArchive() {
    Path partialFile = BUILD_DIRECTORY.resolve("partial.jsa");
    try (FileChannel lockFile =
        FileChannel.open(
            BUILD_DIRECTORY.resolve("dump.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      if (lockFile.tryLock() != null && !Files.exists(ARCHIVE_FILE)) {
        int exitCode = startDumpProcess(partialFile).onExit().join().exitValue();
        if (exitCode != 0) {
          throw new IOException("the dump exited with code " + exitCode);
        }
        DurableFiles.sync(partialFile);
        Files.move(partialFile, ARCHIVE_FILE, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException e) {
      LOGGER.debug("No class data archive was created in {}", BUILD_DIRECTORY, e);
    }
  }

  /**
   * Drops each list's last line, which a kill may have cut, and the class IDs, which are local to
   * one list.
   */
  private static Set<String> mergeLists(Path directory) throws IOException {
    Set<String> entries = new LinkedHashSet<>();
    for (File list : FileUtils.listFiles(directory.toFile(), null, false)) {
      List<String> lines = Files.readAllLines(list.toPath());
      lines.stream()
          .limit(Math.max(0, lines.size() - 1))
          .filter(line -> !line.contains(" source: "))
          .forEach(line -> entries.add(line.replaceFirst(" id: \\d+$", "")));
    }
    return entries;
  }

  private static void deleteOldBuilds() throws IOException {
    try (Stream<Path> builds = Files.list(CACHE_DIRECTORY)) {
      builds
          .map(Path::toFile)
          .filter(build -> build.getName().matches("[0-9a-f]{64}"))
          .sorted(Comparator.comparingLong(File::lastModified).reversed())
          .skip(CACHED_BUILD_COUNT)
          .forEach(FileUtils::deleteQuietly);
    }
  }

  /**
   * The JVM accepts an archive only for the same JVM build and the same jar paths and timestamps.
   * Every release has the same timestamps, so the key includes the content digest in its version.
   */
  private static String computeBuildKey() {
    String jars =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(jar -> jar + "@" + new File(jar).lastModified())
            .collect(Collectors.joining("\n"));
    return Sha256.computeHex(
        (System.getProperty("java.home") + Runtime.version() + BuildInfo.getVersion() + jars)
            .getBytes(StandardCharsets.UTF_8));
  }
}
