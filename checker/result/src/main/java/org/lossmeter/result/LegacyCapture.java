package org.lossmeter.result;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.SettingChange;

/** Recognizes a server that release 0.4.0 started from a capture, which it did not record. */
final class LegacyCapture {
  private static final Pattern CAPTURED_ORIGIN =
      Pattern.compile("capture of \\d{4}-\\d\\d-\\d\\d, line ");

  /**
   * Each family of adapters of 0.4.0 wrote one of these lists of names into every capture, even at
   * their defaults. A file that a person wrote rarely has a whole list.
   */
  private static final List<List<String>> CAPTURED_NAMES =
      List.of(
          List.of(
              "active-defrag-max-scan-fields",
              "active-expire-effort",
              "lfu-decay-time",
              "tracking-table-max-keys"),
          List.of(
              "default_storage_engine",
              "innodb_doublewrite",
              "innodb_flush_log_at_timeout",
              "relay_log_purge",
              "relay_log_recovery"),
          List.of(
              "full_page_writes",
              "max_slot_wal_keep_size",
              "wal_receiver_timeout",
              "wal_sender_timeout",
              "wal_sync_method",
              "wal_writer_delay"));

  private LegacyCapture() {}

  static Optional<MissingInput> findMissingInput(ServerObservation server) {
    return server.captureVersion() == null
            && (citesCapture(server.replication()) || hasCapturedNames(server.configuration()))
        ? Optional.of(
            new MissingInput(
                "capture",
                "The servers ran a capture of release 0.4.0, which does not show who can confirm commits after a promotion, or which values survive a restart.",
                "a new campaign, from a capture taken with this release"))
        : Optional.empty();
  }

  private static boolean hasCapturedNames(@Nullable ConfigurationObservation configuration) {
    if (configuration == null) {
      return false;
    }
    String text =
        Stream.concat(
                configuration.lines().stream(),
                configuration.changes().stream().map(SettingChange::name))
            .collect(Collectors.joining("\n"));
    return CAPTURED_NAMES.stream().anyMatch(names -> names.stream().allMatch(text::contains));
  }

  private static boolean citesCapture(@Nullable ReplicationObservation replication) {
    return replication != null
        && replication.origin() != null
        && CAPTURED_ORIGIN.matcher(replication.origin()).find();
  }
}
