package org.lossmeter.settings;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The {@code replication.*} settings. A null {@code fallbackTimeout} means never. */
public record ReplicationSettings(
    ReplicationMode mode,
    @Nullable Duration fallbackTimeout,
    AckPoint ackPoint,
    Duration fsyncInterval) {}
