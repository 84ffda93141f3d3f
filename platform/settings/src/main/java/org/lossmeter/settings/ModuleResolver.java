package org.lossmeter.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the source files that a script's words name through packages and library directories. A
 * directory that one word names is searched for the other words, as in {@code from billing import
 * pool} or {@code use lib 'lib'}. Its other files do not count. Not thread-safe.
 */
final class ModuleResolver {
  /** The extensions of the modules that a source file with one of them can import. */
  private static final List<List<String>> EXTENSIONS_BY_LANGUAGE =
      List.of(
          List.of(".py"),
          List.of(".pl", ".pm"),
          List.of(".js", ".mjs", ".cjs", ".ts", ".mts", ".cts"),
          List.of(".rb"),
          List.of(".php"),
          List.of(".lua"),
          List.of(".java"),
          List.of(".go"));

  /** For a command or a shell script, which can start any interpreter. */
  static final List<String> ALL_EXTENSIONS =
      Stream.concat(EXTENSIONS_BY_LANGUAGE.stream().flatMap(List::stream), Stream.of(".sh"))
          .toList();

  private static final List<String> PACKAGE_ENTRY_FILES =
      List.of(
          "__init__.py",
          "__main__.py",
          "index.js",
          "index.mjs",
          "index.cjs",
          "index.ts",
          "init.lua");

  /** A base directory, a library directory in it, a package, and a subpackage. */
  private static final int MAX_SEARCH_DEPTH = 4;

  /** Scripts name these for other reasons, and their content differs between machines. */
  private static final Pattern SHARED_DIRECTORY =
      Pattern.compile(
          "/(etc|home|opt|run|tmp|usr(/local)?|var(/\\w+)?)?|(/usr)?/(s?bin|lib\\w*|share|proc|sys|dev)(/.*)?");

  private static final Pattern SEPARATOR = Pattern.compile("(?<=\\w)(\\.|::|\\\\)(?=\\w)");
  private static final Pattern RELATIVE_IMPORT = Pattern.compile("\\.+\\w.*|\\.+");

  private final Map<Path, Set<String>> namesByDirectory = new HashMap<>();

  /** An interpreter's search path also applies to the modules that a script imports. */
  private final Set<Path> libraryDirectories = new LinkedHashSet<>();

  /** Returns the extensions of the modules that {@code file} can import; none for a data file. */
  static List<String> getModuleExtensions(Path file) {
    String name = String.valueOf(file.getFileName());
    boolean isScript = !name.contains(".") || ProgramFiles.isCodeOrSystemFile(file);
    return EXTENSIONS_BY_LANGUAGE.stream()
        .filter(extensions -> extensions.stream().anyMatch(name::endsWith))
        .findFirst()
        .orElse(isScript ? ALL_EXTENSIONS : List.of());
  }

