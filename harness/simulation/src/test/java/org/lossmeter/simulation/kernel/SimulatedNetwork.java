package org.lossmeter.simulation.kernel;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The routes between named hosts, and the probability that a message is lost or duplicated. */
public final class SimulatedNetwork {
  private record Route(String sender, String receiver) {}

  private final Simulator simulator;
  private final ToLongFunction<RandomStream> latencyNanos;
  private final Map<Route, IoPath> paths = new HashMap<>();
  private double errorProbability;

  public SimulatedNetwork(Simulator simulator, ToLongFunction<RandomStream> latencyNanos) {
    this.simulator = simulator;
    this.latencyNanos = latencyNanos;
  }

  public IoPath getPath(String sender, String receiver) {
    return paths.computeIfAbsent(
        new Route(sender, receiver),
        route -> {
          RandomStream random = simulator.getRandom("route " + sender + " to " + receiver);
          return new IoPath(simulator, () -> latencyNanos.applyAsLong(random));
        });
  }

  /** Draws one latency for all messages between two hosts. It must precede their first use. */
  public void fixLatency(String host, String peer) {
    long nanos = latencyNanos.applyAsLong(simulator.getRandom("route " + host + " to " + peer));
    paths.put(new Route(host, peer), new IoPath(simulator, () -> nanos));
    paths.put(new Route(peer, host), new IoPath(simulator, () -> nanos));
  }

  public void setErrorProbability(double probability) {
    errorProbability = probability;
  }

  /** Draws whether a message is lost, or whether it is duplicated. */
  public boolean drawError() {
    return simulator.getRandom("network errors").drawBoolean(errorProbability);
  }
}
