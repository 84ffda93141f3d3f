package org.lossmeter.settings;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@code database.*} settings. */
public record DatabaseSettings(
    String type,
    Map<String, String> settings,
    double calibrationLoss,
    Duration groupCommitInterval,
    @Nullable String cluster) {
  public static final String BUILTIN_TYPE = "builtin";
}
