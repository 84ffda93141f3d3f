package org.lossmeter.settings.topology;

import java.time.Duration;
import java.util.Set;

/**
 * A value of {@code failover.manager}.
 *
 * @param detectionTimeout the default of {@code failover.detection_timeout}
 * @param supportsSwitchover whether the tool can be asked for a planned change of primary
 * @param presetsWithoutFailover the presets after which the tool is documented to promote no other
 *     node in some cases, so that they accept a recovery
 */
public record ManagerType(
    String name,
    Duration detectionTimeout,
    boolean supportsSwitchover,
    Set<String> presetsWithoutFailover) {
  /** lossmeter's own failover manager, which stores terms on the nodes. */
  public static final ManagerType BUILTIN =
      new ManagerType("builtin", Duration.ofSeconds(3), true, Set.of());

  /** The programs of {@code failover.tool}. Few tools check the primary's disk. */
  public static final ManagerType COMMAND =
      new ManagerType("command", Duration.ofSeconds(30), false, Set.of("disk-stall"));

  /** The user's own tool or hook. It is assumed to be as slow as the common 30 s leader lease. */
  public static final ManagerType EXTERNAL =
      new ManagerType("external", Duration.ofSeconds(30), false, Set.of());
}
