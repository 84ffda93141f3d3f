package org.lossmeter.control;

import java.time.Duration;
import org.lossmeter.common.Endpoint;

/**
 * An agent that may hold a lease on an attached cluster.
 *
 * @param term for how long after the grant {@code agent} renews that lease without any approval
 */
public record LeaseHolder(Endpoint agent, Duration term) {}
