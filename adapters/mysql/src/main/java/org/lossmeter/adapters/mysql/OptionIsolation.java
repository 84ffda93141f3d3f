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
import org.lossmeter.recording.observation.SettingChange;

/**
 * Removes from a user's options what identifies their server or could reach outside the trial. Not
 * thread-safe.
 */
final class OptionIsolation {
  private static final Pattern SEMI_SYNC_LIBRARY =
      Pattern.compile("\\s*(\\w+=)?semisync_\\w+(\\.so)?\\s*");
  private static final Pattern LIBRARY_STEM = Pattern.compile("(?:.*=)?(?:mysql_|ha_)?(\\w+).*");

  private final NavigableSet<String> builtinNames;
  private final Set<String> droppedPlugins = new HashSet<>();
  private final Set<String> replacedNames = new TreeSet<>();

  OptionIsolation(ServerProgram server) {
    builtinNames = server.listOptionNames();
  }

  /** Returns the options that the server may get, in their order and spelling. */
  List<ServerOption> isolateOptions(List<ServerOption> options) {
    List<ServerOption> replaced = options.stream().map(this::replaceValue).toList();
    List<ServerOption> isolated = new ArrayList<>();
    for (ServerOption option : replaced) {
      // OptionResolver overrides these role flags, and lists both values.
      if (isPluginList(option)
          || isBinaryLog(option)
          || option.getVariableName().matches("(super_)?read_only|replica_start")
          || !(isReserved(option) || isUnknownLooseText(option))) {
        isolated.add(option);
      }
    }
    options.stream()
        .filter(option -> !isolated.contains(option))
        .forEach(option -> replacedNames.add(OptionPolicy.INSTANCE.normalizeName(option.name())));
    return isolated;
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
        || (!builtinNames.contains(name) && droppedPlugins.stream().anyMatch(name::startsWith));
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
    String name = stripPrefixes(option);
    return OptionPolicy.INSTANCE.normalizeName(option.name()).startsWith("loose_")
        && !name.startsWith("rpl_semi_sync_")
        && findCompletions(name).findAny().isEmpty()
        && !Objects.requireNonNullElse(option.value(), "").matches("(?i)\\d*|on|off|true|false");
  }

  private ServerOption replaceValue(ServerOption option) {
    String value = option.value();
    if (value == null) {
      return option;
    }
    if (isBinaryLog(option)) {
      return option.withValue(ServerOptions.BINARY_LOG_NAME);
    }
    if (!isPluginList(option)) {
      return option;
    }
    List<String> libraries = new ArrayList<>();
    for (String library : value.split("[;:]", -1)) {
      Matcher stem = LIBRARY_STEM.matcher(library);
      if (SEMI_SYNC_LIBRARY.matcher(library).matches()) {
        libraries.add(library);
      } else if (stem.matches()) {
        droppedPlugins.add(stem.group(1));
      }
    }
    return option.withValue(String.join(";", libraries));
  }

  /** Without a value, the server would take the next option for the list. */
  private static boolean isPluginList(ServerOption option) {
    return option.value() != null && option.getVariableName().matches("plugin_load(_add)?");
  }

  private static boolean isBinaryLog(ServerOption option) {
    return option.getVariableName().equals("log_bin");
  }
}
