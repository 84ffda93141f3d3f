package org.lossmeter.agent.process;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.common.AdapterJars;
import org.lossmeter.settings.Role;

/**
 * The command lines of lossmeter's own processes. A machine runs dozens, so each has explicit
 * limits.
 */
public final class JavaCommands {
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          // A JVM refuses to start if JAVA_TOOL_OPTIONS selects a second collector.
          "-XX:-UseG1GC",
          "-XX:-UseParallelGC",
          "-XX:-UseZGC",
          // By default the heap grows to 2.5 times its live data; see journal/memory.md.
          "-XX:NewRatio=8",
          "-XX:MinHeapFreeRatio=20",
          // A process that wakes up after milliseconds has lost its TLB entries.
          "-XX:+UseTransparentHugePages",
          "-XX:CICompilerCount=2",
          // The C library keeps what the compilers have freed. Java 17.0.8 lacks this option.
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:TrimNativeHeapInterval=10000",
          "-XX:ReservedCodeCacheSize=48m",
          "-XX:+ExitOnOutOfMemoryError",
          // The perf data file is memory mapped, so a busy disk would block safepoints.
          "-XX:-UsePerfData",
          // Standard output carries control lines.
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-Xlog:all=error:stderr",
          "--enable-native-access=ALL-UNNAMED",
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          "-Dio.netty.leakDetection.level=disabled");

  private static final List<String> DEFAULT_HEAP_OPTIONS = List.of("-Xms24m", "-XX:NewSize=8m");

  /** For a role that allocates little. It saves 6 MB per process; see journal/jit-settings.md. */
  private static final List<String> SMALL_HEAP_OPTIONS = List.of("-Xms8m", "-XX:NewSize=2m");

  /** For a built-in node, which most rounds restart; see journal/node-restarts.md. */
  private static final List<String> DATABASE_OPTIONS =
      List.of(
          // Each growth of the heap takes a full collection, and 25 to 30 MB are live.
          "-Xms56m",
          "-XX:NewSize=8m",
          // Reflection occurs only at the start, where generated accessors do not repay their cost.
          "-Dsun.reflect.inflationThreshold=10000",
          "-XX:CompileCommand=quiet",
          // The data path becomes hot in every process, and the code of the start in none.
          "-XX:CompileCommand=CompileThresholdScaling,org.lossmeter.database.*::*,0.1",
          "-XX:CompileCommand=CompileThresholdScaling,org.lossmeter.common.Words::*,0.1",
          "-XX:CompileCommand=CompileThresholdScaling,com.fasterxml.jackson.databind.*::*,10.0",
          "-XX:CompileCommand=CompileThresholdScaling,jdk.internal.org.*::*,10.0",
          "-XX:CompileCommand=CompileThresholdScaling,sun.util.locale.*::*,10.0",
          "-XX:CompileCommand=CompileThresholdScaling,sun.reflect.*::*,10.0",
          "-XX:CompileCommand=CompileThresholdScaling,java.lang.reflect.*::*,10.0");

  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private JavaCommands() {}

  static List<String> buildDumpCommand(Path classList, Path archive) {
    return List.of(
        JAVA,
        "-Xshare:dump",
        "-XX:-UsePerfData",
        "-XX:SharedClassListFile=" + classList,
        "-XX:SharedArchiveFile=" + archive,
        "-cp",
        CLASS_PATH);
  }

  public static List<String> buildCommand(LaunchCommand.JavaMain main, JitMode jitMode) {
    return buildCommand(main, jitMode, DEFAULT_HEAP_OPTIONS);
  }

  static List<String> buildRoleCommand(Role role, LaunchCommand.JavaMain main, JitMode jitMode) {
    return buildCommand(
        main,
        jitMode,
        switch (role) {
          case LEDGER, FAILOVER_MANAGER -> SMALL_HEAP_OPTIONS;
          case DATABASE -> DATABASE_OPTIONS;
          case CONTROLLER, WORKER -> DEFAULT_HEAP_OPTIONS;
        });
  }

  private static List<String> buildCommand(
      LaunchCommand.JavaMain main, JitMode jitMode, List<String> roleOptions) {
    List<String> command = new ArrayList<>(List.of(JAVA));
    command.addAll(ClassArchive.getJvmOptions());
    command.addAll(COMMON_OPTIONS);
    command.addAll(roleOptions);
    command.addAll(jitMode.getJvmOptions());
    command.addAll(
        List.of(
            "-Xmx" + main.heapMiB() + "m",
            "-XX:MaxDirectMemorySize=" + main.directMiB() + "m",
            "-D" + AdapterJars.PATH_PROPERTY + "=" + AdapterJars.formatPath(),
            "-cp",
            isOnClassPath(main.mainClass())
                ? CLASS_PATH
                : CLASS_PATH + File.pathSeparator + AdapterJars.formatPath(),
            main.mainClass()));
    return command;
  }

  private static boolean isOnClassPath(String className) {
    return ClassLoader.getSystemResource(className.replace('.', '/') + ".class") != null;
  }
}
