package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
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
  public boolean hasBuiltinManager() {
    return manager.equals(ManagerType.BUILTIN.name());
  }

  public boolean hasExternalManager() {
    return manager.equals(ManagerType.EXTERNAL.name());
  }
}
