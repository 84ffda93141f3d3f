package org.lossmeter.settings;

import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.settings.yaml.Value;

/**
 * An entry of the local configuration's {@code failover_tools}.
 *
 * @param directory the local configuration's directory, at which relative paths start
 * @param commands for each program that the tool has, its path and arguments
 * @param files what the programs need besides the files that {@code commands} name
 * @param serverArguments appended to the command line of each database server
 */
public record ToolPrograms(
    String directory,
    Map<Program, List<String>> commands,
    List<String> files,
    List<String> serverArguments) {
  private static final int MAX_LIST_SIZE = 1_000;

  /** The programs that an entry can name. */
  public enum Program implements Labeled {
    /** Runs once on each node, when the servers replicate. */
    SETUP,
    /** The daemon beside each server. */
    START,
    /** The daemon on a machine of its own. */
    MONITOR,
    /** The daemon through which one worker connects. */
    ROUTER,
    /** Runs on each replica after its restore. */
    REJOIN,
    /** Prints the versions of what the other programs run. */
    VERSION
  }

  static ToolPrograms readPrograms(Path file, Value value) {
    ToolPrograms programs =
        value.asRecord(
            fields -> {
              Map<Program, List<String>> commands = new EnumMap<>(Program.class);
              for (Program program : Program.values()) {
                fields
                    .findValue(program.getLabel())
                    .ifPresent(
                        command -> commands.put(program, LocalConfiguration.readCommand(command)));
              }
              return new ToolPrograms(
                  Objects.requireNonNull(file.toAbsolutePath().getParent()).toString(),
                  commands,
                  fields.getList("files", MAX_LIST_SIZE, Value::asText),
                  fields.getList("server_arguments", MAX_LIST_SIZE, Value::asText));
            });
    if (!programs.hasProgram(Program.START) && !programs.hasProgram(Program.MONITOR)) {
      throw value.createError(
          "needs start, a daemon beside each server, or monitor, a daemon on a machine of its own");
    }
    return programs;
  }

  public boolean hasProgram(Program program) {
    return commands.containsKey(program);
  }
}
