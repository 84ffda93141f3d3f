package org.lossmeter.control;

import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.Role;

/**
 * A supervised process. CPU time and peak memory cover all its incarnations.
 *
 * @param unplannedExits exits that neither a fault step nor the agent caused
 * @param unplannedStop whether an incarnation was seen stopped without a fault step
 * @param stoppedMillis a lower bound on the length of the current stop; 0 unless stopped
 */
public record ProcessStatus(
    String name,
    Role role,
    long pid,
    Endpoint address,
    String dataDirectory,
    int incarnation,
    boolean running,
    boolean ready,
    int unplannedExits,
    boolean unplannedStop,
    long stoppedMillis,
    long cpuNanos,
    long peakResidentBytes) {}
