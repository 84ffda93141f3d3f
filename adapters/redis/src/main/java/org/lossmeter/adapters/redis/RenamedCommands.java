package org.lossmeter.adapters.redis;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.settings.TrialSettings;

/**
 * Decides about each {@code rename-command} line. The command is disabled in the trial unless the
 * trial sends it, and then the line is refused if its removal would repair the cluster.
 */
final class RenamedCommands {
  /**
   * Sentinels find each other through a channel, and promote a replica in one transaction, which
   * any unknown command aborts.
   */
  private static final List<String> SENTINEL_COMMANDS =
      List.of(
          "PING", "INFO", "PUBLISH", "SUBSCRIBE", "MULTI", "SLAVEOF", "CONFIG", "CLIENT", "EXEC");

  /** A server sends these to another, or writes them to its log, under their original names. */
  private static final List<String> REPLICATION_COMMANDS =
      List.of("PING", "PSYNC", "REPLCONF", "SELECT", "MULTI", "EXEC");

  /** No replica receives these from its primary, so their names may differ between nodes. */
  private static final List<String> LOCAL_COMMANDS =
      List.of("CONFIG", "DEBUG", "KEYS", "MONITOR", "SHUTDOWN", "SAVE", "BGSAVE", "BGREWRITEAOF");

  /** Sentinels send these to each other. */
  private static final List<String> ELECTION_COMMANDS = List.of("PING", "PUBLISH", "SENTINEL");

  private static final List<String> HARNESS_COMMANDS =
      List.of(
          "AUTH",
          "GET",
          "LLEN",
          "LPUSHX",
          "LRANGE",
          "REPLICAOF",
          "RPUSH",
          "SCAN",
          "SET",
          "WAIT",
          "WAITAOF");

  private static final String DIRECTIVE = "rename-command";

  private RenamedCommands() {}

  /** A new name is a secret, and nothing in a trial would send it. */
  static List<RedisLine> listDisablingLines(List<RedisLine> lines) {
    Map<String, RedisLine> renamings = listRenamings(lines, DIRECTIVE);
    Stream.of(SENTINEL_COMMANDS, REPLICATION_COMMANDS, ELECTION_COMMANDS, HARNESS_COMMANDS)
        .forEach(renamings.keySet()::removeAll);
    return renamings.entrySet().stream()
        .map(
            entry -> RedisLine.of(DIRECTIVE, entry.getKey() + " \"\"", entry.getValue().location()))
        .toList();
  }

  /** Where the user gives no file for the servers or for the Sentinels, those may know any name. */
  static void refuseMissingCommands(
      TrialSettings settings, Collection<ServerLines> nodes, List<RedisLine> sentinelLines) {
    List<ServerLines> configured = nodes.stream().filter(ServerLines::hasFiles).toList();
    List<Map<String, RedisLine>> servers =
        configured.stream().map(node -> listRenamings(node.userLines(), DIRECTIVE)).toList();
    boolean replicasLogIn =
        configured.stream().anyMatch(node -> !node.getUserValue("(master|primary)auth").isEmpty());
    for (Map<String, RedisLine> server : servers) {
      refuseRenaming(server, REPLICATION_COMMANDS, "replication uses it");
      server.forEach((command, line) -> checkRenaming(settings, command, line, servers));
      refuseRenaming(server, replicasLogIn ? List.of("AUTH") : List.of(), "replication uses it");
      if (SentinelTool.isSelected(settings)) {
        checkSentinelCommands(
            server, sentinelLines.isEmpty() ? server : listRenamings(sentinelLines, "sentinel"));
      }
    }

    Map<String, RedisLine> sentinel = listRenamings(sentinelLines, DIRECTIVE);
    boolean sentinelsLogIn =
        sentinelLines.stream()
            .anyMatch(
                line ->
                    line.getName().equals("requirepass")
                        || line.listWords().get(0).equalsIgnoreCase("sentinel-pass"));
    refuseRenaming(sentinel, ELECTION_COMMANDS, "the Sentinels send it to each other");
    refuseRenaming(
        sentinel,
        sentinelsLogIn ? List.of("AUTH") : List.of(),
        "the Sentinels send it to each other");
  }

  private static void refuseRenaming(
      Map<String, RedisLine> renamings, List<String> commands, String reason) {
    for (String command : commands) {
      RedisLine line = renamings.get(command);
      if (line != null) {
        throw line.createError(command + " is disabled or renamed, but " + reason);
      }
    }
  }

  private static void checkRenaming(
      TrialSettings settings,
      String command,
      RedisLine line,
      List<Map<String, RedisLine>> servers) {
    String newName = getNewName(line);
    List<String> confirmation = RedisConnector.createConfirmation(settings);
    if (newName.isEmpty() && (command.equals("RPUSH") || confirmation.indexOf(command) == 0)) {
      throw line.createError(command + " is disabled, but the load sends it");
    }
    if (!LOCAL_COMMANDS.contains(command)
        && servers.stream().anyMatch(other -> !resolveName(other, command).equals(newName))) {
      throw line.createError(
          command
              + " is disabled or renamed on only some nodes, and a replica confirms a command that it does not know without running it");
    }
  }

  private static void checkSentinelCommands(
      Map<String, RedisLine> server, Map<String, RedisLine> sentinel) {
    for (String command : SENTINEL_COMMANDS) {
      RedisLine line = server.containsKey(command) ? server.get(command) : sentinel.get(command);
      String name = resolveName(server, command);
      if (line != null && (name.isEmpty() || !name.equals(resolveName(sentinel, command)))) {
        throw line.createError(
            command
                + " is disabled or renamed differently for the servers and the Sentinels, which need it for a failover");
      }
    }
  }

  /**
   * Returns the lines by the original name of their command.
   *
   * @param lineName {@code sentinel} selects the servers' names that a Sentinel uses
   */
  private static Map<String, RedisLine> listRenamings(List<RedisLine> lines, String lineName) {
    Map<String, RedisLine> renamings = new TreeMap<>();
    boolean ownCommands = lineName.equals(DIRECTIVE);
    for (RedisLine line : lines) {
      List<String> words = line.listWords();
      if (!line.getName().equals(lineName)
          || !(ownCommands || words.get(0).equalsIgnoreCase(DIRECTIVE))) {
        continue;
      }
      // An escape sequence would hide the command's name.
      if (words.size() != (ownCommands ? 2 : 4)
          || !words.get(words.size() - 2).matches("[\\w.:-]+")) {
        throw line.createError(
            DIRECTIVE + " takes the plain name of a command, and a new name without spaces");
      }
      renamings.put(words.get(words.size() - 2).toUpperCase(Locale.ROOT), line);
    }
    return renamings;
  }

  private static String resolveName(Map<String, RedisLine> renamings, String command) {
    RedisLine line = renamings.get(command);
    return line == null ? command : getNewName(line);
  }

  private static String getNewName(RedisLine line) {
    List<String> words = line.listWords();
    return words.get(words.size() - 1).toUpperCase(Locale.ROOT);
  }
}
