package org.lossmeter.settings;

import java.time.Duration;

/** A period of constant load, in writes per second. */
public record LoadStage(Duration duration, long rate) {}
