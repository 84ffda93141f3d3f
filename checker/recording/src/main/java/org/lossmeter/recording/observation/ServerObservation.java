package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The version and the durability and replication settings that a database node reported.
 *
 * @param replication added by the controller
 * @param configuration added by the controller; null unless the adapter configured the server
 * @param commitContract added by the controller
 * @param missingInputs what the user's files leave open about this node; added by the controller
 * @param captureVersion the {@code capture_version} of the configuration's capture; added by the
 *     controller. 0 for server files without a capture. Null without either, and in 0.4.0
 */
@RecordBuilder
public record ServerObservation(
    String node,
    String version,
    SortedMap<String, String> settings,
    @Nullable ReplicationObservation replication,
    @Nullable ConfigurationObservation configuration,
    @Nullable CommitContract commitContract,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<MissingInput> missingInputs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<CommitOverride> commitOverrides,
    @Nullable Integer captureVersion)
    implements ServerObservationBuilder.With {
  /** The setting that names the user's files that could not be read. Absent if there is none. */
  public static final String UNREAD_FILES = "configuration.unread";

  /** The setting that holds the digest of the user's SQL. Absent if there is none. */
  public static final String SQL_DIGEST = "load_sql_sha256";

  /** The same for the program and statements of {@code load.application}. */
  public static final String APPLICATION_DIGEST = "load_application_sha256";

  /** The setting that holds the digest of {@code failover.tool}. Absent if there is none. */
  public static final String TOOL_DIGEST = "failover_tool_sha256";

  /** The setting that holds the version which that tool printed. Absent if there is none. */
  public static final String TOOL_VERSION = "failover_tool_version";

  /**
   * The setting that holds the version of {@code database.upgrade_binaries}. Absent if there is
   * none.
   */
  public static final String UPGRADE_VERSION = "upgrade_version";

  private static final String CHANGE_PREFIX = ", but ";
  private static final String STEP_PREFIX = " during step ";

  public ServerObservation {
    Objects.requireNonNull(node, "node");
    Objects.requireNonNull(version, "version");
    settings = Collections.unmodifiableSortedMap(new TreeMap<>(settings));
    missingInputs = List.copyOf(missingInputs);
    commitOverrides = List.copyOf(commitOverrides);
  }

  public ServerObservation(
      String node,
      String version,
      SortedMap<String, String> settings,
      @Nullable ReplicationObservation replication,
      @Nullable ConfigurationObservation configuration) {
    this(node, version, settings, replication, configuration, null, List.of(), List.of(), null);
  }

  public ServerObservation(String node, String version, SortedMap<String, String> settings) {
    this(node, version, settings, null, null);
  }

  /** Returns whether this describes the node of {@code earlier} after its planned upgrade. */
  public boolean isUpgradeOf(ServerObservation earlier) {
    return node.equals(earlier.node)
        && earlier.settings.containsKey(UPGRADE_VERSION)
        && !version.equals(earlier.version);
  }

  /**
   * Notes in {@code settings} that the step {@code stepName} sets {@code name} to {@code value}.
   */
  public static void addStepChange(
      Map<String, String> settings, String name, String value, String stepName) {
    settings.merge(
        name, value + STEP_PREFIX + stepName, (usual, changed) -> usual + CHANGE_PREFIX + changed);
  }

  /**
   * Returns the settings without what depends on the fault: the notes of {@link #addStepChange},
   * and the summary of {@code configuration} that an earlier release stored.
   */
  public SortedMap<String, String> listSettingsBeforeFault() {
    SortedMap<String, String> reported = new TreeMap<>(settings);
    reported.replaceAll(
        (name, value) -> value.contains(STEP_PREFIX) ? value.split(CHANGE_PREFIX, 2)[0] : value);
    reported.values().removeIf(value -> value.contains(STEP_PREFIX));
    if (configuration != null && reported.containsKey(ConfigurationObservation.DIGEST_SETTING)) {
      reported.putAll(configuration.summarizeConfiguration());
    }
    return reported;
  }
}
