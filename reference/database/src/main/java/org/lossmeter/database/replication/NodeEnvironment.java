package org.lossmeter.database.replication;

import java.util.Map;
import org.lossmeter.database.runtime.Link;
import org.lossmeter.database.runtime.Scheduler;
import org.lossmeter.storage.Storage;

/**
 * All time and I/O of a {@link DatabaseNode}, so that it runs unchanged in a simulation.
 *
 * @param configuration a directory that survives the loss of {@code storage}
 */
public record NodeEnvironment(
    Storage storage,
    Storage configuration,
    Scheduler scheduler,
    Link.Connector connector,
    EventSink events) {

  /** Records an event of one of the {@code EventKinds} that can explain a loss. */
  @FunctionalInterface
  public interface EventSink {
    void recordEvent(String kind, Map<String, String> details);
  }
}