  /**
   * Returns the existing paths with one of {@code extensions}, in a reproducible order.
   *
   * @param setsSearchPath whether later calls also search the directories that {@code words} name
   */
  Set<Path> resolveModules(
      Collection<String> words,
      List<Path> baseDirectories,
      List<String> extensions,
      boolean setsSearchPath) {
    Set<Path> modules = new LinkedHashSet<>();
    if (extensions.isEmpty()) {
      return modules;
    }
    // Outside a package, three dots are an ellipsis and name no ancestor.
    boolean inPackage = baseDirectories.stream().anyMatch(this::isPackage);
    List<String> names =
        words.stream()
            .filter(word -> inPackage || !word.startsWith("..."))
            .flatMap(ModuleResolver::listPathNames)
            .distinct()
            .toList();
    Set<Path> directories = new LinkedHashSet<>(baseDirectories);
    directories.addAll(libraryDirectories);
    Map<String, List<List<String>>> namesByFirstSegment = new HashMap<>();
    for (String name : names) {
      List<String> segments = Arrays.stream(name.split("/")).filter(s -> !s.isEmpty()).toList();
      if (name.startsWith("/")) {
        visitSegments(Path.of("/"), segments, extensions, modules, directories);
      } else if (name.startsWith(".")) {
        baseDirectories.forEach(
            base -> visitSegments(base, segments, extensions, modules, directories));
      } else if (!segments.isEmpty()) {
        namesByFirstSegment
            .computeIfAbsent(segments.get(0), unused -> new ArrayList<>())
            .add(segments);
      }
    }
    int searchedCount = 0;
    for (int depth = 0; depth < MAX_SEARCH_DEPTH; depth++) {
      for (Path directory : directories.stream().skip(searchedCount).toList()) {
        // Most directories have fewer entries than a script has words.
        for (String entry : listNames(directory)) {
          String stem = entry.substring(0, Math.max(0, entry.lastIndexOf('.')));
          for (String key : List.of(entry, stem)) {
            namesByFirstSegment
                .getOrDefault(key, List.of())
                .forEach(
                    segments ->
                        visitSegments(directory, segments, extensions, modules, directories));
          }
        }
        searchedCount++;
      }
      if (depth == 0 && setsSearchPath) {
        directories.stream()
            .filter(directory -> baseDirectories.contains(directory) || !isPackage(directory))
            .forEach(libraryDirectories::add);
      }
    }
    return modules;
  }

  private boolean isPackage(Path directory) {
    return listNames(directory).contains("__init__.py");
  }

  private static Stream<String> listPathNames(String word) {
    String name = word;
    if (word.startsWith(".") && RELATIVE_IMPORT.matcher(word).matches()) {
      // Python's first dot is the current package, and each further one is a parent.
      String module = word.replaceFirst("^\\.+", "");
      name = "./" + "../".repeat(word.length() - module.length() - 1) + module;
    }
    // "$DIRECTORY/lib" leaves a word whose prefix is unknown.
    return Stream.of(
        word, SEPARATOR.matcher(name).replaceAll("/"), word.substring(word.indexOf('/') + 1));
  }

  /** Adds each module and package on the path to {@code modules}, because an import runs them. */
  private void visitSegments(
      Path base,
      List<String> segments,
      List<String> extensions,
      Set<Path> modules,
      Set<Path> directories) {
    Path directory = base;
    for (String segment : segments) {
      Set<String> names = listNames(directory);
      try {
        for (String extension : extensions) {
          String fileName = segment.endsWith(extension) ? segment : segment + extension;
          if (names.contains(fileName)) {
            modules.add(directory.resolve(fileName));
          }
        }
        if (!names.contains(segment) || !Files.isDirectory(directory.resolve(segment))) {
          return;
        }
        Path child = directory.resolve(segment);
        // A cycle of links would give each file ever more names.
        directory = Files.isSymbolicLink(child) ? child.toRealPath() : child.normalize();
      } catch (InvalidPathException | IOException unresolvable) {
        return;
      }
      for (String entry : PACKAGE_ENTRY_FILES) {
        if (listNames(directory).contains(entry) && extensions.stream().anyMatch(entry::endsWith)) {
          modules.add(directory.resolve(entry));
        }
      }
    }
    if (!segments.isEmpty() && !SHARED_DIRECTORY.matcher(directory.toString()).matches()) {
      directories.add(directory);
    }
  }

  /**
   * Returns false if neither the path {@code word} nor its last segment is in {@code directory}.
   */
  boolean mayExist(String word, Path directory) {
    Set<String> names = listNames(directory);
    int slashIndex = word.indexOf('/');
    return slashIndex == 0
        || names.contains(word.substring(word.lastIndexOf('/') + 1))
        || (slashIndex > 0 && names.contains(word.substring(0, slashIndex)));
  }

  private Set<String> listNames(Path directory) {
    return namesByDirectory.computeIfAbsent(
        directory,
        unused -> {
          Set<String> names = new TreeSet<>(List.of(".", ".."));
          names.addAll(
              List.of(Objects.requireNonNullElse(directory.toFile().list(), new String[0])));
          return names;
        });
  }
}
