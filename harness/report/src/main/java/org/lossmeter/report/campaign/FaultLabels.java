package org.lossmeter.report.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import org.lossmeter.common.Lists;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.settings.reader.FaultReader;

/** Distinguishes the faults of one type by their settings. */
public record FaultLabels(Map<String, JsonNode> settingsByDigest) {
  private static final String STEPS_KEY = "steps";

  /** The settings that say what a fault does, and not when or how often. */
  private static final List<String> ACTION_KEYS = List.of("direction", "duration", STEPS_KEY);

  /** Sets {@link CampaignRow#faultLabel} in the rows of {@code profiles}. */
  public List<ProfileSummary> addLabels(List<ProfileSummary> profiles) {
    Map<String, String> labelsByDigest = new HashMap<>();
    Lists.groupBy(
            profiles.stream().flatMap(profile -> profile.rows().stream()).toList(),
            CampaignRow::fault)
        .values()
        .forEach(rows -> labelsByDigest.putAll(createLabels(rows)));
    return profiles.stream()
        .map(
            profile ->
                profile.withRows(
                    profile.rows().stream()
                        .map(row -> row.withFaultLabel(labelsByDigest.get(row.settingsDigest())))
                        .toList()))
        .toList();
  }

  /** Returns labels by settings digest for {@code rows}, which have one fault type. */
  private Map<String, String> createLabels(List<CampaignRow> rows) {
    Set<String> keys = listDifferingKeys(rows);
    // A control usually runs the same fault for fewer rounds.
    keys.retainAll(ACTION_KEYS);
    Lists.groupBy(rows, row -> List.of(row.profile(), String.valueOf(row.variant())))
        .values()
        .forEach(profileRows -> keys.addAll(listDifferingKeys(profileRows)));
    if (keys.isEmpty()) {
      return Map.of();
    }
    Map<String, Integer> numbersBySteps = new HashMap<>();
    Map<String, String> labels = new HashMap<>();
    for (CampaignRow row : rows) {
      Map<String, String> values = readValues(row);
      StringJoiner label = new StringJoiner(", ", row.fault() + " (", ")");
      for (String key : keys) {
        String value = values.getOrDefault(key, "default");
        if (key.equals(STEPS_KEY)) {
          numbersBySteps.putIfAbsent(value, numbersBySteps.size() + 1);
          label.add("schedule " + numbersBySteps.get(value));
        } else {
          label.add(key + "=" + value);
        }
      }
      labels.put(row.settingsDigest(), label.toString());
    }
    return labels;
  }

  private Set<String> listDifferingKeys(List<CampaignRow> rows) {
    List<Map<String, String>> faults = rows.stream().map(this::readValues).toList();
    Set<String> keys = new TreeSet<>();
    faults.forEach(values -> keys.addAll(values.keySet()));
    keys.removeIf(key -> faults.stream().map(values -> values.get(key)).distinct().count() == 1);
    return keys;
  }

  /** Omits a preset's steps, which follow from the other settings of the fault and its profile. */
  private Map<String, String> readValues(CampaignRow row) {
    Map<String, String> values =
        RecordedSettings.flattenSettings(
            RecordedSettings.findSettings(row, settingsByDigest).path("fault"));
    values.putIfAbsent("direction", "outbound");
    if (FaultReader.isPreset(row.fault())) {
      values.remove(STEPS_KEY);
    }
    return values;
  }
}
