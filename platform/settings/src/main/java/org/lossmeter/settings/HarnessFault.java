package org.lossmeter.settings;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Steps aimed at the harness. A null {@code at} starts them with the fault's reference step. */
public record HarnessFault(@Nullable Duration at, List<FaultStep> steps) {}
