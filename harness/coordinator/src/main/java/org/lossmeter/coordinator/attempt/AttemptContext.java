package org.lossmeter.coordinator.attempt;

import java.util.function.Consumer;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.settings.LocalConfiguration;

/**
 * What the attempts of one run share.
 *
 * @param log receives lines for the user, from any thread
 */
public record AttemptContext(
    Fleet fleet,
    LocalConfiguration localConfiguration,
    Cancellation cancellation,
    Consumer<String> log,
    CatchUpLimit catchUpLimit) {
  public AttemptContext(
      Fleet fleet,
      LocalConfiguration localConfiguration,
      Cancellation cancellation,
      Consumer<String> log) {
    this(fleet, localConfiguration, cancellation, log, CatchUpLimit.create(fleet));
  }

  public AttemptContext withCancellation(Cancellation other) {
    return new AttemptContext(fleet, localConfiguration, other, log, catchUpLimit);
  }

  public AttemptContext withLogPrefix(String prefix) {
    return new AttemptContext(
        fleet, localConfiguration, cancellation, line -> log.accept(prefix + line), catchUpLimit);
  }
}
