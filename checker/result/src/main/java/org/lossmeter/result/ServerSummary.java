package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.CommitOverride;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * What a cluster's servers reported about themselves. It names no node of an attached cluster,
 * because its roles move from one trial to the next.
 *
 * @param versions the distinct versions, sorted
 * @param settings each setting's distinct values, sorted
 * @param distributions how many nodes have each value of a version or setting that differs between
 *     them; null if none differs
 * @param commitContracts the distinct contracts of the nodes' clients; empty if not observed
 * @param missingInputs what the user's files leave open about any node
 * @param commitOverrides those of any node
 */
@RecordBuilder
public record ServerSummary(
    List<String> versions,
    Map<String, List<String>> settings,
    @Nullable Map<String, String> distributions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<CommitContract> commitContracts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<MissingInput> missingInputs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<CommitOverride> commitOverrides)
    implements ServerSummaryBuilder.With {
  /** The key of {@code versions} in {@code distributions}. */
  public static final String VERSION_KEY = "version";

  /** The value that an adapter reports for a setting that it cannot read. */
  public static final String UNKNOWN_VALUE = "unknown";

  /** Describes a cluster of identical nodes. */
  public ServerSummary(List<String> versions, Map<String, List<String>> settings) {
    this(versions, settings, null, List.of(), List.of(), List.of());
  }

  public List<String> listUnknownSettings() {
    return settings.entrySet().stream()
        .filter(setting -> setting.getValue().contains(UNKNOWN_VALUE))
        .map(Map.Entry::getKey)
        .toList();
  }

  public static ServerSummary of(List<ServerObservation> servers) {
    Map<String, Map<String, String>> valuesByName = new TreeMap<>();
    Map<String, String> versionByNode = new TreeMap<>();
    for (ServerObservation server : servers) {
      versionByNode.put(server.node(), server.version());
      server
          .listSettingsBeforeFault()
          .forEach(
              (name, value) ->
                  valuesByName
                      .computeIfAbsent(name, absent -> new TreeMap<>())
                      .put(server.node(), value));
    }
    Map<String, List<String>> settings = new TreeMap<>();
    valuesByName.forEach(
        (name, valueByNode) -> settings.put(name, listDistinctValues(valueByNode)));
    valuesByName.put(VERSION_KEY, versionByNode);
    Map<String, String> distributions = new TreeMap<>();
    valuesByName.forEach(
        (name, valueByNode) -> {
          if (listDistinctValues(valueByNode).size() > 1 || valueByNode.size() < servers.size()) {
            distributions.put(name, describeDistribution(name, valueByNode));
          }
        });
    return new ServerSummary(
        listDistinctValues(versionByNode),
        settings,
        distributions.isEmpty() ? null : distributions,
        mergeNodes(servers, server -> Stream.ofNullable(server.commitContract())),
        mergeNodes(
            servers,
            server ->
                Stream.concat(
                    server.missingInputs().stream(),
                    LegacyCapture.findMissingInput(server).stream())),
        mergeNodes(servers, server -> server.commitOverrides().stream()));
  }

  /** The order of the result does not depend on which node has a value. */
  private static <T> List<T> mergeNodes(
      List<ServerObservation> servers, Function<ServerObservation, Stream<T>> accessor) {
    return servers.stream()
        .flatMap(accessor)
        .distinct()
        .sorted(Comparator.comparing(Object::toString))
        .toList();
  }

  private static List<String> listDistinctValues(Map<String, String> valueByNode) {
    return valueByNode.values().stream().distinct().sorted().toList();
  }

  /**
   * Only started servers have a digest, and each of them has the same first role in every trial.
   */
  private static String describeDistribution(String name, Map<String, String> valueByNode) {
    Stream<String> parts =
        name.equals(ConfigurationObservation.DIGEST_SETTING)
            ? valueByNode.entrySet().stream()
                .map(entry -> entry.getValue() + " on " + entry.getKey())
            : listDistinctValues(valueByNode).stream()
                .map(value -> value + " on " + Collections.frequency(valueByNode.values(), value));
    return parts.collect(Collectors.joining(", "));
  }
}
