package org.lossmeter.adapters.mysql;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.MissingInput;

/**
 * The options of a semi-sync server that lose writes, and that a trial would have to replace with
 * safer ones. An async server is reported as unsafe anyway.
 *
 * @param fileOptions the options of the user's files, before their isolation
 * @param configured what the server makes of the files and {@code database.settings}
 */
record UnsafeOptions(List<ServerOption> fileOptions, ServerVariables configured) {
  private static final List<String> DATA_PATH_NAMES =
      List.of(
          "datadir", "log_bin", "relay_log", "innodb_data_home_dir", "innodb_log_group_home_dir");

  boolean isSemiSync() {
    return configured.isEnabled(ServerVariables.SOURCE_ENABLED)
        || configured.isEnabled(ServerVariables.REPLICA_ENABLED);
  }

  /** Throws a {@link UsageException} for the first one. */
  void refuseOptions() {
    // Files that do not mention log_bin leave it to the server's command line.
    Optional<ServerOption> binaryLog = ServerOption.findLast(fileOptions, "log_bin");
    if (binaryLog.isPresent() && configured.getText("log_bin").equals("OFF")) {
      throw new UsageException(
          binaryLog.get() + " disables the binary log, so a primary replicates nothing");
    }
    if (!configured.getText("default_storage_engine").equalsIgnoreCase("InnoDB")) {
      throw new UsageException(
          configured.describeVariable("default_storage_engine")
              + ", but a trial measures only InnoDB tables; if yours are such, set database.settings.default_storage_engine to InnoDB");
    }
  }

  List<MissingInput> listTmpfsInputs() {
    return DATA_PATH_NAMES.stream()
        .flatMap(name -> ServerOption.findLast(fileOptions, name).stream())
        .flatMap(
            option ->
                ServerFaults.findTmpfsInput(option.toString(), String.valueOf(option.value()))
                    .stream())
        .toList();
  }

  /** Throws if only some of {@code nodes} enable the binary log, which every primary needs. */
  static void refuseNodeWithoutBinaryLog(Map<String, ConfigurationObservation> nodes) {
    List<String> unlogged =
        nodes.entrySet().stream()
            .filter(node -> node.getValue().changes().contains(OptionResolver.ADDED_BINARY_LOG))
            .map(Map.Entry::getKey)
            .toList();
    if (!unlogged.isEmpty() && unlogged.size() < nodes.size()) {
      throw new UsageException(
          "log_bin is OFF on %s, which after a promotion would replicate nothing"
              .formatted(unlogged.get(0)));
    }
  }
}
