package org.lossmeter.adapters.postgresql;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ConfigurationFiles;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** Finds what the user's files leave open about the servers that they describe. */
record MissingInputs(
    TrialSettings settings, LocalConfiguration machine, List<NodeConfiguration> nodes) {
  List<MissingInput> listInputs() {
    return Stream.concat(nodes.stream().flatMap(this::streamInputs), checkPatroniFile().stream())
        .distinct()
        .toList();
  }

  /** Without its file, Patroni runs the mode of {@code replication.*}, whose default is safe. */
  private Optional<MissingInput> checkPatroniFile() {
    return settings.database().configuration() != null
            && PatroniTool.isSelected(settings)
            && nodes.get(0).user.patroni() == null
        ? Optional.of(
            new MissingInput("failover_tool", "The files do not show Patroni's synchronous mode."))
        : Optional.empty();
  }

  private Stream<MissingInput> streamInputs(NodeConfiguration node) {
    ConfigurationFiles files = machine.findFiles(settings, node.name);
    return settings.database().configuration() == null
        ? Stream.empty()
        : Stream.of(
                checkAlteredFile(node, files),
                checkStandbyNames(node, files),
                checkStrictMode(node, files))
            .flatMap(Optional::stream);
  }

  private static Optional<MissingInput> checkStrictMode(
      NodeConfiguration node, ConfigurationFiles files) {
    PatroniFile patroni = node.user.patroni();
    if (patroni == null
        || !new PatroniSettings(patroni.dynamic()).isStrict()
        || files.standbyNames() != null) {
      return Optional.empty();
    }
    return LogReceivers.listReceivers(node.user)
        .findFirst()
        .map(
            receiver ->
                createStandbyInput(
                    "Without a standby, Patroni's strict mode lets any log receiver confirm commits, and the files mention %s."
                        .formatted(receiver),
                    files));
  }

  private static MissingInput createStandbyInput(String description, ConfigurationFiles files) {
    return new MissingInput(
        "standby_names",
        description,
        files.capture() == null ? null : "your statement in standby_names");
  }

  private static Optional<MissingInput> checkAlteredFile(
      NodeConfiguration node, ConfigurationFiles files) {
    return files.capture() != null
            || files.persistedSettingsStated()
            || node.user.files().hasLocatedAlteredFile()
        ? Optional.empty()
        : Optional.of(
            new MissingInput(
                "persisted_settings",
                "The files do not locate the data directory, whose postgresql.auto.conf would override them."));
  }

  private Optional<MissingInput> checkStandbyNames(
      NodeConfiguration node, ConfigurationFiles files) {
    List<String> stated = files.standbyNames();
    return node.findUserStandbyNames().stream()
        .flatMap(parameter -> StandbyNames.parseValue(parameter.value()).names().stream())
        .filter(name -> !isNodeName(name))
        // A capture shows what a wildcard matches, but not whose a name is that nothing uses now.
        .filter(name -> files.capture() == null || !name.equals(StandbyNames.WILDCARD))
        .filter(
            name ->
                stated == null
                    || !(name.equals(StandbyNames.WILDCARD)
                        || stated.stream().anyMatch(name::equalsIgnoreCase)))
        .findFirst()
        .map(
            name ->
                createStandbyInput(
                    "The files do not show whether %s in synchronous_standby_names matches a log receiver."
                        .formatted(name),
                    files));
  }

  private boolean isNodeName(String name) {
    return nodes.stream()
        .anyMatch(node -> StandbyNames.hasName(node.name, node.user.getStandbyName(), name));
  }
}
