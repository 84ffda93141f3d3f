package org.lossmeter.adapter;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.CommitOverride;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.ServerSizes;
import org.lossmeter.settings.ToolDefinition;

/**
 * What a trial's servers do under the user's configuration.
 *
 * @param replication see {@link ReplicationSettings#withObserved}
 * @param origin the user's settings that decide {@code replication}, such as {@code my.cnf, line 9:
 *     rpl_semi_sync_slave_enabled is OFF}. It names a file without its directory, and no secret
 * @param nodes by node name; empty for an attached cluster
 * @param detectionTimeout what the failover tool's files, or its vendor's default, make the default
 *     of {@code failover.detection_timeout}; null without such files
 * @param sizes null if the configuration enlarges neither
 * @param missingInputs what the user's files leave open
 * @param commitOverrides those of a capture; an attached server reports its own
 * @param tool null without {@code failover.tool}
 * @param upgradeVersion the version of {@code database.upgrade_binaries}; null without that setting
 * @param captureVersion the {@code capture_version} of the configuration's capture; null without
 *     one
 */
@RecordBuilder
public record ConfigurationInspection(
    ReplicationSettings replication,
    @Nullable String origin,
    Map<String, ConfigurationObservation> nodes,
    @Nullable Duration detectionTimeout,
    @Nullable ServerSizes sizes,
    List<MissingInput> missingInputs,
    List<CommitOverride> commitOverrides,
    @Nullable ToolDefinition tool,
    @Nullable String upgradeVersion,
    @Nullable Integer captureVersion)
    implements ConfigurationInspectionBuilder.With {
  public ConfigurationInspection(
      ReplicationSettings replication,
      @Nullable String origin,
      Map<String, ConfigurationObservation> nodes,
      @Nullable Duration detectionTimeout,
      @Nullable ServerSizes sizes) {
    this(
        replication,
        origin,
        nodes,
        detectionTimeout,
        sizes,
        List.of(),
        List.of(),
        null,
        null,
        null);
  }

  public ConfigurationInspection(
      ReplicationSettings replication,
      @Nullable String origin,
      Map<String, ConfigurationObservation> nodes,
      @Nullable Duration detectionTimeout) {
    this(replication, origin, nodes, detectionTimeout, null);
  }

  public ConfigurationInspection(
      ReplicationSettings replication,
      @Nullable String origin,
      Map<String, ConfigurationObservation> nodes) {
    this(replication, origin, nodes, null);
  }

  public ReplicationResolver.Resolution toResolution() {
    return new ReplicationResolver.Resolution(
        replication, origin, detectionTimeout, sizes, listUnreadFiles(), tool);
  }

  public List<String> listUnreadFiles() {
    return nodes.values().stream()
        .flatMap(node -> node.changes().stream())
        .filter(change -> change.kind() == SettingChange.Kind.UNREAD)
        .map(SettingChange::name)
        .distinct()
        .sorted()
        .toList();
  }
}
