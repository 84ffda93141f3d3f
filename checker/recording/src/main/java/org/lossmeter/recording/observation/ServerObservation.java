package org.lossmeter.recording.observation;

import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The version and the durability and replication settings that a database node reported. */
public record ServerObservation(String node, String version, SortedMap<String, String> settings) {
  public ServerObservation {
    Objects.requireNonNull(node, "node");
    Objects.requireNonNull(version, "version");
    settings = Collections.unmodifiableSortedMap(new TreeMap<>(settings));
  }
}
