package org.lossmeter.simulation.trial;

import java.time.Duration;
import org.lossmeter.controller.port.Scheduler;
import org.lossmeter.simulation.kernel.SimulatedProcess;

/** The clock and the timers of a controller that runs as {@code process}. */
public record ProcessScheduler(SimulatedProcess process) implements Scheduler {
  @Override
  public long getNanos() {
    return process.readClockNanos();
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    process.scheduleTask(delay.toNanos(), task);
  }
}
