package org.lossmeter.recording.observation;

import io.soabase.recordbuilder.core.RecordBuilder;
import org.jspecify.annotations.Nullable;

/**
 * What the load's clients do to commit a write. A result holds only for an application that does
 * the same.
 *
 * @param confirmation the command that follows each write and must succeed before the write counts
 *     as acknowledged, such as {@code WAIT 1}; null if the write's own reply is the ack
 * @param commitLevel the setting with which the clients' sessions commit, such as {@code
 *     synchronous_commit = on}; null if the server has no such session setting
 * @param cancelsOnTimeout whether a client cancels a commit that exceeds {@code load.timeout}
 * @param retryCount how often a client repeats a write without an ack
 * @param application the {@code load.application} that commits its own writes beside them, or null
 */
@RecordBuilder
public record CommitContract(
    @Nullable String confirmation,
    @Nullable String commitLevel,
    boolean cancelsOnTimeout,
    int retryCount,
    @Nullable String application)
    implements CommitContractBuilder.With {
  /** Creates the contract of the probe load alone. */
  public CommitContract(
      @Nullable String confirmation,
      @Nullable String commitLevel,
      boolean cancelsOnTimeout,
      int retryCount) {
    this(confirmation, commitLevel, cancelsOnTimeout, retryCount, null);
  }
}
