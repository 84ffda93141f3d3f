package org.lossmeter.settings;

/**
 * What the largest node's configuration adds to a server's default resources.
 *
 * @param cacheBytes the memory that the server fills as its data grows
 * @param preallocatedBytes the disk space that it takes at its start
 */
public record ServerSizes(long cacheBytes, long preallocatedBytes) {
  public static final ServerSizes NONE = new ServerSizes(0, 0);
}
