package org.lossmeter.settings.topology;

import java.time.Duration;

/**
 * A value of {@code failover.manager}.
 *
 * @param detectionTimeout the default of {@code failover.detection_timeout}
 * @param supportsSwitchover whether the tool can be asked for a planned change of primary
 */
public record ManagerType(String name, Duration detectionTimeout, boolean supportsSwitchover) {
  /** lossmeter's own failover manager, which stores terms on the nodes. */
  public static final ManagerType BUILTIN = new ManagerType("builtin", Duration.ofSeconds(3), true);

  /** The user's own tool or hook. It is assumed to be as slow as the common 30 s leader lease. */
  public static final ManagerType EXTERNAL =
      new ManagerType("external", Duration.ofSeconds(30), false);
}
