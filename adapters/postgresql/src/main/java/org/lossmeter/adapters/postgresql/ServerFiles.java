package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ConfigurationFiles;

/**
 * The files that one of the user's servers reads, in order.
 *
 * @param altered the files of ALTER SYSTEM, which a server reads after all others
 * @param unread the names of the files that may be in a directory that cannot be read
 * @param dataDirectories the directories that may be the server's data directory, or a copy of it
 */
record ServerFiles(
    List<String> base, List<String> altered, List<String> unread, List<Path> dataDirectories) {
  static final String ALTERED_FILE = "postgresql.auto.conf";

  /** Adds the files that a server reads besides the {@code listed} ones. */
  static ServerFiles findFiles(ConfigurationFiles listed, @Nullable PatroniFile patroni) {
    String capturedFile = listed.findCapturedFile().orElse(null);
    if (capturedFile != null) {
      // A capture has the values of every file that is not listed.
      List<String> others = listed.server().subList(0, listed.server().size() - 1);
      ServerFiles files = partitionFiles(others);
      return new ServerFiles(
          files.base,
          Stream.concat(files.altered.stream(), Stream.of(capturedFile)).toList(),
          List.of(),
          files.dataDirectories);
    }
    List<String> base = new ArrayList<>();
    List<String> altered = new ArrayList<>();
    List<String> unread = new ArrayList<>();
    List<Path> dataDirectories = new ArrayList<>();
    for (String file : listed.server()) {
      (Path.of(file).endsWith(ALTERED_FILE) ? altered : base).add(file);
      Path sibling = Path.of(file).resolveSibling(ALTERED_FILE);
      if (Path.of(file).endsWith(PostgresqlSetup.CONFIGURATION_FILE)) {
        dataDirectories.add(sibling.resolveSibling(""));
        if (Files.exists(sibling)) {
          altered.add(sibling.toString());
        }
      }
    }
    if (base.isEmpty() && patroni != null) {
      findBaseFile(patroni, listed.failoverTool(), unread).ifPresent(base::add);
    }
    return new ServerFiles(base, altered, unread, dataDirectories);
  }

  /**
   * Returns the {@code listed} files, and unless they have one, the last one's file of ALTER
   * SYSTEM.
   */
  static ServerFiles findRestartFiles(List<String> listed) {
    ServerFiles files = partitionFiles(listed);
    List<String> siblings =
        files.dataDirectories.stream()
            .reduce((earlier, later) -> later)
            .map(directory -> directory.resolve(ALTERED_FILE))
            .filter(Files::isReadable)
            .map(Path::toString)
            .stream()
            .toList();
    return files.altered.isEmpty()
        ? new ServerFiles(files.base, siblings, List.of(), files.dataDirectories)
        : files;
  }

  private static ServerFiles partitionFiles(List<String> listed) {
    return new ServerFiles(
        listed.stream().filter(file -> !Path.of(file).endsWith(ALTERED_FILE)).toList(),
        listed.stream().filter(file -> Path.of(file).endsWith(ALTERED_FILE)).toList(),
        List.of(),
        listed.stream()
            .map(Path::of)
            .filter(file -> file.endsWith(PostgresqlSetup.CONFIGURATION_FILE))
            .map(file -> file.resolveSibling(""))
            .toList());
  }

  /**
   * Adds the file of ALTER SYSTEM in {@code directory}, if it is on this machine and no copy is
   * given. A file in a former data directory is no copy.
   */
  ServerFiles addDataDirectory(String directory, List<String> listedFiles) {
    if (!Path.of(directory).isAbsolute()) {
      return this;
    }
    List<Path> allDirectories = new ArrayList<>(dataDirectories);
    allDirectories.add(Path.of(directory));
    List<String> allUnread = new ArrayList<>(unread);
    List<String> allAltered = new ArrayList<>(altered);
    if (mayBeDataDirectory(Path.of(directory))) {
      allAltered.removeIf(
          file ->
              !listedFiles.contains(file) && mayBeDataDirectory(Path.of(file).resolveSibling("")));
    }
    if (allAltered.isEmpty()) {
      findInDirectory(directory, ALTERED_FILE, allUnread).ifPresent(allAltered::add);
    }
    if (altered.stream().noneMatch(listedFiles::contains) && allUnread.equals(unread)) {
      List<String> skipped = new ArrayList<>(altered);
      findInDirectory(directory, ALTERED_FILE, new ArrayList<>()).ifPresent(skipped::add);
      skipped.removeAll(allAltered);
      skipped.forEach(
          file -> SkippedAlteredFile.refuseDurabilityChange(file, allAltered, directory));
    }
    return new ServerFiles(base, allAltered, allUnread, allDirectories);
  }

  ServerFiles removeAlteredFile(String file) {
    return new ServerFiles(
        base,
        altered.stream().filter(other -> !other.equals(file)).toList(),
        unread,
        dataDirectories);
  }

  /** Returns whether the server's file of ALTER SYSTEM was read, or is known not to exist. */
  boolean hasLocatedAlteredFile() {
    return !altered.isEmpty()
        || dataDirectories.stream()
            .anyMatch(directory -> Files.exists(directory.resolve("PG_VERSION")));
  }

  ServerFiles removeBaseFiles() {
    return new ServerFiles(List.of(), altered, unread, dataDirectories);
  }

  /**
   * Returns whether the user copied {@code file} beside a postgresql.conf in {@code base}, outside
   * any server's data directory.
   */
  boolean isCopiedSibling(String file) {
    return base.contains(
            Path.of(file).resolveSibling(PostgresqlSetup.CONFIGURATION_FILE).toString())
        && !mayBeDataDirectory(Path.of(file).resolveSibling(""));
  }

  private static boolean mayBeDataDirectory(Path directory) {
    return !Files.notExists(directory.resolve("PG_VERSION"));
  }

  /** Returns the files in {@code base} that are named postgresql.conf. */
  List<String> listMainFiles() {
    return base.stream()
        .filter(file -> Path.of(file).endsWith(PostgresqlSetup.CONFIGURATION_FILE))
        .toList();
  }

  /**
   * Resolves a relative {@code directory} against the last of {@code listedFiles} beside which it
   * may exist, because the working directory of the user's process is unknown.
   */
  static String resolveDirectory(String directory, List<String> listedFiles) {
    if (directory.isEmpty()) {
      return directory;
    }
    return listedFiles.stream()
        .map(file -> Path.of(file).resolveSibling(directory))
        .filter(path -> !Files.notExists(path))
        .map(Path::toString)
        .reduce(directory, (earlier, later) -> later);
  }

  private static Optional<String> findBaseFile(
      PatroniFile patroni, List<String> toolFiles, List<String> unread) {
    String file = patroni.baseFile();
    if (file == null) {
      JsonNode section = patroni.content().path("postgresql");
      return findInDirectory(
          resolveDirectory(
              section.path("config_dir").asText(section.path("data_dir").asText("")), toolFiles),
          "postgresql.base.conf",
          unread);
    }
    if (!Path.of(file).isAbsolute() || !Files.exists(Path.of(file))) {
      throw new UsageException(
          patroni.getLocation("/postgresql/custom_conf")
              + ": cannot read custom_conf; list a copy as a server file of the configuration");
    }
    return Optional.of(file);
  }

  /** Adds {@code name} to {@code unread} if the file may exist but cannot be read. */
  private static Optional<String> findInDirectory(
      String directory, String name, List<String> unread) {
    Path file = Path.of(directory, name);
    if (!file.isAbsolute() || Files.isRegularFile(Path.of(directory)) || Files.notExists(file)) {
      return Optional.empty();
    }
    if (!Files.isReadable(file)) {
      unread.add(name);
      return Optional.empty();
    }
    return Optional.of(file.toString());
  }
}
