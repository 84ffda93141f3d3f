package org.lossmeter.control;

import java.time.Duration;
import java.util.Map;

/**
 * What an agent holds of a stopped attempt.
 *
 * @param labels those of the attempt's plan
 * @param age the time since the attempt's directory last changed, by the agent's wall clock
 * @param dataBytes the size of its database and ledger files
 * @param otherBytes the size of its recording and logs
 */
public record KeptData(
    String attemptId, Map<String, String> labels, Duration age, long dataBytes, long otherBytes) {}
