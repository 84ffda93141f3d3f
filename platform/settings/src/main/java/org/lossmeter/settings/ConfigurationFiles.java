package org.lossmeter.settings;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A team's own configuration files, as absolute paths. A later file overrides an earlier one.
 *
 * @param groupSuffix the server's {@code --defaults-group-suffix}; null if not stated
 * @param schema the schema that the team's applications write to; null if not stated
 * @param capture the file of {@code lossmeter capture}; null if there is none
 * @param persistedSettingsStated whether the user states that {@code server} has every setting that
 *     the servers have persisted
 * @param standbyNames the names of all that replicates from a primary, which the user states to be
 *     standbys; null if not stated
 * @param nodes by node name, further files for that node alone
 */
@RecordBuilder
public record ConfigurationFiles(
    List<String> server,
    List<String> failoverTool,
    @Nullable String groupSuffix,
    @Nullable String schema,
    @Nullable String capture,
    boolean persistedSettingsStated,
    @Nullable List<String> standbyNames,
    Map<String, ConfigurationFiles> nodes)
    implements ConfigurationFilesBuilder.With {
  static final ConfigurationFiles NONE =
      new ConfigurationFiles(List.of(), List.of(), null, null, null, false, null, Map.of());

  /** Returns the file with a node's captured settings, which overrides every other one. */
  public Optional<String> findCapturedFile() {
    return capture == null ? Optional.empty() : Optional.of(server.get(server.size() - 1));
  }

  /** Returns the shared files, followed by those of {@code node}. */
  ConfigurationFiles selectNode(String node) {
    ConfigurationFiles own = nodes.getOrDefault(node, NONE);
    return new ConfigurationFiles(
        Stream.concat(server.stream(), own.server.stream()).toList(),
        Stream.concat(failoverTool.stream(), own.failoverTool.stream()).toList(),
        own.groupSuffix == null ? groupSuffix : own.groupSuffix,
        own.schema == null ? schema : own.schema,
        capture,
        persistedSettingsStated || own.persistedSettingsStated,
        standbyNames,
        Map.of());
  }
}
