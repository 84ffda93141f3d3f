package org.lossmeter.settings;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds out how the user's files, server settings or attached cluster replicate. */
public interface ReplicationResolver {
  /** Leaves {@code replication.*} as stated. */
  ReplicationResolver NONE = settings -> new Resolution(settings.replication(), null, null);

  /**
   * The replication that the servers perform.
   *
   * @param origin the server settings that cause it, with their files and lines where known
   * @param detectionTimeout the failover tool's own, if the user's files decide it
   * @param unreadFiles the names of the user's files that could not be read
   * @param tool null without {@code failover.tool}
   */
  record Resolution(
      ReplicationSettings replication,
      @Nullable String origin,
      @Nullable Duration detectionTimeout,
      @Nullable ServerSizes sizes,
      List<String> unreadFiles,
      @Nullable ToolDefinition tool) {
    public Resolution(
        ReplicationSettings replication,
        @Nullable String origin,
        @Nullable Duration detectionTimeout) {
      this(replication, origin, detectionTimeout, null, List.of(), null);
    }
  }

  /** Throws a {@code UsageException} if the servers of {@code settings} cannot be measured. */
  Resolution resolveReplication(TrialSettings settings);
}
