package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/**
 * The parameters of one started server, apart from its identity.
 *
 * @param defaults lossmeter's own values; none if the user has files, which leave the vendor's
 * @param userLines the user's files, followed by {@code database.settings}
 * @param hasFiles whether any node has a server file
 */
record ServerLines(List<RedisLine> defaults, List<RedisLine> userLines, boolean hasFiles) {
  /** Values that shorten set-up and restores, and that no {@code replication.*} setting names. */
  static final Map<String, String> TUNING =
      new TreeMap<>(
          Map.of("save", "", "repl-diskless-sync-delay", "0", "repl-backlog-size", "64mb"));

  static ServerLines readLines(TrialSettings settings, LocalConfiguration machine, String node)
      throws IOException {
    List<String> files = machine.findFiles(settings, node).server();
    SortedMap<String, String> overrides = RedisFormat.INSTANCE.normalizeSettings(settings);
    List<RedisLine> userLines = RedisLine.readFiles(files);
    // Some directives accumulate, so an override cannot simply follow them.
    userLines.removeIf(line -> line.getName().equals("save") && overrides.containsKey("save"));
    overrides.forEach(
        (name, value) -> userLines.add(RedisLine.of(name, value, "database.settings." + name)));

    Map<String, String> defaults = new TreeMap<>();
    boolean hasFiles =
        settings.describeTopology().listNames(Role.DATABASE).stream()
            .anyMatch(other -> !machine.findFiles(settings, other).server().isEmpty());
    if (!hasFiles) {
      boolean syncs = settings.replication().resolveRequested().ackPoint() == AckPoint.FSYNC;
      defaults.putAll(TUNING);
      defaults.put(RedisConfiguration.APPEND_ONLY, "yes");
      defaults.put(RedisConfiguration.APPEND_FSYNC, syncs ? "always" : "everysec");
      defaults.keySet().removeAll(overrides.keySet());
    }
    return new ServerLines(
        defaults.entrySet().stream()
            .map(entry -> RedisLine.of(entry.getKey(), entry.getValue(), "lossmeter's default"))
            .toList(),
        userLines,
        hasFiles);
  }

  /** Returns the lines that the server gets. */
  List<RedisLine> listAppliedLines() {
    return Stream.concat(defaults.stream(), RedisLine.selectApplied(userLines).stream()).toList();
  }

  boolean enablesAppendOnly() {
    return listAppliedLines().stream()
        .filter(line -> line.getName().equals(RedisConfiguration.APPEND_ONLY))
        .reduce((first, second) -> second)
        .filter(line -> line.getValue().equalsIgnoreCase("yes"))
        .isPresent();
  }

  /** Returns the user's last value, which is empty if there is none. */
  String getUserValue(String namePattern) {
    return findLastUserLine(namePattern).map(RedisLine::getValue).orElse("");
  }

  Optional<RedisLine> findLastUserLine(String namePattern) {
    return userLines.stream()
        .filter(line -> line.getName().matches(namePattern))
        .reduce((first, second) -> second);
  }
}
