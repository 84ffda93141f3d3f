package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/**
 * How the Sentinels monitor the servers.
 *
 * @param values the arguments of {@code SENTINEL SET}
 * @param detectionTimeout {@code down-after-milliseconds} under the user's sentinel.conf; null
 *     without one
 * @param processLines the directives of the Sentinel's own process that run
 */
record SentinelOptions(
    Map<String, String> values,
    @Nullable Duration detectionTimeout,
    List<SettingChange> changes,
    List<RedisLine> processLines) {
  private static final String QUORUM = "quorum";
  private static final String DOWN_AFTER = "down-after-milliseconds";
  private static final String FAILOVER_TIMEOUT = "failover-timeout";
  private static final Map<String, String> VENDOR_DEFAULTS =
      Map.of(DOWN_AFTER, "30000", FAILOVER_TIMEOUT, "180000");
  private static final Pattern TIMING_OPTION =
      Pattern.compile(
          "down-after-milliseconds|failover-timeout|parallel-syncs|(master|primary)-reboot-down-after-period");
  private static final Pattern ISOLATED_OPTION =
      Pattern.compile(
          "(auth|sentinel)-(pass|user)|(notification|client-reconfig)-script|deny-scripts-reconfig|myid"
              + "|(current|config|leader)-epoch|known-(replica|slave|sentinel)|rename-command|announce-(ip|port|hostnames)|resolve-hostnames");

  /**
   * Each replica knows the primary by the address of its own link proxy. After this timeout,
   * Sentinel would replace that address with its own, and link faults would miss the replica.
   */
  private static final Duration PROXIED_FAILOVER_TIMEOUT = Duration.ofDays(20);

  private static final long MIN_FAILOVER_TIMEOUT_MILLIS = 5_000;

  static SentinelOptions readOptions(TrialSettings settings, LocalConfiguration machine)
      throws IOException {
    List<List<String>> files =
        settings.describeTopology().listNames(Role.DATABASE).stream()
            .map(node -> machine.findListedFiles(settings, node).failoverTool())
            .distinct()
            .toList();
    if (files.size() > 1) {
      throw new UsageException(
          "a sentinel.conf applies to all Sentinels; move failover_tool out of nodes");
    }
    int sentinelCount = settings.countProcesses(Role.FAILOVER_MANAGER);
    String firstNode = Role.DATABASE.formatName(1);
    SentinelOptions options =
        machine.findFiles(settings, firstNode).failoverTool().isEmpty()
            ? createDefaults(settings, sentinelCount)
            : parseLines(
                CaptureInspection.readSentinelLines(settings, machine, firstNode), sentinelCount);
    options.requireValue(DOWN_AFTER, settings.failover().detectionTimeout());
    if (!settings.conditions().usesNamespaces()) {
      options.requireValue(FAILOVER_TIMEOUT, PROXIED_FAILOVER_TIMEOUT);
    }
    return options;
  }

  /** Returns the options that ran, if they come from a file. */
  List<String> formatUserLines() {
    return detectionTimeout == null
        ? List.of()
        : Stream.concat(
                values.entrySet().stream()
                    .map(option -> "sentinel " + option.getKey() + " " + option.getValue()),
                processLines.stream()
                    .filter(line -> !line.isIsolated())
                    .map(line -> "sentinel.conf: " + line.text()))
            .toList();
  }

  /**
   * Sentinels repeat a split vote after twice the failover timeout, so two repeats fit in the
   * deadline.
   */
  private static SentinelOptions createDefaults(TrialSettings settings, int sentinelCount) {
    long timeoutMillis =
        Math.max(MIN_FAILOVER_TIMEOUT_MILLIS, settings.failover().deadline().toMillis() / 6);
    return new SentinelOptions(
        new TreeMap<>(
            Map.of(
                QUORUM,
                Integer.toString(sentinelCount / 2 + 1),
                FAILOVER_TIMEOUT,
                Long.toString(timeoutMillis))),
        null,
        List.of(),
        List.of());
  }

  private static SentinelOptions parseLines(List<RedisLine> lines, int sentinelCount) {
    Map<String, String> values = new TreeMap<>(VENDOR_DEFAULTS);
    List<SettingChange> changes = new ArrayList<>();
    List<RedisLine> processLines = new ArrayList<>();
    Set<String> groups = new TreeSet<>();
    for (RedisLine line : lines) {
      line.checkQuotes();
      List<String> words = line.listWords();
      String option = words.get(0).toLowerCase(Locale.ROOT);
      String number = words.get(words.size() - 1);
      boolean monitor = option.equals("monitor") && words.size() == 5;
      if (!line.getName().equals("sentinel")) {
        processLines.add(line);
        if (line.isIsolated()) {
          changes.add(SettingChange.createIsolation("sentinel.conf:" + line.getName()));
        }
      } else if (ISOLATED_OPTION.matcher(option).matches()) {
        changes.add(SettingChange.createIsolation("sentinel.conf:" + option));
      } else if (number.matches("\\d{1,10}")
          && (monitor || (words.size() == 3 && TIMING_OPTION.matcher(option).matches()))) {
        if (monitor && Long.parseLong(number) > sentinelCount) {
          throw line.createError(
              "the quorum is %s, but the trial has %s; failover.manager: sentinel-quorum runs 3"
                  .formatted(number, Numbers.formatCount(sentinelCount, "Sentinel")));
        }
        groups.add(words.get(1));
        values.put(monitor ? QUORUM : option, number);
      } else {
        throw line.createError("expected a Sentinel option with its group and a number");
      }
    }
    if (groups.size() != 1 || !values.containsKey(QUORUM)) {
      throw new UsageException(
          "the failover_tool files must have `sentinel monitor` for exactly one group, but name "
              + groups);
    }
    return new SentinelOptions(
        values,
        Duration.ofMillis(Long.parseLong(values.get(DOWN_AFTER))),
        changes,
        RedisLine.selectApplied(processLines));
  }

  private void requireValue(String option, Duration duration) {
    String value = Long.toString(duration.toMillis());
    String previous = values.put(option, value);
    if (detectionTimeout != null && previous != null && !previous.equals(value)) {
      changes.add(SettingChange.createRequired("sentinel.conf:" + option, previous, value));
    }
  }
}
