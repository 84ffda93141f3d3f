package org.lossmeter.simulation.kernel;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The routes between named hosts, and the probability that a message is lost or duplicated. */
public final class SimulatedNetwork {
  private record Route(String sender, String receiver) {}

  private final Simulator simulator;
  private final LongSupplier latencyNanos;
  private final Map<Route, IoPath> paths = new HashMap<>();
  private double errorProbability;

  public SimulatedNetwork(Simulator simulator, LongSupplier latencyNanos) {
    this.simulator = simulator;
    this.latencyNanos = latencyNanos;
  }

  public IoPath getPath(String sender, String receiver) {
    return paths.computeIfAbsent(
        new Route(sender, receiver), route -> new IoPath(simulator, latencyNanos));
  }

  public void setErrorProbability(double probability) {
    errorProbability = probability;
  }

  /** Draws whether a message is lost, or whether it is duplicated. */
  public boolean drawError() {
    return simulator.drawBoolean(errorProbability);
  }
}
