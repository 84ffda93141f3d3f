package org.lossmeter.result;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.SettingChange;

/**
 * How an attempt's servers replicated, and where they differed from the user's configuration.
 *
 * @param settingChanges the distinct changes of all nodes
 */
public record ObservedSetup(
    ReplicationObservation replication, List<SettingChange> settingChanges) {
  /** Returns null if no server has an observed replication. */
  public static @Nullable ObservedSetup of(List<ServerObservation> servers) {
    List<SettingChange> changes =
        servers.stream()
            .flatMap(server -> Stream.ofNullable(server.configuration()))
            .flatMap(configuration -> configuration.changes().stream())
            .distinct()
            .toList();
    return servers.stream()
        .flatMap(server -> Stream.ofNullable(server.replication()))
        .findFirst()
        .map(replication -> new ObservedSetup(replication, changes))
        .orElse(null);
  }
}
