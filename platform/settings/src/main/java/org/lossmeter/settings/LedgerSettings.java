package org.lossmeter.settings;

import java.time.Duration;

/** The {@code ledger.*} settings. */
public record LedgerSettings(
    int nodes, Duration quorumTimeout, Duration batchInterval, Duration reservation) {}
