package org.lossmeter.adapters.mysql;

import java.util.List;
import java.util.Map;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.ServerSizes;

/**
 * The options of one started server, apart from its addresses and paths.
 *
 * @param userOptions what the server gets from the user's files and {@code database.settings}
 * @param ignoredOptions the {@code loose} ones among them that the server does not know
 * @param allOptions the user's options and lossmeter's own, in the order of the option file
 * @param variables what the server makes of {@code allOptions}
 * @param userValues those of {@code variables} that {@code userOptions} set for every role
 * @param restartsWritable whether the user's files let a restarted primary accept writes
 * @param databaseFilters the files' filters that may drop a statement by its default database
 */
record ServerOptions(
    List<ServerOption> userOptions,
    List<ServerOption> ignoredOptions,
    List<ServerOption> allOptions,
    ServerVariables variables,
    Map<String, String> userValues,
    boolean restartsWritable,
    List<SettingChange> changes,
    List<MissingInput> tmpfsInputs,
    List<ServerOption> databaseFilters) {
  /** The largest timeout that MySQL accepts, about 49 days. */
  static final long MAX_FALLBACK_MILLIS = 0xFFFF_FFFFL;

  static final String BINARY_LOG_NAME = "binlog";

  /** No vendor's default buffer pool or redo log is larger. */
  private static final long DEFAULT_SIZE_BYTES = 128L << 20;

  /**
   * Returns what the buffer pool and the redo log have beyond the vendors' defaults, and the size
   * of a thread pool.
   */
  ServerSizes computeSizes() {
    long logBytes =
        Math.max(
            variables.getCount("innodb_redo_log_capacity"),
            variables.getCount("innodb_log_file_size")
                * Math.max(1, variables.getCount("innodb_log_files_in_group")));
    long cacheBytes = variables.getCount("innodb_buffer_pool_size");
    if (isAutomatic("innodb_buffer_pool_size")) {
      cacheBytes = DedicatedServerSizes.estimateBufferPoolBytes();
    }
    if (isAutomatic("innodb_redo_log_capacity") && isAutomatic("innodb_log_file_size")) {
      logBytes = DedicatedServerSizes.estimateRedoLogBytes(variables);
    }
    return new ServerSizes(
        Math.max(0, cacheBytes - DEFAULT_SIZE_BYTES),
        Math.max(0, logBytes - DEFAULT_SIZE_BYTES),
        variables.getText("thread_handling").equals("pool-of-threads")
            ? Math.max(1, variables.getCount("thread_pool_size"))
            : 0);
  }

  private boolean isAutomatic(String sizeName) {
    return variables.isEnabled("innodb_dedicated_server")
        && ServerOption.findLast(allOptions, sizeName).isEmpty();
  }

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
