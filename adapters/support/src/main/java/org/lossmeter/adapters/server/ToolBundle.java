package org.lossmeter.adapters.server;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProgramFiles;
import org.lossmeter.settings.ToolDefinition;
import org.lossmeter.settings.ToolPrograms;
import org.lossmeter.settings.ToolPrograms.Program;
import org.lossmeter.settings.TrialSettings;

/**
 * An entry of {@code failover_tools} with the content of its files, so that an edit during a trial
 * changes no restarted process.
 *
 * @param contentByPath the files that each process gets a copy of, by their relative paths
 * @param searchPath the programs' PATH
 */
record ToolBundle(
    ToolPrograms programs,
    SortedMap<String, byte[]> contentByPath,
    String searchPath,
    ToolDefinition definition) {
  private static final long MAX_COPY_BYTES = 16 << 20;
  private static final int MAX_VERSION_LENGTH = 300;

  /** Throws a {@link UsageException} if the entry, a program or a file is missing. */
  static ToolBundle loadBundle(
      TrialSettings settings, LocalConfiguration machine, ToolAccess access) throws IOException {
    ToolPrograms programs = machine.resolveTool(settings);
    String prefix = "failover_tools." + settings.failover().tool();
    Path server =
        ServerPrograms.findProgram(
            settings.database().type(),
            machine.selectBinaries(settings),
            access.getServerProgram());
    String searchPath =
        String.join(
            File.pathSeparator,
            Objects.requireNonNull(server.toRealPath().getParent()).toString(),
            System.getenv().getOrDefault("PATH", "/usr/bin:/bin"),
            ServerPrograms.SYSTEM_PATH);

    SortedMap<String, byte[]> contentByPath = new TreeMap<>();
    // The key of a file that is not copied omits its directory, which may differ between machines.
    List<String> digests = new ArrayList<>();
    List<Path> files = new ArrayList<>();
    Set<Path> copiedFiles = new HashSet<>();
    for (String name : listFiles(programs, searchPath, prefix)) {
      Path file = Path.of(programs.directory()).resolve(name);
      files.add(file);
      if (Path.of(name).isAbsolute()) {
        digests.add(Sha256.computeHex(file));
      } else {
        byte[] content = readCopiedFile(file, name, prefix);
        contentByPath.put(Path.of(name).normalize().toString(), content);
        digests.add(Sha256.computeHex(content));
        copiedFiles.add(file.normalize());
      }
    }
    List<String> arguments = programs.commands().values().stream().flatMap(List::stream).toList();
    for (Path file : ProgramFiles.listReferences(arguments, files, null, copiedFiles::contains)) {
      digests.add(Sha256.computeHex(file));
    }
    String version = queryVersion(programs, searchPath, prefix);
    String digest =
        Sha256.computeHex(
            Json.toBytes(
                List.of(
                    programs.commands(),
                    programs.files(),
                    programs.serverArguments(),
                    digests,
                    version)));
    return new ToolBundle(
        programs,
        contentByPath,
        searchPath,
        new ToolDefinition(
            digest,
            StringUtils.abbreviate(StringUtils.normalizeSpace(version), MAX_VERSION_LENGTH),
            programs.hasProgram(Program.MONITOR),
            programs.hasProgram(Program.ROUTER)));
  }

  /**
   * Returns each program, each file that an argument names as {@code PATH} or {@code
   * --option=PATH}, and the entry's {@code files}.
   */
  private static List<String> listFiles(ToolPrograms programs, String searchPath, String prefix) {
    List<String> names = new ArrayList<>();
    for (Map.Entry<Program, List<String>> command : programs.commands().entrySet()) {
      List<String> arguments = command.getValue();
      String setting = prefix + "." + command.getKey().getLabel();
      names.add(findProgram(programs, arguments.get(0), searchPath, setting));
      arguments.stream()
          .skip(1)
          .map(argument -> argument.replaceFirst("^-[\\w-]+=", ""))
          .filter(argument -> isFile(programs, argument))
          .forEach(names::add);
    }
    for (String name : programs.files()) {
      if (!isFile(programs, name)) {
        throw new UsageException(
            "%s.files has %s, which is not a file in %s"
                .formatted(prefix, name, programs.directory()));
      }
      names.add(name);
    }
    return names.stream().distinct().toList();
  }

  private static String findProgram(
      ToolPrograms programs, String name, String searchPath, String setting) {
    boolean hasDirectory = name.contains("/");
    Stream<String> candidates =
        hasDirectory
            ? Stream.of(name)
            : Stream.of(searchPath.split(File.pathSeparator, -1))
                .filter(directory -> directory.startsWith("/"))
                .map(directory -> directory + "/" + name);
    return candidates
        .filter(candidate -> isFile(programs, candidate))
        .filter(candidate -> Files.isExecutable(Path.of(programs.directory()).resolve(candidate)))
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    hasDirectory
                        ? "%s needs the program %s, which is not an executable file"
                            .formatted(setting, Path.of(programs.directory()).resolve(name))
                        : "%s needs the program %2$s, which is not on PATH; write ./%2$s for a file beside the local configuration"
                            .formatted(setting, name)));
  }

  private static boolean isFile(ToolPrograms programs, String name) {
    try {
      return Files.isRegularFile(Path.of(programs.directory()).resolve(name));
    } catch (InvalidPathException e) {
      return false;
    }
  }

  private static byte[] readCopiedFile(Path file, String name, String prefix) throws IOException {
    if (Path.of(name).normalize().startsWith("..") || Files.size(file) > MAX_COPY_BYTES) {
      throw new UsageException(
          "%s names %s, but only files of up to 16 MiB below the local configuration's directory are copied; give its absolute path"
              .formatted(prefix, name));
    }
    return Files.readAllBytes(file);
  }

  private static String queryVersion(ToolPrograms programs, String searchPath, String prefix) {
    List<String> arguments = programs.commands().get(Program.VERSION);
    if (arguments == null) {
      return "";
    }
    List<String> command =
        new ArrayList<>(List.of("env", "--chdir=" + programs.directory(), "PATH=" + searchPath));
    command.addAll(arguments);
    try {
      return ServerPrograms.runProgram(command, prefix + ".version");
    } catch (IOException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }
}
