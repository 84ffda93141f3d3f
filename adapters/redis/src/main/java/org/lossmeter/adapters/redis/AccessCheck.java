package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapters.configuration.SourceLine;
import org.lossmeter.common.UsageException;
import redis.clients.jedis.BuilderFactory;

/**
 * Refuses passwords and ACL rules that deny a replica or a Sentinel, because the trial's own would
 * repair the cluster. A {@link ParameterProbe} evaluates them.
 *
 * @param sentinel whether the rules are those of a Sentinel's own port
 * @param probeLines the directives that change the meaning of a rule
 * @param setupCommands create the users of one node; they hold secrets
 * @param results by script, because most nodes have the same lines
 */
record AccessCheck(
    Path server,
    boolean sentinel,
    List<RedisLine> probeLines,
    List<String> setupCommands,
    Map<List<?>, Boolean> results) {
  private static final List<String> REPLICA_COMMANDS = List.of("PSYNC ? -1", "REPLCONF ACK 0");
  private static final List<String> SENTINEL_COMMANDS =
      List.of(
          "PING",
          "INFO",
          "PUBLISH __sentinel__:hello message",
          "SUBSCRIBE __sentinel__:hello",
          "MULTI",
          "SLAVEOF NO ONE",
          "CONFIG REWRITE",
          "CLIENT KILL TYPE normal",
          "EXEC");

  private static final List<String> PEER_COMMANDS =
      List.of("PING", "SENTINEL IS-MASTER-DOWN-BY-ADDR host 1 0 *");

  static void refuseDeniedLogins(
      Path server, Map<String, ServerLines> nodes, List<RedisLine> sentinelLines)
      throws IOException {
    Map<List<?>, Boolean> results = new HashMap<>();
    for (Map.Entry<String, ServerLines> primary : nodes.entrySet()) {
      AccessCheck check =
          createCheck(server, false, primary.getValue().userLines(), results).orElse(null);
      if (check == null) {
        continue;
      }
      for (Map.Entry<String, ServerLines> replica : nodes.entrySet()) {
        if (!replica.equals(primary) && !check.admitsReplica(replica.getValue().userLines())) {
          throw createError(
              "masterauth of " + replica.getKey(), primary.getKey(), "it cannot replicate from");
        }
      }
      if (!sentinelLines.isEmpty() && !check.admitsSentinel(sentinelLines)) {
        throw createError("sentinel auth-pass", primary.getKey(), "no Sentinel can manage");
      }
    }
  }

  /** A Sentinel logs in to the others with {@code sentinel-pass}, or else with its own password. */
  static void refuseDeniedSentinelPeers(Path server, List<RedisLine> lines) throws IOException {
    AccessCheck check = createCheck(server, true, lines, new HashMap<>()).orElse(null);
    String peerPassword = findArgument(lines, "sentinel\\s+sentinel-pass");
    if (check != null
        && !check.admitsLogin("", "", PEER_COMMANDS)
        && !check.admitsLogin(
            peerPassword.isEmpty() ? "" : findArgument(lines, "sentinel\\s+sentinel-user"),
            peerPassword.isEmpty() ? findArgument(lines, "requirepass") : peerPassword,
            PEER_COMMANDS)) {
      throw new UsageException(
          "requirepass or the ACL rules of sentinel.conf deny the login of sentinel-pass, so the Sentinels cannot hold an election");
    }
  }

  /**
   * Returns empty if the ACL file is not on this machine, or if the probe cannot evaluate the
   * rules, as when one names a module's command.
   */
  private static Optional<AccessCheck> createCheck(
      Path server, boolean sentinel, List<RedisLine> userLines, Map<List<?>, Boolean> results)
      throws IOException {
    List<RedisLine> lines = new ArrayList<>(userLines);
    String password = findArgument(lines, "requirepass");
    String fileName = findArgument(lines, "aclfile").replaceAll("[\"']", "");
    if (!fileName.isEmpty()) {
      Path file = Path.of(findArgument(lines, "dir").replaceAll("[\"']", "")).resolve(fileName);
      if (!file.isAbsolute() || !Files.isReadable(file)) {
        return Optional.empty();
      }
      // Loading the file resets the default user.
      password = "";
      SourceLine.readLines(file, 1)
          .forEach(
              line -> lines.add(new RedisLine(quoteWords(line.text()), line.formatLocation())));
    }

    List<String> commands = new ArrayList<>();
    if (!password.isEmpty()) {
      commands.add("ACL SETUSER default resetpass " + password.replaceFirst("^[\"']?", "$0>"));
    }
    for (RedisLine line : lines) {
      if (line.getName().equals("user")) {
        commands.add("ACL SETUSER " + line.getArguments().replaceFirst("\\S+", "$0 reset"));
      }
    }
    AccessCheck check =
        new AccessCheck(
            server,
            sentinel,
            lines.stream().filter(line -> line.getName().equals("acl-pubsub-default")).toList(),
            commands,
            results);
    return commands.isEmpty() || check.acceptsCommands(List.of("ACL DRYRUN lossmeter-probe PING"))
        ? Optional.of(check)
        : Optional.empty();
  }

  /** In an ACL file, unlike an inline command, a quote is an ordinary character. */
  private static String quoteWords(String rule) {
    return Stream.of(rule.split(" ", -1))
        .map(
            word ->
                word.matches(".*[\"'].*")
                    ? '"' + word.replaceAll("[\"\\\\]", "\\\\$0") + '"'
                    : word)
        .collect(Collectors.joining(" "));
  }

  private boolean admitsReplica(List<RedisLine> lines) throws IOException {
    return admitsLogin(
        findArgument(lines, "(master|primary)user"),
        findArgument(lines, "(master|primary)auth"),
        REPLICA_COMMANDS);
  }

  /** A Sentinel whose AUTH fails continues as the default user. */
  private boolean admitsSentinel(List<RedisLine> lines) throws IOException {
    return admitsLogin("", "", SENTINEL_COMMANDS)
        || admitsLogin(
            findArgument(lines, "sentinel\\s+auth-user\\s+\\S+"),
            findArgument(lines, "sentinel\\s+auth-pass\\s+\\S+"),
            SENTINEL_COMMANDS);
  }

  private boolean admitsLogin(String user, String password, List<String> requiredCommands)
      throws IOException {
    if (password.isEmpty() && setupCommands.isEmpty()) {
      return true;
    }
    String name = user.isEmpty() || password.isEmpty() ? "default" : user;
    List<String> commands = new ArrayList<>();
    requiredCommands.forEach(command -> commands.add("ACL DRYRUN " + name + " " + command));
    commands.add(password.isEmpty() ? "AUTH default \"\"" : "AUTH " + user + " " + password);
    return acceptsCommands(commands);
  }

  /** The probe has a user of its own, because the rules may restrict the default one. */
  private boolean acceptsCommands(List<String> commands) throws IOException {

    List<String> script =
        new ArrayList<>(
            List.of("ACL SETUSER lossmeter-probe on nopass +@all", "AUTH lossmeter-probe any"));
    script.addAll(setupCommands);
    script.addAll(commands);
    List<?> key = List.of(probeLines, script);
    if (!results.containsKey(key)) {
      results.put(
          key,
          ParameterProbe.runCommands(server, sentinel, probeLines, script).stream()
              .allMatch(AccessCheck::isOk));
    }
    return results.getOrDefault(key, false);
  }

  private static boolean isOk(Object reply) {
    return reply instanceof byte[] && BuilderFactory.STRING.build(reply).equals("OK");
  }

  /** Returns the last value after {@code prefixPattern} with its quotes, or an empty text. */
  private static String findArgument(List<RedisLine> lines, String prefixPattern) {
    String prefix = "(?i)" + prefixPattern + "\\s+";
    return lines.stream()
        .map(line -> line.getName() + " " + line.getArguments())
        .filter(text -> text.matches(prefix + ".*"))
        .reduce((first, second) -> second)
        .map(text -> text.replaceFirst(prefix + "([\"']{2}$)?", ""))
        .orElse("");
  }

  private static UsageException createError(String setting, String primary, String consequence) {
    return new UsageException(
        "%s differs from requirepass of %s or its ACL rules deny that login, so %s that node; if you set a password or user at run time, add it in a second file"
            .formatted(setting, primary, consequence));
  }
}
