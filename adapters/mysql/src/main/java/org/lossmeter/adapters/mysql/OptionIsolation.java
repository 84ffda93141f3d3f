package org.lossmeter.adapters.mysql;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.SettingChange;

/**
 * Removes from a user's options what identifies their server or could reach outside the trial. Not
 * thread-safe.
 */
final class OptionIsolation {
  private static final Pattern LIBRARY_STEM = Pattern.compile("(?:.*=)?(?:mysql_|ha_)?(\\w+).*");

  /**
   * These only resemble the names that {@link OptionPolicy} reserves. {@link OptionResolver}
   * overrides the role flags among them, and lists both values.
   */
  private static final Pattern HARMLESS_NAME =
      Pattern.compile(
          "((super|innodb|transaction|tx)_)?read_only|(replica|slave)_start|aria_sync_log_dir|block_encryption_mode"
              + "|innodb_(status|buffer_pool_in_core)_file|debug_(no_sync|no_thread_alarm|\\w+_event_count|\\w*binlog_dump\\w+)"
              + "|\\w+\\.key_(buffer_size|cache_\\w+)");

  private final NavigableSet<String> builtinNames;
  private final boolean acceptsAbbreviations;
  private final Set<String> droppedPlugins = new HashSet<>();
  private final Set<String> replacedNames = new TreeSet<>();

  OptionIsolation(ServerProgram server) {
    builtinNames = server.listOptionNames();
    acceptsAbbreviations = server.flavor() instanceof MariadbFlavor;
  }

  /**
   * Returns the options that the server may get, in their order and spelling. Throws a {@link
   * UsageException} for one that can neither run nor be dropped.
   */
  List<ServerOption> isolateOptions(List<ServerOption> options) {
    List<ServerOption> replaced = options.stream().map(this::replaceValue).toList();
    List<ServerOption> isolated = replaced.stream().filter(this::shouldRun).toList();
    options.stream()
        .filter(option -> !isolated.contains(option))
        .forEach(option -> replacedNames.add(OptionPolicy.INSTANCE.normalizeName(option.name())));
    return isolated;
  }

  /** Returns whether a trial may drop or replace the reserved option {@code name}. */
  static boolean isKnownName(String name) {
    String stem = stripPrefixes(new ServerOption(name, null, ""));
    return IsolatedOptions.isIsolated(stem) || HARMLESS_NAME.matcher(stem).matches();
  }

  /** Returns {@code option} under the one built-in name that it abbreviates, or else unchanged. */
  ServerOption expandName(ServerOption option) {
    String name = stripPrefixes(option);
    String connection = name.substring(0, name.lastIndexOf('.') + 1);
    String stem = name.substring(connection.length());
    List<String> completions = findCompletions(stem).toList();
    if (!acceptsAbbreviations || builtinNames.contains(stem) || completions.size() != 1) {
      return option;
    }
    return new ServerOption(connection + completions.get(0), option.value(), option.origin());
  }

  /** Returns whether a server with {@code variables} skips {@code option} as unknown. */
  boolean isIgnored(ServerOption option, ServerVariables variables) {
    String name = stripPrefixes(option);
    return OptionPolicy.INSTANCE.normalizeName(option.name()).startsWith("loose_")
        && !HARMLESS_NAME.matcher(name).matches()
        && Stream.concat(builtinNames.stream(), variables.serverNames().values().stream())
            .noneMatch(
                known ->
                    known.equals("skip_" + name)
                        || (acceptsAbbreviations ? known.startsWith(name) : known.equals(name)));
  }

  private boolean shouldRun(ServerOption option) {
    String name = stripPrefixes(expandName(option));
    if (PluginLists.isPluginList(option)
        || isBinaryLog(option)
        || HARMLESS_NAME.matcher(name).matches()) {
      return true;
    }
    // A plug-in's options also have this prefix.
    String pluginOption = name.replaceFirst("^plugin_", "");
    if (IsolatedOptions.isIsolated(name)
        || IsolatedOptions.isIsolated(pluginOption)
        || belongsToDroppedPlugin(pluginOption)
        || isUnknownLooseText(option)) {
      return false;
    }
    if (name.contains(".") && builtinNames.contains(name.substring(name.lastIndexOf('.') + 1))) {
      throw new UsageException(
          option + " applies to a named connection, which a trial lacks; remove the prefix");
    }
    if (isReserved(option) && !isUnknownLoose(option)) {
      throw new UsageException(
          option
              + " is refused: it is no known address, path or account option that a trial can drop, and may not be safe to run");
    }
    return !isReserved(option);
  }

  private boolean belongsToDroppedPlugin(String name) {
    return !builtinNames.contains(name)
        && !name.startsWith("rpl_semi_sync_")
        && droppedPlugins.stream().anyMatch(name::startsWith);
  }

  List<SettingChange> listChanges() {
    return replacedNames.stream().map(SettingChange::createIsolation).toList();
  }

  /**
   * MariaDB accepts an abbreviation, so an unknown name counts as each option that it may stand
   * for.
   */
  boolean isReserved(ServerOption option) {
    String name = stripPrefixes(option);
    Stream<String> completions =
        builtinNames.contains(name) ? Stream.empty() : findCompletions(name);
    return Stream.concat(Stream.of(name), completions)
            .anyMatch(
                candidate ->
                    OptionPolicy.INSTANCE.isOverridden(
                        candidate, Objects.requireNonNullElse(option.value(), "")))
        || belongsToDroppedPlugin(name);
  }

  private static String stripPrefixes(ServerOption option) {
    return OptionPolicy.INSTANCE
        .normalizeName(option.name())
        .replaceFirst(ServerOption.PREFIXES, "");
  }

  private Stream<String> findCompletions(String name) {
    return builtinNames.stream()
        .filter(builtin -> builtin.startsWith(name) || builtin.startsWith("skip_" + name));
  }

  /**
   * The server ignores such an option but logs its value, which may be an absent plug-in's secret.
   */
  private boolean isUnknownLooseText(ServerOption option) {
    return isUnknownLoose(option)
        && !Objects.requireNonNullElse(option.value(), "").matches("(?i)\\d*|on|off|true|false");
  }

  private boolean isUnknownLoose(ServerOption option) {
    String name = stripPrefixes(option);
    return OptionPolicy.INSTANCE.normalizeName(option.name()).startsWith("loose_")
        && !name.startsWith("rpl_semi_sync_")
        && findCompletions(name.substring(name.lastIndexOf('.') + 1)).findAny().isEmpty();
  }

  private ServerOption replaceValue(ServerOption option) {
    String value = option.value();
    if (value == null) {
      return option;
    }
    if (isBinaryLog(option)) {
      return option.withValue(ServerOptions.BINARY_LOG_NAME);
    }
    if (!PluginLists.isPluginList(option)) {
      return option;
    }
    List<String> libraries = new ArrayList<>();
    for (String library : PluginLists.listEntries(option)) {
      Matcher stem = LIBRARY_STEM.matcher(library);
      if (PluginLists.isSemiSync(library)) {
        libraries.add(library);
      } else if (stem.matches()) {
        droppedPlugins.add(stem.group(1));
      }
    }
    return option.withValue(String.join(";", libraries));
  }

  private static boolean isBinaryLog(ServerOption option) {
    return option.getVariableName().equals("log_bin");
  }
}
