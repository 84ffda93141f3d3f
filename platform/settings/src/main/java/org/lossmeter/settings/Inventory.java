package org.lossmeter.settings;

import java.util.List;
import org.lossmeter.common.Endpoint;

/** The agents that a campaign may use. */
public record Inventory(List<Endpoint> agents, NetworkCapacity network) {}
