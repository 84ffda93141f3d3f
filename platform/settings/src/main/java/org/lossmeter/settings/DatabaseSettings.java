package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.topology.DatabaseType;

/** The {@code database.*} settings. */
public record DatabaseSettings(
    String type,
    int nodes,
    Map<String, String> settings,
    double calibrationLoss,
    Duration groupCommitInterval,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long logRetentionBytes,
    @Nullable String cluster,
    @Nullable String endpoint,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tls,
    @Nullable String configuration,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String binaries,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ServerSizes sizes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> unreadFiles) {
  public static final int MIN_NODES = 2;
  public static final int MAX_NODES = 7;
  public static final String DEFAULT_TYPE = "builtin";

  /** The sizes are observed, not stated. */
  public ServerSizes resolveSizes() {
    return Objects.requireNonNullElse(sizes, ServerSizes.NONE);
  }

  /** Returns the names of the user's files that the planning machine could not read. */
  public List<String> listUnreadFiles() {
    return Objects.requireNonNullElse(unreadFiles, List.of());
  }

  public DatabaseSettings withObserved(ReplicationResolver.Resolution resolution) {
    return new DatabaseSettings(
        type,
        nodes,
        settings,
        calibrationLoss,
        groupCommitInterval,
        logRetentionBytes,
        cluster,
        endpoint,
        tls,
        configuration,
        binaries,
        resolution.sizes(),
        resolution.unreadFiles().isEmpty() ? null : resolution.unreadFiles());
  }

  public DatabaseType resolveType() {
    return DatabaseType.resolveType(type);
  }
}
