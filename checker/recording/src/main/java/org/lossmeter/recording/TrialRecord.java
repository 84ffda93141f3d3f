package org.lossmeter.recording;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.recording.observation.Observations;

/**
 * The content of {@code trial.json}. Absent evidence never supports zero loss.
 *
 * @param labels the attempt's position in a campaign; empty for a single trial
 * @param settings the resolved trial settings
 * @param placement machine by process name
 * @param logReadable false if the database has no readable log
 * @param logPurged true if the server had deleted the oldest part of its log; otherwise null
 * @param roundLogsComplete whether, despite the purge, each read from a cursor had the whole log
 *     after it
 * @param faultEvidence like {@code failover} and {@code load}, a summary of {@code observations}
 *     that no rule reads
 * @param observations null if the controller reported none, and in an imported recording
 */
@RecordBuilder
public record TrialRecord(
    int formatVersion,
    String buildVersion,
    String attemptId,
    Map<String, String> labels,
    String fault,
    long seed,
    JsonNode settings,
    Map<String, String> placement,
    @Nullable Invalidity invalidity,
    @Nullable SealEvidence seal,
    @Nullable FaultEvidence faultEvidence,
    @Nullable FailoverEvidence failover,
    @Nullable LoadEvidence load,
    boolean logReadable,
    @Nullable Boolean logPurged,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean roundLogsComplete,
    @Nullable Observations observations)
    implements TrialRecordBuilder.With {
  public static final int FORMAT_VERSION = 8;

  public TrialRecord {
    Objects.requireNonNull(buildVersion, "buildVersion");
    Objects.requireNonNull(attemptId, "attemptId");
    Objects.requireNonNull(fault, "fault");
    Objects.requireNonNull(settings, "settings");
    labels = Map.copyOf(labels);
    placement = Map.copyOf(placement);
  }

  /** Returns the duration setting at the JSON pointer {@code path} in milliseconds, if recorded. */
  public Optional<Long> findMillis(String path) {
    return Optional.ofNullable(settings.at(path).textValue())
        .map(text -> Durations.parse(text).toMillis());
  }

  /** Returns whether the load added writes beyond its schedule, whose acks the counters include. */
  public boolean hasSaturatingLoad() {
    return settings.at("/load/max_rate").asLong() > 0;
  }

  /** Returns whether a controller recorded the sealed ledger, and could not read the primary. */
  public boolean hasFailedFinalRead() {
    return invalidity != null && seal != null && !invalidity.afterFinalRead();
  }

  public int countPlannedRounds() {
    return settings.at("/fault/count").asInt(1);
  }

  public TrialRecord markLogPurged() {
    return withLogPurged(true);
  }

  /** Returns whether the log that was read must hold every row of the state. */
  public boolean hasCompleteLog() {
    return logReadable && !Objects.equals(logPurged, true);
  }

  /**
   * Returns whether the recorded {@code settings} use the user's own failover tool. lossmeter
   * neither configures that nor asks it about elections.
   */
  public static boolean hasUserTool(JsonNode settings) {
    return Set.of("external", "command").contains(settings.at("/failover/manager").asText());
  }

  /** Returns whether the load's route may keep a connection open while its server changes. */
  public boolean mayPoolConnections() {
    return settings.at("/database/endpoint").isTextual()
        || settings.at("/failover/definition/router").asBoolean();
  }

  public boolean hasExternalManager() {
    return settings.at("/failover/manager").asText().equals("external");
  }
}
