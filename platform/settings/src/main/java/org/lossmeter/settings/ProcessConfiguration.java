package org.lossmeter.settings;

import org.jspecify.annotations.Nullable;

/**
 * What an agent passes to a process. Faults reach {@code dataDirectory} and never {@code
 * runtimeDirectory}.
 */
public record ProcessConfiguration(
    AttemptPlan plan,
    String name,
    int incarnation,
    String bindHost,
    String dataDirectory,
    String runtimeDirectory,
    @Nullable String credentialsDirectory,
    @Nullable String localConfigurationFile) {}
