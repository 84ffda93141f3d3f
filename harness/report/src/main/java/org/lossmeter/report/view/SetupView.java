package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.ObservedSetup;

/**
 * Words what the servers ran, for the lines beside an answer or a verdict.
 *
 * @param settings the recorded trial settings
 * @param setup null if the servers' replication was not observed
 */
record SetupView(JsonNode settings, @Nullable ObservedSetup setup) {
  private static final String NEVER = "never";

  /** Names the database, and the stated replication unless it was observed. */
  String describeDatabase() {
    return RecordedSettings.describeDatabase(settings, /* withReplication= */ setup == null);
  }

  /** Says that the user's server settings let commits skip the replicas; empty if they do not. */
  Paragraph describeUnsafeReplication() {
    String text = "";
    if (setup != null && setup.replication().origin() != null) {
      ReplicationObservation replication = setup.replication();
      if (replication.waitCount() == 0) {
        text = "Your configuration runs async replication (%s).".formatted(replication.origin());
      } else if (!replication.fallbackTimeout().equals(NEVER)) {
        text =
            "Your configuration falls back to async replication after %s (%s)."
                .formatted(replication.fallbackTimeout(), replication.origin());
      }
    }
    return new Paragraph(Paragraph.Kind.FINDING, "", text);
  }

  /** Returns the observed replication and every setting that lossmeter changed. */
  List<Paragraph> listNotes() {
    if (setup == null) {
      return List.of();
    }
    StringJoiner required = new StringJoiner("; ", "", ".").setEmptyValue("");
    StringJoiner isolated = new StringJoiner(", ", "", ".").setEmptyValue("");
    StringJoiner unread = new StringJoiner(", ", "", ".").setEmptyValue("");
    for (SettingChange change : setup.settingChanges()) {
      if (change.kind() == SettingChange.Kind.ISOLATION) {
        isolated.add(change.name());
      } else if (change.kind() == SettingChange.Kind.UNREAD) {
        unread.add(change.name());
      } else {
        required.add(
            "%s from %s to %s"
                .formatted(
                    change.name(),
                    formatValue(change.userValue()),
                    formatValue(change.trialValue())));
      }
    }
    return List.of(
        new Paragraph(
            Paragraph.Kind.NOTE, "Observed replication", describeReplication(setup.replication())),
        new Paragraph(Paragraph.Kind.NOTE, "Changed by lossmeter", required.toString()),
        new Paragraph(Paragraph.Kind.NOTE, "Replaced to isolate the trial", isolated.toString()),
        new Paragraph(Paragraph.Kind.NOTE, "Unreadable, so not applied", unread.toString()));
  }

  private static String describeReplication(ReplicationObservation replication) {
    return "%s, wait_count=%s%s, ack_point=%s."
        .formatted(
            replication.mode(),
            replication.waitCount(),
            replication.waitCount() == 0
                ? ""
                : ", fallback_timeout=" + replication.fallbackTimeout(),
            replication.ackPoint());
  }

  private static String formatValue(@Nullable String value) {
    return value == null || value.isEmpty() ? "unset" : value;
  }
}
