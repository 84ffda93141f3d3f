package org.lossmeter.settings;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code fault.*} settings. */
public record FaultSettings(
    String type,
    List<FaultStep> steps,
    @Nullable Direction direction,
    @Nullable Duration duration,
    @Nullable Duration at,
    boolean requiresFailover) {}
