package org.lossmeter.control;

import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Invalidity;

/**
 * What a controller reports. {@code abort} comes with {@link Phase#ABORTED}, {@code metrics} with
 * {@link Phase#DONE}.
 *
 * @param round the number of the current round, from 1; 0 before the first
 * @param restoreExtended whether a shrinking backlog has extended the restore after {@code round}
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
    @Nullable ControllerMetrics metrics,
    int round,
    boolean restoreExtended) {}
