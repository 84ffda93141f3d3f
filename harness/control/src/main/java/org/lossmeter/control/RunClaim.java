package org.lossmeter.control;

import java.time.Duration;

/**
 * The run whose coordinator last sent an agent a heartbeat.
 *
 * @param runId the ID of a campaign, or of a single trial's attempt; empty if there is none
 * @param renewalCount grows with every heartbeat
 * @param age the time since that heartbeat
 */
public record RunClaim(String runId, long renewalCount, Duration age) {}
