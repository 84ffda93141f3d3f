package org.lossmeter.adapter;

import java.io.IOException;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.TrialSettings;

/** Implemented by a {@link DatabaseAdapter} whose database can run {@code load.application}. */
public interface ApplicationSupport {
  /** The account of the probe load, and the database that it uses. */
  record Account(DatabaseLogin login, String database) {}

  /** Receives the rows of the application's {@code read} query. */
  interface RowConsumer {
    void acceptRow(long clientId, long sequence);
  }

  Account describeApplicationAccount(AdapterContext context);

  /** Passes every row of the {@code read} query on {@code node} to {@code rows}, or throws. */
  void readApplicationRows(AdapterContext context, String node, RowConsumer rows)
      throws IOException;

  /**
   * Returns the support of the trial's adapter, and throws a {@code UsageException} without one.
   */
  static ApplicationSupport of(TrialSettings settings) {
    if (Adapters.find(settings.database().type()) instanceof ApplicationSupport support) {
      return support;
    }
    throw new UsageException(
        "load.application is not supported for database.type " + settings.database().type());
  }
}
