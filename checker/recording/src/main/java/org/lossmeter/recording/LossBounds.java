package org.lossmeter.recording;

/** Inclusive bounds on the acknowledged writes that no query of the new primary returns. */
public record LossBounds(long lower, long upper) {}
