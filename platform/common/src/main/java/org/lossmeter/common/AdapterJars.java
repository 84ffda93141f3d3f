package org.lossmeter.common;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The jars from outside the build that this process has loaded. They are only ever named locally.
 * Their digests are part of {@link BuildInfo#getVersion}. Thread-safe.
 */
public final class AdapterJars {
  /** The system property that lists jars, or directories of jars, like a class path. */
  public static final String PATH_PROPERTY = "lossmeter.adapter.path";

  private static final Map<String, Path> JARS_BY_DIGEST = new TreeMap<>();
  private static ClassLoader classLoader = AdapterJars.class.getClassLoader();
  private static boolean propertyLoaded;

  private AdapterJars() {}

  /**
   * Loads jars, or directories of jars. Call it before the first handshake.
   *
   * @throws UsageException if a path is not a readable jar or directory
   */
  public static synchronized void loadJars(List<String> paths) {
    Map<String, Path> jars = new TreeMap<>(JARS_BY_DIGEST);
    List<URL> urls = new ArrayList<>();
    try {
      for (String path : paths) {
        for (Path jar : expandDirectory(Path.of(path))) {
          new JarFile(jar.toFile()).close();
          jars.putIfAbsent(Sha256.computeHex(jar), jar.toRealPath());
        }
      }
      // In digest order, so that equal versions resolve a repeated class name alike.
      for (Path jar : jars.values()) {
        urls.add(jar.toUri().toURL());
      }
    } catch (IOException e) {
      throw new UsageException("cannot load the adapter jars " + paths + ": " + e, e);
    }
    if (jars.size() > JARS_BY_DIGEST.size()) {
      JARS_BY_DIGEST.putAll(jars);
      classLoader =
          new URLClassLoader(urls.toArray(URL[]::new), AdapterJars.class.getClassLoader());
    }
  }

  public static synchronized ClassLoader getClassLoader() {
    loadProperty();
    return classLoader;
  }

  /** Returns the value of {@link #PATH_PROPERTY} with which a child process loads the same jars. */
  public static synchronized String formatPath() {
    loadProperty();
    return JARS_BY_DIGEST.values().stream()
        .map(Path::toString)
        .collect(Collectors.joining(File.pathSeparator));
  }

  /**
   * Refuses a third party's {@code adapter} that is in several jars, or in one that the version
   * omits.
   */
  public static synchronized void checkOrigin(Class<?> adapter) {
    if (adapter.getName().startsWith("org.lossmeter.")) {
      return;
    }
    Path origin =
        Path.of(URI.create(adapter.getProtectionDomain().getCodeSource().getLocation().toString()));
    try {
      List<Path> jars = listJarsWith(adapter.getName().replace('.', '/') + ".class");
      if (jars.size() > 1) {
        throw new UsageException(
            "the adapter " + adapter.getName() + " is in each of " + jars + "; keep one");
      }
      if (Files.isRegularFile(origin) && !JARS_BY_DIGEST.containsKey(Sha256.computeHex(origin))) {
        throw new UsageException(
            origin
                + " is on the class path, where its digest is not recorded; move it to the distribution's adapters directory");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static synchronized List<String> listDigests() {
    loadProperty();
    return List.copyOf(JARS_BY_DIGEST.keySet());
  }

  private static void loadProperty() {
    String path = System.getProperty(PATH_PROPERTY, "");
    if (!propertyLoaded && !path.isEmpty()) {
      loadJars(List.of(path.split(File.pathSeparator, -1)));
    }
    propertyLoaded = true;
  }

  private static List<Path> expandDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.filter(file -> file.toString().endsWith(".jar")).toList();
    }
  }

  private static List<Path> listJarsWith(String entryName) throws IOException {
    List<Path> jars = new ArrayList<>();
    for (Path path : JARS_BY_DIGEST.values()) {
      try (JarFile jar = new JarFile(path.toFile())) {
        if (jar.getEntry(entryName) != null) {
          jars.add(path);
        }
      }
    }
    return jars;
  }
}
