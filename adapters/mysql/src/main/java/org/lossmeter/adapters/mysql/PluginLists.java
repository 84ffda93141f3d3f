package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.lossmeter.common.UsageException;

/** The values of {@code plugin_load} and {@code plugin_load_add}. */
final class PluginLists {
  private static final Pattern SEMI_SYNC_LIBRARY =
      Pattern.compile("\\s*(\\w+=)?semisync_\\w+(\\.so)?\\s*");

  /** An empty {@code name} stands for all plug-ins of {@code library}. */
  private record Plugin(String name, String library) {
    static Plugin parseEntry(String entry) {
      int separatorIndex = entry.indexOf('=');
      return new Plugin(
          entry.substring(0, Math.max(0, separatorIndex)).toLowerCase(Locale.ROOT),
          entry.substring(separatorIndex + 1));
    }

    boolean overlapsWith(Plugin other) {
      return library.equals(other.library)
          && (name.isEmpty() || other.name.isEmpty() || name.equals(other.name));
    }

    /** Searches the file for the names that the server needs, so that none of its code runs. */
    boolean isInstalled(Path pluginDirectory) {
      if (library.contains("/")) {
        return false;
      }
      try {
        String content =
            Files.readString(pluginDirectory.resolve(library), StandardCharsets.ISO_8859_1)
                .toLowerCase(Locale.ROOT);
        return content.contains("_mysql_plugin_declarations_") && content.contains(name + '\0');
      } catch (IOException missing) {
        return false;
      }
    }
  }

  private PluginLists() {}

  /** Without a value, the server would take the next option for the list. */
  static boolean isPluginList(ServerOption option) {
    return option.value() != null && option.getVariableName().matches("plugin_load(_add)?");
  }

  static List<String> listEntries(ServerOption list) {
    return List.of(Objects.requireNonNull(list.value()).split("[;:]", -1));
  }

  static boolean isSemiSync(String entry) {
    return SEMI_SYNC_LIBRARY.matcher(entry).matches();
  }

  /**
   * A directory that does not exist here may exist on the user's machines. It must if their servers
   * would exit without the library, because one of its options is not loose.
   */
  private static void refuseWrongDirectory(
      List<ServerOption> options, ServerOption directoryOption, String library) {
    String value = Objects.requireNonNullElse(directoryOption.value(), "");
    if (value.isEmpty()) {
      return;
    }
    Path directory =
        Path.of(ServerOption.findLast(options, "basedir").map(ServerOption::value).orElse(""))
            .resolve(value);
    boolean exists = directory.isAbsolute() && Files.isDirectory(directory);
    if (exists ? Files.notExists(directory.resolve(library)) : !isRequired(options, library)) {
      throw new UsageException(
          "%s %s; if your servers load it, set an empty plugin_dir in a second file"
              .formatted(
                  directoryOption,
                  exists
                      ? "lacks " + library
                      : "does not exist here, and without "
                          + library
                          + " a server would start async"));
    }
  }

  /** Returns whether a server with {@code options} loads {@code library}, or exits without it. */
  static boolean isLoadedOrRequired(List<ServerOption> options, String library) {
    return isRequired(options, library)
        || selectEffectiveLists(options).stream()
            .flatMap(list -> listEntries(list).stream())
            .map(entry -> Plugin.parseEntry(entry).library().strip())
            .anyMatch(name -> name.equals(library) || library.equals(name + ".so"));
  }

  /** {@code plugin_load} discards the lists before it. */
  private static List<ServerOption> selectEffectiveLists(List<ServerOption> options) {
    List<ServerOption> lists = new ArrayList<>();
    for (ServerOption list : options.stream().filter(PluginLists::isPluginList).toList()) {
      if (list.getVariableName().equals("plugin_load")) {
        lists.clear();
      }
      lists.add(list);
    }
    return lists;
  }

  private static boolean isRequired(List<ServerOption> options, String library) {
    String prefix =
        ServerVariables.normalizeName(library)
            .replaceFirst("semisync_(\\w+).*", "rpl_semi_sync_$1_");
    return options.stream()
        .anyMatch(option -> ServerVariables.normalizeName(option.name()).startsWith(prefix));
  }

  /**
   * MySQL abandons a list at the first entry that it cannot load. Throws a {@link UsageException}
   * if dropping such an entry, or {@code plugin_dir}, would make a semi-sync entry load.
   */
  static void refuseRepairedLists(List<ServerOption> options, Path pluginDirectory) {
    List<Plugin> loaded = new ArrayList<>();
    for (ServerOption list : selectEffectiveLists(options)) {
      boolean abandoned = false;
      for (String entry : listEntries(list)) {
        if (abandoned && isSemiSync(entry)) {
          throw new UsageException(
              list
                  + " has an entry that is repeated or that this mysqld lacks, so it would skip the semi-sync plug-ins after it;"
                  + " if SHOW PLUGINS lists those on your servers, set plugin_load to them alone in a second file");
        }
        Plugin plugin = Plugin.parseEntry(entry);
        if (isSemiSync(entry)) {
          ServerOption.findLast(options, "plugin_dir")
              .filter(option -> plugin.isInstalled(pluginDirectory))
              .ifPresent(option -> refuseWrongDirectory(options, option, plugin.library()));
        } else if (!abandoned && !entry.isEmpty()) {
          abandoned =
              loaded.stream().anyMatch(plugin::overlapsWith)
                  || !plugin.isInstalled(pluginDirectory);
          loaded.add(plugin);
        }
      }
    }
  }
}
