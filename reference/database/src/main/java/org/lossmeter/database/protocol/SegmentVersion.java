package org.lossmeter.database.protocol;

import org.jspecify.annotations.Nullable;
import org.lossmeter.database.log.LogPosition;

/**
 * An element of the JSON array that answers {@code SEGMENTS}.
 *
 * @param end the log position after the segment's last row
 * @param version changes whenever the segment's files or keys on this node change; null if changes
 *     are not tracked
 */
public record SegmentVersion(LogPosition end, @Nullable String version) {}
