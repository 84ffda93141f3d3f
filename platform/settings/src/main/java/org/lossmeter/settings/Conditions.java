package org.lossmeter.settings;

import java.time.Duration;
import java.util.Objects;

/** The {@code conditions.*} settings, which hold for a whole trial. */
public record Conditions(
    Duration linkLatency, Duration clockSkew, double timeoutShare, NetworkMode network) {
  /** The settings of a format 1 recording have no {@code network}. */
  public Conditions {
    network = Objects.requireNonNullElse(network, NetworkMode.PROXY);
  }

  public boolean usesNamespaces() {
    return network == NetworkMode.NAMESPACE;
  }
}
