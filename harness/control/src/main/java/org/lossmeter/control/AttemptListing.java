package org.lossmeter.control;

import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.settings.AttemptPlan;

/** An attempt that an agent holds. {@code plan} is null if it was never started. */
public record AttemptListing(
    String attemptId,
    @Nullable AttemptPlan plan,
    boolean active,
    @Nullable String committedDigest,
    boolean hasSegments,
    @Nullable Invalidity abort) {}
