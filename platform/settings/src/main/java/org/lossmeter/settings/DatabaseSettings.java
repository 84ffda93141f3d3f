package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.topology.DatabaseType;

/**
 * The {@code database.*} settings.
 *
 * @param binaries no name, one for all nodes, or one for each node
 * @param upgradeBinaries what a node runs after a restart, if the fault is an upgrade
 */
public record DatabaseSettings(
    String type,
    int nodes,
    Map<String, String> settings,
    double calibrationLoss,
    Duration groupCommitInterval,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long logRetentionBytes,
    @Nullable String cluster,
    @Nullable String endpoint,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tls,
    @Nullable String configuration,
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        @JsonFormat(
            with = {
              JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY,
              JsonFormat.Feature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED
            })
        List<String> binaries,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String upgradeBinaries,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ServerSizes sizes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> unreadFiles) {
  public static final int MIN_NODES = 2;
  public static final int MAX_NODES = 7;
  public static final String DEFAULT_TYPE = "builtin";

  /** Returns the binaries that the node {@code number}, counted from 1, starts with. */
  public Optional<String> findBinaries(int number) {
    return binaries.isEmpty()
        ? Optional.empty()
        : Optional.of(binaries.get(binaries.size() == 1 ? 0 : number - 1));
  }

  /** The sizes are observed, not stated. */
  public ServerSizes resolveSizes() {
    return Objects.requireNonNullElse(sizes, ServerSizes.NONE);
  }

  /** Returns the names of the user's files that the planning machine could not read. */
  public List<String> listUnreadFiles() {
    return Objects.requireNonNullElse(unreadFiles, List.of());
  }

  public DatabaseSettings withObserved(ReplicationResolver.Resolution resolution) {
    return new DatabaseSettings(
        type,
        nodes,
        settings,
        calibrationLoss,
        groupCommitInterval,
        logRetentionBytes,
        cluster,
        endpoint,
        tls,
        configuration,
        binaries,
        upgradeBinaries,
        resolution.sizes(),
        resolution.unreadFiles().isEmpty() ? null : resolution.unreadFiles());
  }

  public DatabaseType resolveType() {
    return DatabaseType.resolveType(type);
  }
}
