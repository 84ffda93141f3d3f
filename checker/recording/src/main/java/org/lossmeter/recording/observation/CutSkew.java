package org.lossmeter.recording.observation;

/**
 * Two measurements of the longest time between the instants at which one power cut took effect on
 * different machines.
 *
 * @param boundMicros an upper bound from the round trips to those machines
 * @param wallClockMicros the larger of two independent estimates: by the machines' wall clocks, and
 *     by round trips that take equally long each way; {@code boundMicros} if a clock was not read
 */
public record CutSkew(long boundMicros, long wallClockMicros) {}
