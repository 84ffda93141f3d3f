package org.lossmeter.coordinator.fleet;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.RunClaim;

/** Keeps a run from fencing another one that is alive but has no attempt on these agents now. */
public final class ClaimCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private ClaimCheck() {}

  /**
   * Waits until every claim of another run than {@code runId} has expired, as a killed
   * coordinator's does.
   *
   * @throws UsageException if one is renewed meanwhile
   */
  public static void requireUnclaimed(Fleet fleet, String runId) throws InterruptedException {
    Map<Endpoint, RunClaim> first = listOtherClaims(fleet, fleet.listAgents(), runId);
    Map<Endpoint, RunClaim> current = first;
    while (!current.isEmpty()) {
      Thread.sleep(POLL_INTERVAL.toMillis());
      current = listOtherClaims(fleet, current.keySet(), runId);
      current.forEach(
          (agent, claim) -> {
            if (claim.renewalCount() != Objects.requireNonNull(first.get(agent)).renewalCount()) {
              throw new UsageException(
                  "agent %s is in use by another run (%s); wait for it to end, or stop its coordinator"
                      .formatted(agent, claim.runId()));
            }
          });
    }
  }

  private static Map<Endpoint, RunClaim> listOtherClaims(
      Fleet fleet, Collection<Endpoint> agents, String runId) {
    Map<Endpoint, RunClaim> claims =
        new LinkedHashMap<>(
            fleet
                .callAgents(agents, RunClaim.TIMEOUT, (agent, client) -> client.getApi().getClaim())
                .values());
    claims.values().removeIf(claim -> !claim.isLive() || claim.runId().equals(runId));
    return claims;
  }
}
