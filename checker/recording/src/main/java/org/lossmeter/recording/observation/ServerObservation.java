package org.lossmeter.recording.observation;

import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The version and the durability and replication settings that a database node reported.
 *
 * @param replication added by the controller; null in formats 1 and 2
 * @param configuration added by the controller; null unless the adapter configured the server
 */
public record ServerObservation(
    String node,
    String version,
    SortedMap<String, String> settings,
    @Nullable ReplicationObservation replication,
    @Nullable ConfigurationObservation configuration) {
  /** The setting that names the user's files that could not be read. Absent if there is none. */
  public static final String UNREAD_FILES = "configuration.unread";

  public ServerObservation {
    Objects.requireNonNull(node, "node");
    Objects.requireNonNull(version, "version");
    settings = Collections.unmodifiableSortedMap(new TreeMap<>(settings));
  }

  public ServerObservation(String node, String version, SortedMap<String, String> settings) {
    this(node, version, settings, null, null);
  }
}
