package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import org.apache.commons.lang3.ObjectUtils;
import org.lossmeter.settings.topology.ManagerType;

/** The {@code failover.*} settings. */
public record FailoverSettings(
    String manager,
    PromotionPolicy promotion,
    boolean applyBacklog,
    boolean requireQuorum,
    boolean restartAsPrimary,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean toggleSemiSync,
    Duration detectionTimeout,
    Duration deadline,
    Duration settleTime) {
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

  public boolean hasExternalManager() {
    return manager.equals(ManagerType.EXTERNAL.name());
  }
}
