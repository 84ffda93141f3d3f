package org.lossmeter.systemtests;

import java.io.File;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * Removes this module's directories from the class path that child processes inherit. The JVM dumps
 * no class data archive for a class path that starts with a directory, so every process would start
 * without one, and every agent would repeat the failing dump.
 */
public final class ProcessClassPath implements LauncherSessionListener {
  private static final String PROPERTY = "java.class.path";
  private static final Path BUILD_DIRECTORY = Path.of("target").toAbsolutePath();

  @Override
  public void launcherSessionOpened(LauncherSession session) {
    System.setProperty(
        PROPERTY,
        Stream.of(System.getProperty(PROPERTY).split(File.pathSeparator, -1))
            .filter(entry -> !entry.isEmpty() && !Path.of(entry).startsWith(BUILD_DIRECTORY))
            .collect(Collectors.joining(File.pathSeparator)));
  }

  static String appendTestClasses(String classPath) {
    return classPath + File.pathSeparator + BUILD_DIRECTORY.resolve("test-classes");
  }
}
