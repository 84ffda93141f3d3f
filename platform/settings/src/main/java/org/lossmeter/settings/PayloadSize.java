package org.lossmeter.settings;

/** One size of a weighted payload mix. */
public record PayloadSize(int bytes, double weight) {}
