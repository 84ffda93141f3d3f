package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.topology.Link;

/**
 * The link proxy, on the agent of {@code from}, through which {@code from} reaches {@code port} of
 * {@code to}. An {@link #isIngress ingress proxy} is on the agent of {@code to} instead.
 */
public record ProxyPlan(String from, String to, String port, Endpoint address) {
  /** The {@code from} of the ingress proxy for workers. */
  public static final String REMOTE_CLIENTS = "remote clients";

  /** The {@code from} of the ingress proxy for other machines' link proxies. */
  public static final String REMOTE_PEERS = "remote peers";

  public ProxyPlan(String from, String to, Endpoint address) {
    this(from, to, Link.MAIN_PORT, address);
  }

  /**
   * Returns whether this proxy only applies the power cuts of {@code to} to the connections from
   * other machines. It has no link rules and no latency.
   */
  @JsonIgnore
  public boolean isIngress() {
    return from.equals(REMOTE_CLIENTS) || from.equals(REMOTE_PEERS);
  }
}
