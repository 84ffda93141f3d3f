package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Diagnosis;

/**
 * The wording of one explanation of loss, which all formats share.
 *
 * @param paragraphs text by label, in order
 * @param overrides the settings that the remedy changes
 * @param command runs the largest loss again with {@code overrides}; null if it cannot be built
 */
public record CauseView(
    String title,
    Map<String, String> paragraphs,
    List<String> overrides,
    @Nullable String command) {
  private static final String UNKNOWN =
      "The recorded settings, roles, events and logs show no known mechanism.";

  /** {@code extent} says how much was lost, and where. */
  static CauseView of(
      Diagnosis diagnosis,
      Diagnosis.Explanation explanation,
      String extent,
      JsonNode settings,
      long seed,
      @Nullable String attemptId) {
    Map<String, String> current = RecordedSettings.flattenSettings(settings);
    List<String> overrides =
        explanation.causes().stream()
            .flatMap(cause -> cause.overrides().stream())
            .distinct()
            .filter(override -> !RecordedSettings.isInForce(override, current))
            .toList();
    Map<String, String> paragraphs = new LinkedHashMap<>(Map.of("Extent", extent));
    paragraphs.putAll(listParagraphs(explanation));
    if (!overrides.isEmpty()) {
      paragraphs.merge(
          "Fix", " In lossmeter, set " + String.join(", ", overrides) + ".", String::concat);
    }
    int round = explanation.rounds().get(0);
    return new CauseView(
        explanation.formatTitle(),
        paragraphs,
        overrides,
        RerunCommand.of(settings, seed, diagnosis)
            .map(
                command ->
                    command
                        .selectRound(round)
                        .addOverrides(overrides)
                        .formatCommand("test-" + attemptId + "-" + round))
            .orElse(null));
  }

  /** Returns the element of {@code causes} in {@code result.json}. */
  public static String summarizeExplanation(Diagnosis.Explanation explanation) {
    return "Cause: "
        + explanation.formatTitle()
        + ". "
        + String.join(" ", formatLines(listParagraphs(explanation)));
  }

  public String getCommandLabel() {
    return overrides.isEmpty() ? "Reproduce" : "Test the fix";
  }

  /** Returns each paragraph, and then the command, after its label. */
  public List<String> listLines() {
    List<String> lines = new ArrayList<>(formatLines(paragraphs));
    if (command != null) {
      lines.add(getCommandLabel() + ": " + command);
    }
    return lines;
  }

  CauseView addParagraph(String label, String text) {
    Map<String, String> extended = new LinkedHashMap<>(paragraphs);
    extended.put(label, text);
    return new CauseView(title, extended, overrides, command);
  }

  private static Map<String, String> listParagraphs(Diagnosis.Explanation explanation) {
    if (explanation.causes().isEmpty()) {
      return Map.of("Observed", UNKNOWN);
    }
    Map<String, String> paragraphs = new LinkedHashMap<>();
    BinaryOperator<String> join = (earlier, later) -> earlier + " " + later;
    for (LossCause cause : explanation.causes()) {
      paragraphs.merge("Observed", cause.observed(), join);
      paragraphs.merge("Inferred", cause.inferred(), join);
      paragraphs.merge("Fix", cause.remedy(), join);
    }
    return paragraphs;
  }

  private static List<String> formatLines(Map<String, String> paragraphs) {
    return paragraphs.entrySet().stream()
        .map(entry -> entry.getKey() + ": " + entry.getValue())
        .toList();
  }
}
