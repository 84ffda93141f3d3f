package org.lossmeter.adapter;

import java.io.IOException;
import java.util.function.Consumer;
import org.lossmeter.common.Failures;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.ProcessConfiguration;

/**
 * The arguments of {@link NodeLauncher#restoreNode}.
 *
 * @param primary the settled primary, which is not {@code node}
 * @param cursor a {@link RowReader} cursor from before the node's previous restore, or {@link
 *     RowReader#NO_CURSOR}
 * @param round the number of the round that the restore follows
 * @param listener receives what {@link #reportObservation} is given
 */
public record RestoreRequest(
    AdapterContext context,
    ProcessConfiguration node,
    NodeProcess process,
    String primary,
    String cursor,
    ExpectedRows expected,
    int round,
    Consumer<RestoreObservation> listener) {
  /**
   * Records damage or a repair of the node. Call it before the change that repairs the node, so
   * that a restore which fails and is repeated hides nothing. Equal reports count once.
   *
   * @param rowCount 0 if unknown
   */
  public void reportObservation(RestoreObservation.Kind kind, long rowCount, String detail) {
    listener.accept(new RestoreObservation(round, node.name(), kind, rowCount, detail));
  }

  /** Reports the application's rows that the running node has lost. Call it before any repair. */
  public void checkApplicationRows() {
    new DamageCheck(context, round, node.name(), primary, cursor, expected, listener)
        .checkApplicationRows();
  }

  /** Kills the node, which cannot be repaired because of {@code cause}, and reports the rebuild. */
  public void stopForRebuild(IOException cause) throws IOException {
    reportObservation(RestoreObservation.Kind.REBUILT, 0, Failures.describeFailure(cause));
    process.killProcess();
  }
}
