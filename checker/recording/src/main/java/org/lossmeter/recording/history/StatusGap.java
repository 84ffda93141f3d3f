package org.lossmeter.recording.history;

/**
 * An interval in which {@code node} answered none of the controller's status requests. Times are in
 * milliseconds since the start of the load.
 *
 * @param startMillis the last reply, or the first failed request after the controller was stopped
 */
public record StatusGap(String node, long startMillis, long endMillis) {}
