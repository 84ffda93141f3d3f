package org.lossmeter.adapter;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.lossmeter.common.Failures;
import org.lossmeter.recording.ApplicationRows;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.LoadSettings;
import org.slf4j.LoggerFactory;

/**
 * Reads {@code node} before a restore changes it, and reports the {@link ExpectedRows} that it
 * lacks. A node that is down or refuses the read for another reason than damage is not checked.
 *
 * @param cursor see {@link RestoreRequest#cursor}
 */
public record DamageCheck(
    AdapterContext context,
    int round,
    String node,
    String primary,
    String cursor,
    ExpectedRows expected,
    Consumer<RestoreObservation> listener) {
  private static final String DETAIL = "it lacks rows of the history that it shares with ";

  /** For an existing cluster, whose adapter has no restore that checks the probes. */
  public void checkAllRows() {
    runCheck(/* includeProbes= */ true);
  }

  public void checkApplicationRows() {
    runCheck(/* includeProbes= */ false);
  }

  private void runCheck(boolean includeProbes) {
    IdentitySet missing =
        includeProbes
            ? expected.listCheckedRows()
            : createSlots().selectApplicationWrites(expected.listCheckedRows());
    try {
      if (!includeProbes && !missing.isEmpty()) {
        missing = missing.subtract(readApplicationRows());
      }
      // A read is no snapshot, so the first can return a row without those that precede it.
      for (int count = 0; count < 2 && !missing.isEmpty(); count++) {
        missing = missing.intersect(findMissingRows());
      }
      if (!missing.isEmpty()) {
        reportDamage(missing.getCardinality(), DETAIL + primary);
      }
    } catch (IOException e) {
      handleFailure(node, e);
    }
  }

  /** {@code subject} names what the read with {@code failure} should have checked. */
  private void handleFailure(String subject, IOException failure) {
    Throwable damage = ExceptionUtils.throwableOfType(failure, DamagedTableException.class);
    if (damage != null) {
      reportDamage(0, String.valueOf(damage.getMessage()));
    } else {
      LoggerFactory.getLogger(DamageCheck.class)
          .warn(
              "{} was not checked before its restore: {}",
              subject,
              Failures.describeFailure(failure));
    }
  }

  private IdentitySet findMissingRows() throws IOException {
    // The probes show the node's progress, so they are read first.
    IdentitySet probes = readProbes();
    try {
      return findMissingRows(probes.union(readApplicationRows()));
    } catch (IOException e) {
      if (ExceptionUtils.throwableOfType(e, DamagedTableException.class) != null) {
        throw e;
      }
      // The probes alone prove which probes are missing.
      handleFailure("the application's table on " + node, e);
      return createSlots().selectProbeWrites(findMissingRows(probes));
    }
  }

  private IdentitySet findMissingRows(IdentitySet stored) {
    return expected.findMissingRows(
        stored, createSlots(), /* ordered= */ context.plan().settings().load().retries() == 0);
  }

  /** Takes the earlier rounds' probes as present if the node has as many as the primary. */
  private IdentitySet readProbes() throws IOException {
    String attemptId = context.plan().attemptId();
    DatabaseAdapter adapter = Adapters.find(context.plan().settings().database().type());
    try (RowReader reader = adapter.createRowReader(context)) {
      RowCollector newRows = new RowCollector(attemptId);
      if (readNewProbes(reader, newRows)) {
        IdentitySet older = expected.required().subtract(expected.recent());
        return newRows.finish().valid().union(createSlots().selectProbeWrites(older));
      }
      RowCollector rows = new RowCollector(attemptId);
      reader.readState(node, rows::createSink);
      return rows.finish().valid();
    }
  }

  /** Returns false if the caller must discard {@code rows} and read the whole table. */
  private boolean readNewProbes(RowReader reader, RowCollector rows) {
    if (cursor.equals(RowReader.NO_CURSOR)) {
      return false;
    }
    try {
      OptionalLong olderCount = reader.countOlderRows(node, cursor);
      RowCollector log = new RowCollector(context.plan().attemptId());
      return olderCount.isPresent()
          && olderCount.equals(reader.countOlderRows(primary, cursor))
          && reader.readNewRows(node, cursor, rows::createSink, log::createSink);
    } catch (IOException failure) {
      // The complete read needs neither the log nor the primary.
      return false;
    }
  }

  private IdentitySet readApplicationRows() throws IOException {
    ApplicationRows rows = new ApplicationRows(createSlots());
    if (context.plan().settings().load().application() != null) {
      ApplicationSupport.of(context.plan().settings())
          .readApplicationRows(context, node, rows::addRow);
    }
    return rows.finishWith(RowScan.empty()).valid();
  }

  private ClientSlots createSlots() {
    LoadSettings load = context.plan().settings().load();
    return new ClientSlots(load.clients(), load.applicationClients());
  }

  private void reportDamage(long rowCount, String detail) {
    listener.accept(
        new RestoreObservation(
            round, node, RestoreObservation.Kind.MISSING_ROWS, rowCount, detail));
  }
}
