package org.lossmeter.database.replication;

import java.time.Duration;
import org.lossmeter.settings.ReplicationSettings;

/**
 * The fixed parameters of one database process.
 *
 * @param incarnation increases with every start of this node
 * @param memtableBytes the size at which applied rows are written to the state file
 * @param partBytes the size from which the log and the state continue in a new file
 * @param logRetentionBytes the size of the log's end that no purge removes
 */
public record NodeOptions(
    String name,
    int incarnation,
    ReplicationSettings replication,
    Duration groupCommitInterval,
    boolean restartAsPrimary,
    int memtableBytes,
    int partBytes,
    long logRetentionBytes) {}
