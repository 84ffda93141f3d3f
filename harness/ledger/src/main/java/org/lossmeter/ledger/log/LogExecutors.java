package org.lossmeter.ledger.log;

import java.util.concurrent.Executor;

/**
 * Where a node's work runs. Each executor runs one task at a time, and a task that throws must end
 * the node.
 *
 * @param protocol owns the node's state and never waits for the disk
 * @param writer appends and fsyncs
 * @param reader reads, also while an fsync hangs
 */
public record LogExecutors(Executor protocol, Executor writer, Executor reader) {}
