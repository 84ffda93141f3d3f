package org.lossmeter.settings;

import java.time.Duration;

/** The {@code conditions.*} settings, which hold for a whole trial. */
public record Conditions(Duration linkLatency, Duration clockSkew, double timeoutShare) {}
