package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.topology.Link;

/**
 * The link proxy, on the agent of {@code from}, through which {@code from} reaches {@code port} of
 * {@code to}. An {@link #isIngress ingress proxy} is on the agent of {@code to} instead.
 */
public record ProxyPlan(String from, String to, String port, Endpoint address) {
  /** No process's name has a space. */
  private static final String INGRESS_PREFIX = "remote ";

  /** The {@code from} of the ingress proxy for workers. It has no link rules and no latency. */
  public static final String REMOTE_CLIENTS = INGRESS_PREFIX + "clients";

  public ProxyPlan(String from, String to, Endpoint address) {
    this(from, to, Link.MAIN_PORT, address);
  }

  /**
   * Returns the {@code from} of the ingress proxy behind the link proxy of {@code peer}. Each of
   * the two emulates the direction whose sender is on its own machine.
   */
  public static String formatIngressName(String peer) {
    return INGRESS_PREFIX + peer;
  }

  /**
   * Returns whether this proxy applies the power cuts of {@code to} to connections from another
   * machine.
   */
  @JsonIgnore
  public boolean isIngress() {
    return from.startsWith(INGRESS_PREFIX);
  }

  /** Returns the name of the process that opens the connections. */
  public String resolveDialer() {
    return isIngress() ? from.substring(INGRESS_PREFIX.length()) : from;
  }
}
