package org.lossmeter.settings;

import java.time.Duration;

/** The {@code failover.*} settings. */
public record FailoverSettings(
    ManagerKind manager,
    PromotionPolicy promotion,
    boolean applyBacklog,
    boolean requireQuorum,
    boolean restartAsPrimary,
    Duration detectionTimeout,
    Duration deadline,
    Duration settleTime) {}
