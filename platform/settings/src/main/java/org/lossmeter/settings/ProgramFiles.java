package org.lossmeter.settings;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that a user's program refers to, for its digest. It knows no language: any word
 * of a command or script counts if it names a file.
 */
public final class ProgramFiles {
  private static final long MAX_SCANNED_BYTES = 1 << 20;
  private static final Pattern WORD = Pattern.compile("(?U)[\\w./+@][\\w./+@-]{0,254}");

  /** A name with spaces or other punctuation. */
  private static final Pattern QUOTED_TEXT = Pattern.compile("(['\"])(?=([^'\"\\n]{1,255})\\1)");

  private static final Pattern QUOTED_FILE_NAME =
      Pattern.compile("['\"]([\\w./-]{1,255}\\.\\w{1,16})['\"]");

  /** A module's name in Perl or PHP. */
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("\\b\\w++(?:(?:::|\\\\)\\w++){1,16}");

  private static final Pattern COMMENT_LINE = Pattern.compile("(?m)^[ \\t]*(#|//).*");
  private static final String MODULE_EXTENSIONS = "py|p[lm]|rb|php|[cm]?[jt]s|lua|java|go";
  private static final Pattern MODULE_NAME = Pattern.compile(".*\\.(" + MODULE_EXTENSIONS + ")");
  private static final Pattern CODE_NAME =
      Pattern.compile(".*\\.(" + MODULE_EXTENSIONS + "|(ba)?sh|jar|dll)");
  private static final Pattern INPUT_NAME =
      Pattern.compile(
          CODE_NAME.pattern()
              + "|.*\\.(sql|co?nf|cfg|ini|ya?ml|toml|json|xml|properties|env)(\\.[^./]+)?"
              + "|.*\\.(in|te?mpl|tpl|template|j2|jinja2?|erb|dist|example|sample)");

  private static final Pattern OUTPUT_NAME =
      Pattern.compile(
          "(?i).*\\.(log|out|err|pid|acks)"
              + "|(.*[^a-z])?(acks?|acked|acknowledged|out|output|results?|history)([^a-z].*)?"
              + "\\.(txt|[ct]sv|jsonl?|ndjson|xml)");

  /** The operating system's files differ between machines, and change with its updates. */
  private static final Pattern SYSTEM_PATH =
      Pattern.compile(
          "(/usr)?/(s?bin|lib\\w*|share)/.*|/(proc|sys|dev|etc/ssl)/.*"
              + "|/etc/(hosts|hostname|machine-id|os-release|localtime|timezone|passwd|group)");

  private ProgramFiles() {}

  /**
   * Returns the programs and configuration files that {@code arguments} and {@code knownFiles}
   * refer to, directly or through others, in a reproducible order and without {@code knownFiles}.
   * It is for a failover tool, whose outputs are not observed, so only names can tell them apart.
   *
   * @param workingDirectory null if a relative path reaches only copies of {@code knownFiles}
   * @param isCopied whether the program runs a copy of a known file, which has no siblings
   */
  public static List<Path> listReferences(
      List<String> arguments,
      Collection<Path> knownFiles,
      @Nullable Path workingDirectory,
      Predicate<Path> isCopied)
      throws IOException {
    return listReferences(
        arguments, knownFiles, workingDirectory, isCopied, ProgramFiles::isToolInput);
  }

