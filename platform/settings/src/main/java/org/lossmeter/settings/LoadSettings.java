package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;

/**
 * The {@code load.*} settings.
 *
 * @param autoRate whether the rate is still to be measured, with {@code rate} as its upper limit
 * @param maxRate the upper limit of the rate at which the load saturates the primary around each
 *     fault; 0 if the load keeps to {@code rate}
 * @param onTimeout null for the database's default: both if it can cancel a statement, or else
 *     close
 * @param writesPerCommit the largest batch; null, like {@code workload}, without transactions
 * @param accounts 0 unless {@code workload} is transfer
 * @param applicationClients 0, like {@code applicationRate}, without an {@code application}
 */
@RecordBuilder
public record LoadSettings(
    int clients,
    int workers,
    long rate,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean autoRate,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long maxRate,
    @Nullable Duration duration,
    @Nullable Long writes,
    List<LoadStage> stages,
    Duration timeout,
    @Nullable TimeoutAction onTimeout,
    int keys,
    double keySkew,
    double clientSkew,
    List<PayloadSize> payloadBytes,
    int clientsPerConnection,
    @Nullable Endpoint tap,
    @Nullable Integer writesPerCommit,
    @Nullable WorkloadType workload,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int accounts,
    @Nullable String sql,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int retries,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean waitForFsync,
    @Nullable String application,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int applicationClients,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int applicationRate)
    implements LoadSettingsBuilder.With {
  /** How long a cancelled write may take to return before its connection is closed. */
  public static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(2);

  /** Returns the number of clients that run at a time, with those of the application. */
  public int countClientSlots() {
    return clients + applicationClients;
  }

  /** Returns these settings with a fixed rate. */
  public LoadSettings withFixedRate(long newRate) {
    return withRate(newRate).withAutoRate(false);
  }

  /** Returns how long a write's attempts may wait for their connections and replies. */
  public Duration computeOutcomeTimeout() {
    return timeout.plus(timeout.multipliedBy(2).plus(CANCEL_TIMEOUT).multipliedBy(retries));
  }

  /** Returns the configured length of the load. */
  public Duration computeDuration() {
    if (duration != null) {
      return duration;
    }
    return writes != null
        ? Duration.ofSeconds(writes).dividedBy(rate)
        : stages.stream().map(LoadStage::duration).reduce(Duration.ZERO, Duration::plus);
  }

  /**
   * Returns how many slots are due by {@code elapsedNanos}. The last rate continues past the end.
   */
  public double computeSlotsThrough(long elapsedNanos) {
    double slots = 0;
    long remainingNanos = elapsedNanos;
    long lastRate = rate;
    for (LoadStage stage : stages) {
      long stageNanos = Math.min(remainingNanos, stage.duration().toNanos());
      slots += stageNanos / 1e9 * stage.rate();
      remainingNanos -= stageNanos;
      lastRate = stage.rate();
    }
    return slots + remainingNanos / 1e9 * lastRate;
  }

  @JsonIgnore
  public boolean isSaturating() {
    return maxRate > 0;
  }

  /** Includes the writes that saturate the primary. */
  @JsonIgnore
  public long getPeakRate() {
    return Math.max(maxRate, getPeakScheduledRate());
  }

  @JsonIgnore
  public long getPeakScheduledRate() {
    return stages.stream().mapToLong(LoadStage::rate).max().orElse(rate);
  }

  /** Returns the most writes that the whole load issues. */
  public long computeWriteCount() {
    return computeWriteCount(computeDuration());
  }

  /** Returns the most writes that the load issues in its first {@code length}. */
  public long computeWriteCount(Duration length) {
    long nanos = length.toNanos();
    return Math.round(Math.max(computeSlotsThrough(nanos), nanos / 1e9 * maxRate));
  }

  public double computeMeanPayloadBytes() {
    return payloadBytes.stream().mapToDouble(size -> size.bytes() * size.weight()).sum()
        / payloadBytes.stream().mapToDouble(PayloadSize::weight).sum();
  }

  public int computeMaxPayloadBytes() {
    return payloadBytes.stream().mapToInt(PayloadSize::bytes).max().orElseThrow();
  }
}
