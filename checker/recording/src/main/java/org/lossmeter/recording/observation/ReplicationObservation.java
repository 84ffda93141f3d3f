package org.lossmeter.recording.observation;

import org.jspecify.annotations.Nullable;

/**
 * The replication that the running servers confirmed, in the terms of {@code replication.*}.
 *
 * @param waitCount the replicas that must confirm a write
 * @param fallbackTimeout a duration, or {@code never}
 * @param origin the user's server settings that cause it, with their files and lines where known;
 *     null if {@code replication.*} alone configured the servers
 */
public record ReplicationObservation(
    String mode, int waitCount, String fallbackTimeout, String ackPoint, @Nullable String origin) {}
