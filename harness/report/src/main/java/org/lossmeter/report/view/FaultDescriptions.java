package org.lossmeter.report.view;

import java.util.Map;

/** Explains the faults of {@code faults: all} to a reader who does not know their names. */
public final class FaultDescriptions {
  private static final Map<String, String> DESCRIPTIONS =
      Map.ofEntries(
          Map.entry("kill-9", "The primary's process is killed"),
          Map.entry("power-cut", "The primary loses power"),
          Map.entry("pause", "The primary is suspended, then resumes"),
          Map.entry("one-way-partition", "The primary is cut off from its peers in one direction"),
          Map.entry("full-partition", "The primary is cut off from its peers and clients"),
          Map.entry("split-brain", "The primary and half of the clients are cut off from the rest"),
          Map.entry("replica-lag", "Replication is delayed, then the primary is killed"),
          Map.entry("apply-lag", "A replica stops applying, then the primary is killed"),
          Map.entry("disk-stall", "The primary's disk hangs"),
          Map.entry("crash-restart", "The primary loses power and restarts"),
          Map.entry("double-failure", "The primary and its only current replica fail"),
          Map.entry("cluster-power-cut", "All nodes lose power, and only the replicas return"));

  private FaultDescriptions() {}

  /** Returns an empty string for any other {@code fault}. */
  public static String describeFault(String fault) {
    return DESCRIPTIONS.getOrDefault(fault, "");
  }
}
