package org.lossmeter.process;

import java.nio.file.Path;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;

/**
 * What a role needs from its process: configuration, connections and the event log. Thread-safe.
 */
public final class ProcessContext implements AutoCloseable {
  private final ProcessConfiguration configuration;
  private final LinkTable linkTable = new LinkTable();
  private final Dialer dialer;
  private final EventLog eventLog;

  public ProcessContext(ProcessConfiguration configuration) {
    this.configuration = configuration;
    dialer = new Dialer(configuration.plan(), configuration.name(), linkTable);
    eventLog = new EventLog(configuration.name(), Path.of(configuration.runtimeDirectory()));
  }

  public ProcessConfiguration getConfiguration() {
    return configuration;
  }

  public AttemptPlan getPlan() {
    return configuration.plan();
  }

  public String getName() {
    return configuration.name();
  }

  /** Returns the port that the plan assigns to this process. */
  public int getPort() {
    return getPlan().getProcess(getName()).address().port();
  }

  public LinkTable getLinkTable() {
    return linkTable;
  }

  public Dialer getDialer() {
    return dialer;
  }

  public EventLog getEventLog() {
    return eventLog;
  }

  @Override
  public void close() {
    dialer.close();
  }
}
