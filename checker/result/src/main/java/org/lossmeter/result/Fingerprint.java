package org.lossmeter.result;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.ReplicationObservation;

/**
 * What is known of the system that an attempt tested: its servers, its failover manager and its
 * clients' commit contract. The load, the fault and the conditions are no part of it.
 *
 * @param servers null if they were not observed, or changed during the attempt
 * @param replication the observed replication without its origin; null if it is unknown, or if the
 *     nodes differ, which makes it depend on the primary
 */
public record Fingerprint(
    String profile,
    String buildVersion,
    Planned planned,
    @Nullable ServerSummary servers,
    @Nullable ReplicationObservation replication) {

  /**
   * The part that the trial's settings decide, because lossmeter applies it itself.
   *
   * @param settings the database's type and size, and the failover manager's settings, by key
   * @param serverSettings {@code database.settings}; null if the user's files or cluster decide the
   *     servers' settings
   * @param replications {@code replication.*} as requested and as resolved; empty if the user's
   *     files or cluster decide it
   * @param clientSettings the settings that stand in for a commit contract that was not observed
   * @param source identifies the stated files or cluster, and stands in for unobserved servers
   */
  public record Planned(
      Map<String, String> settings,
      @Nullable Map<String, String> serverSettings,
      List<String> replications,
      Map<String, String> clientSettings,
      String source) {}
}
