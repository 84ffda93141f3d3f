package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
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
    @Nullable String cluster,
    @Nullable String endpoint,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tls,
    @Nullable String configuration,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ServerSizes sizes) {
  public static final int MIN_NODES = 2;
  public static final int MAX_NODES = 7;
  public static final String DEFAULT_TYPE = "builtin";

  /** The sizes are observed, not stated. */
  public ServerSizes resolveSizes() {
    return Objects.requireNonNullElse(sizes, ServerSizes.NONE);
  }

  public DatabaseSettings withSizes(@Nullable ServerSizes newSizes) {
    return new DatabaseSettings(
        type,
        nodes,
        settings,
        calibrationLoss,
        groupCommitInterval,
        cluster,
        endpoint,
        tls,
        configuration,
        newSizes);
  }

  public DatabaseType resolveType() {
    return DatabaseType.resolveType(type);
  }
}
