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
  public long getPeakRate() {
    return stages.stream().mapToLong(LoadStage::rate).max().orElse(rate);
  }

  /** Returns the number of writes that the whole load schedules. */
  public long computeWriteCount() {
    return Math.round(computeSlotsThrough(computeDuration().toNanos()));
  }

  public double computeMeanPayloadBytes() {
    return payloadBytes.stream().mapToDouble(size -> size.bytes() * size.weight()).sum()
        / payloadBytes.stream().mapToDouble(PayloadSize::weight).sum();
  }

  public int computeMaxPayloadBytes() {
    return payloadBytes.stream().mapToInt(PayloadSize::bytes).max().orElseThrow();
  }
}
