package org.lossmeter.adapters.mysql;

import java.util.List;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.SettingChange;

/**
 * The options of one started server, apart from its addresses and paths.
 *
 * @param userOptions what the server gets from the user's files and {@code database.settings}
 * @param ignoredOptions the {@code loose} ones among them that the server does not know
 * @param allOptions the user's options and lossmeter's own, in the order of the option file
 * @param variables what the server makes of {@code allOptions}
 */
record ServerOptions(
    List<ServerOption> userOptions,
    List<ServerOption> ignoredOptions,
    List<ServerOption> allOptions,
    ServerVariables variables,
    List<SettingChange> changes) {
  /** The largest timeout that MySQL accepts, about 49 days. */
  static final long MAX_FALLBACK_MILLIS = 0xFFFF_FFFFL;

  static final String BINARY_LOG_NAME = "binlog";

  ConfigurationObservation describeConfiguration() {
    return new ConfigurationObservation(
        userOptions.stream()
            .map(
                option ->
                    ignoredOptions.contains(option)
                        ? "# ignored by the server: " + option.name()
                        : option.formatLine())
            .toList(),
        changes);
  }
}
