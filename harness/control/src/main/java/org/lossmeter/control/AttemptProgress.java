package org.lossmeter.control;

import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Invalidity;

/**
 * What a controller reports. {@code abort} comes with {@link Phase#ABORTED}, {@code metrics} with
 * {@link Phase#DONE}.
 */
public record AttemptProgress(
    Phase phase,
    long elapsedMillis,
    long sent,
    long acknowledged,
    long ledgerBacklogBytes,
    String activity,
    @Nullable String awaitedExternalStep,
    @Nullable Invalidity abort,
    @Nullable ControllerMetrics metrics) {}
