package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.Map;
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
    @Nullable String configuration) {
  public static final int MIN_NODES = 2;
  public static final int MAX_NODES = 7;
  public static final String DEFAULT_TYPE = "builtin";

  public DatabaseType resolveType() {
    return DatabaseType.resolveType(type);
  }
}
