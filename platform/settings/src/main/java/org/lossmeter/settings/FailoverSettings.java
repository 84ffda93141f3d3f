package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.time.Duration;
import org.apache.commons.lang3.ObjectUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.topology.ManagerType;

/**
 * The {@code failover.*} settings.
 *
 * @param tool null unless {@code manager} is {@code command}
 * @param definition observed, not stated; null until the entry of {@code tool} has been inspected
 */
@RecordBuilder
public record FailoverSettings(
    String manager,
    PromotionPolicy promotion,
    boolean applyBacklog,
    boolean requireQuorum,
    boolean restartAsPrimary,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean toggleSemiSync,
    Duration detectionTimeout,
    Duration deadline,
    Duration settleTime,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String tool,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ToolDefinition definition)
    implements FailoverSettingsBuilder.With {
  /** About the number of statements with which a failover of SQL servers waits for the link. */
  private static final int FAILOVER_ROUND_TRIPS = 150;

  /** Returns the time that a one-way {@code latency} can add to a failover. */
  public static Duration estimateLinkTime(Duration latency) {
    return latency.multipliedBy(2 * FAILOVER_ROUND_TRIPS);
  }

  /** A time within {@code detectionTimeout} would let the read precede a further failover. */
  public static Duration raiseSettleTime(Duration settleTime, Duration detectionTimeout) {
    return settleTime.compareTo(detectionTimeout) > 0
        ? settleTime
        : detectionTimeout.plus(
            ObjectUtils.max(Duration.ofSeconds(1), detectionTimeout.dividedBy(2)));
  }

  public boolean hasBuiltinManager() {
    return manager.equals(ManagerType.BUILTIN.name());
  }

  public boolean hasCommandManager() {
    return manager.equals(ManagerType.COMMAND.name());
  }

  public boolean hasToolRouter() {
    return definition != null && definition.router();
  }

  public boolean hasExternalManager() {
    return manager.equals(ManagerType.EXTERNAL.name());
  }
}
