package org.lossmeter.coordinator.fleet;

import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.placement.Placement;

/**
 * The new machine of one process of a running attempt.
 *
 * @param placement the attempt's placement with that process on {@code agent}
 * @param release ends the process's reservation on {@code agent}; run it once
 */
public record Replacement(Endpoint agent, Placement placement, Runnable release) {}