  /** {@code pathFilter} gets each path that a word may name once, and selects the files. */
  static List<Path> listReferences(
      List<String> arguments,
      Collection<Path> knownFiles,
      @Nullable Path workingDirectory,
      Predicate<Path> isCopied,
      Predicate<Path> pathFilter)
      throws IOException {
    Set<Path> testedPaths = new HashSet<>();
    Predicate<Path> filter = path -> testedPaths.add(path) && pathFilter.test(path);
    Set<Path> files = new LinkedHashSet<>();
    knownFiles.forEach(file -> files.add(file.normalize()));
    int knownCount = files.size();
    List<Path> directories = Stream.ofNullable(workingDirectory).toList();
    List<String> commandWords = listWords(String.join(" ", arguments));
    // The extension is that of `python -m MODULE`.
    addReferences(commandWords, directories, ".py", filter, files);
    ModuleResolver resolver = new ModuleResolver();
    resolver
        .resolveModules(
            commandWords, directories, ModuleResolver.ALL_EXTENSIONS, /* setsSearchPath= */ true)
        .stream()
        .filter(filter)
        .forEach(files::add);
    List<Path> pending = new ArrayList<>(files);
    Set<Path> importedFiles = new HashSet<>();
    for (int index = 0; index < pending.size(); index++) {
      Path file = pending.get(index);
      List<Path> searchPath = new ArrayList<>(directories);
      if (!isCopied.test(file)) {
        searchPath.add(Objects.requireNonNull(file.getParent()));
      }
      String name = file.toString();
      String extension =
          MODULE_NAME.matcher(name).matches() ? name.substring(name.lastIndexOf('.')) : "";
      String text = readScript(file);
      List<String> words = listWords(text);
      List<String> pathWords = words;
      boolean isLibraryModule =
          importedFiles.contains(file)
              && !extension.isEmpty()
              && !directories.contains(file.getParent());
      if (isLibraryModule) {
        // The modules of packages have too many words to test each as a future output.
        pathWords =
            Stream.concat(
                    words.stream()
                        .filter(
                            word ->
                                searchPath.stream()
                                    .anyMatch(base -> resolver.mayExist(word, base))),
                    QUOTED_FILE_NAME.matcher(text).results().map(match -> match.group(1)))
                .toList();
      }
      addReferences(pathWords, searchPath, extension, filter, files);
      resolver
          .resolveModules(
              words, searchPath, ModuleResolver.getModuleExtensions(file), !isLibraryModule)
          .stream()
          .filter(filter)
          .forEach(files::add);
      List<Path> addedFiles = files.stream().skip(pending.size()).toList();
      pending.addAll(addedFiles);
      if (!extension.isEmpty()) {
        importedFiles.addAll(addedFiles);
      }
    }
    return files.stream().skip(knownCount).toList();
  }

  private static List<String> listWords(String text) {
    return Stream.of(
            WORD.matcher(text).results().map(MatchResult::group),
            QUOTED_TEXT.matcher(text).results().map(match -> match.group(2)),
            QUALIFIED_NAME.matcher(text).results().map(MatchResult::group))
        .flatMap(words -> words)
        .distinct()
        .toList();
  }

  /** A word can also be a module's name, which omits {@code extension} and has dots for slashes. */
  private static void addReferences(
      List<String> words,
      List<Path> directories,
      String extension,
      Predicate<Path> filter,
      Set<Path> files) {
    for (String word : words) {
      String module = word.replaceFirst("^\\.+(?=\\w)", "").replaceAll("(?<=\\w)\\.", "/");
      // "$DIRECTORY/file" leaves a word whose prefix is unknown.
      for (String name :
          List.of(word, module + extension, word.substring(word.lastIndexOf('/') + 1))) {
        resolveName(name, directories).stream().filter(filter).forEach(files::add);
      }
    }
  }

  private static List<Path> resolveName(String name, List<Path> directories) {
    try {
      return name.startsWith("/")
          ? List.of(Path.of(name).normalize())
          : directories.stream().map(directory -> directory.resolve(name).normalize()).toList();
    } catch (InvalidPathException unmappable) {
      return List.of();
    }
  }

  /** Returns whether {@code file} is readable, and does not belong to the operating system. */
  static boolean isUserFile(Path file) {
    return !SYSTEM_PATH.matcher(file.toString()).matches()
        && Files.isRegularFile(file)
        && Files.isReadable(file);
  }

  private static boolean isToolInput(Path file) {
    return isUserFile(file)
        && (Files.isExecutable(file)
            || (hasInputName(file)
                && !OUTPUT_NAME.matcher(String.valueOf(file.getFileName())).matches()));
  }

  /** Returns whether {@code file} has the extension of code, a configuration or a template. */
  static boolean hasInputName(Path file) {
    return INPUT_NAME.matcher(file.toString()).matches();
  }

  /** Returns whether {@code file} is a program, or belongs to the operating system. */
  static boolean isCodeOrSystemFile(Path file) {
    String name = file.toString();
    return CODE_NAME.matcher(name).matches()
        || SYSTEM_PATH.matcher(name).matches()
        || Files.isExecutable(file);
  }

  /** Returns the text of {@code file} without its comment lines, or nothing if it is no script. */
  private static String readScript(Path file) throws IOException {
    if (SYSTEM_PATH.matcher(file.toString()).matches() || Files.size(file) > MAX_SCANNED_BYTES) {
      return "";
    }
    String text = new String(Files.readAllBytes(file), UTF_8);
    return text.indexOf('\0') >= 0 ? "" : COMMENT_LINE.matcher(text).replaceAll("");
  }
}
