package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What the largest node's configuration adds to a server's default resources.
 *
 * @param cacheBytes the memory that the server fills as its data grows
 * @param preallocatedBytes the disk space that it takes at its start
 * @param threadPoolSize the size of the pool that runs its sessions; 0 if each has its own thread
 */
public record ServerSizes(
    long cacheBytes,
    long preallocatedBytes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long threadPoolSize) {
  public static final ServerSizes NONE = new ServerSizes(0, 0);

  public ServerSizes(long cacheBytes, long preallocatedBytes) {
    this(cacheBytes, preallocatedBytes, 0);
  }
}
