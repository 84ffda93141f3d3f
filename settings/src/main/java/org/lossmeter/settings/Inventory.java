package org.lossmeter.settings;

import java.util.List;

/** The agents that a campaign may use. */
public record Inventory(List<Endpoint> agents, NetworkCapacity network) {}
