package org.lossmeter.process;

import java.nio.file.Path;
import java.util.function.Consumer;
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
  private Consumer<AttemptPlan> planListener = plan -> {};

  public ProcessContext(ProcessConfiguration configuration) {
    this.configuration = configuration;
    dialer = new Dialer(configuration.plan(), configuration.name(), linkTable);
    eventLog = new EventLog(configuration.name(), Path.of(configuration.runtimeDirectory()));
  }

  public ProcessConfiguration getConfiguration() {
    return configuration;
  }

  /** Returns the latest plan. Only its ledger nodes differ from the configuration's. */
  public AttemptPlan getPlan() {
    return dialer.getPlan();
  }

  /** Applies the replacement of a ledger node. */
  public synchronized void updatePlan(AttemptPlan plan) {
    dialer.updatePlan(plan);
    planListener.accept(plan);
  }

  /** Passes the latest plan and every later one to {@code listener}, which must not block. */
  public synchronized void setPlanListener(Consumer<AttemptPlan> listener) {
    planListener = listener;
    listener.accept(getPlan());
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
