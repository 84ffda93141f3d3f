package org.lossmeter.settings;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A team's own configuration files, as absolute paths. A later file overrides an earlier one.
 *
 * @param groupSuffix the server's {@code --defaults-group-suffix}; null if not stated
 * @param schema the schema that the team's applications write to; null if not stated
 * @param nodes by node name, further files for that node alone
 */
public record ConfigurationFiles(
    List<String> server,
    List<String> failoverTool,
    @Nullable String groupSuffix,
    @Nullable String schema,
    Map<String, ConfigurationFiles> nodes) {
  static final ConfigurationFiles NONE =
      new ConfigurationFiles(List.of(), List.of(), null, null, Map.of());

  /** Returns the shared files, followed by those of {@code node}. */
  ConfigurationFiles selectNode(String node) {
    ConfigurationFiles own = nodes.getOrDefault(node, NONE);
    return new ConfigurationFiles(
        Stream.concat(server.stream(), own.server.stream()).toList(),
        Stream.concat(failoverTool.stream(), own.failoverTool.stream()).toList(),
        own.groupSuffix == null ? groupSuffix : own.groupSuffix,
        own.schema == null ? schema : own.schema,
        Map.of());
  }
}
