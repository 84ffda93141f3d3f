package org.lossmeter.settings;

import org.lossmeter.common.Endpoint;

/** The link proxy, on the agent of {@code from}, through which {@code from} reaches {@code to}. */
public record ProxyPlan(String from, String to, Endpoint address) {}
