package org.lossmeter.settings;

import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.topology.Link;

/**
 * The link proxy, on the agent of {@code from}, through which {@code from} reaches {@code port} of
 * {@code to}.
 */
public record ProxyPlan(String from, String to, String port, Endpoint address) {
  public ProxyPlan(String from, String to, Endpoint address) {
    this(from, to, Link.MAIN_PORT, address);
  }
}
