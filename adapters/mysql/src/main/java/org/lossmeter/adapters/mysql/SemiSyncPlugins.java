package org.lossmeter.adapters.mysql;

import java.util.Optional;
import java.util.stream.Collectors;

/** The two generations of semi-sync plug-ins, which a server cannot mix. */
enum SemiSyncPlugins {
  /** Those of MySQL 8.0.26 and later. */
  CURRENT,
  /** MariaDB's built-in ones, and MySQL's semisync_master.so and semisync_slave.so. */
  LEGACY;

  static final String PREFIX = "rpl_semi_sync_";
  static final String LOAD_OPTION = "plugin_load_add";

  /** The reported setting that lists the libraries which a server has not loaded, if any. */
  static final String MISSING_LIBRARIES = "unloaded_semi_sync_libraries";

  /** Returns the generation that a server has loaded, or else the newest that it has. */
  static SemiSyncPlugins of(ServerVariables variables) {
    String evidence =
        variables.serverNames().values().stream()
            .filter(name -> name.startsWith(PREFIX))
            .findFirst()
            .or(() -> Optional.ofNullable(variables.values().get(MISSING_LIBRARIES)))
            .orElse(variables.serverNames().getOrDefault(ServerVariables.LOG_UPDATES, ""));
    return evidence.contains("master") || evidence.contains("slave") ? LEGACY : CURRENT;
  }

  /** Returns whether an entry of {@code database.settings} loads semi-sync plug-ins alone. */
  static boolean isLoadSetting(String name, String value) {
    return name.equals(LOAD_OPTION)
        && value.matches("semisync_[a-z]+\\.so(;semisync_[a-z]+\\.so)?");
  }

  String spellName(String currentName) {
    return this == CURRENT
        ? currentName
        : currentName.replace("source", "master").replace("replica", "slave");
  }

  /** Returns the library that defines the variable {@code name}. */
  String findLibrary(String name) {
    return spellName(
        name.startsWith(PREFIX + "source") ? "semisync_source.so" : "semisync_replica.so");
  }

  /** Returns the value of {@link #LOAD_OPTION} that loads what {@code variables} lack. */
  String formatMissingLibraries(ServerVariables variables) {
    return ServerVariables.SEMI_SYNC_FLAGS.stream()
        .filter(flag -> !variables.hasVariable(flag))
        .map(this::findLibrary)
        .collect(Collectors.joining(";"));
  }
}
