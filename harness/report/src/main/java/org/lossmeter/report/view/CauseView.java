package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.settings.TimeoutAction;

/** The wording of one explanation of loss, which all formats share. */
public record CauseView(Diagnosis.Explanation explanation) {
  private static final String UNKNOWN =
      "The recorded settings, roles, events and logs show no known mechanism.";

  private static final String CANCEL_DEPENDENCY =
      "The loss of %s depends on lossmeter's default load.on_timeout=both, under which half of the clients cancel a commit that times out. If your applications never cancel, test with load.on_timeout=close.";

  private static final Pattern SENTENCE_BOUNDARY = Pattern.compile("(?<=\\.) ");

  /** Returns the element of {@code causes} in {@code result.json}. */
  public static String summarizeExplanation(Diagnosis.Explanation explanation) {
    return new CauseView(explanation)
        .listParagraphs().stream()
            .map(Paragraph::formatLine)
            .collect(Collectors.joining(" ", "Cause: " + explanation.formatTitle() + ". ", ""));
  }

  /** Says how much of the loss depends on a default of lossmeter's; empty if none does. */
  static Paragraph describeDefaultDependency(
      List<Diagnosis.Explanation> explanations, JsonNode settings) {
    long count =
        explanations.stream()
            .filter(
                explanation ->
                    explanation.causes().stream()
                        .anyMatch(cause -> cause.mechanism() == LossMechanism.CANCELLED_COMMIT))
            .mapToLong(Diagnosis.Explanation::missingAcks)
            .sum();
    String defaultAction = TimeoutAction.BOTH.getLabel();
    boolean hasDefault =
        settings.at("/load/on_timeout").asText(defaultAction).equals(defaultAction);
    return new Paragraph(
        Paragraph.Kind.FINDING,
        "",
        count > 0 && hasDefault ? CANCEL_DEPENDENCY.formatted(formatCount(count, "write")) : "");
  }

  /**
   * @param extent how much was lost, and where
   * @param reproduction runs {@code reproduce} with {@code fix}; empty if it cannot be built
   * @param rerun runs the trial again with {@code fix}; likewise
   */
  List<Paragraph> listParagraphs(String extent, Fix fix, String reproduction, String rerun) {
    List<Paragraph> paragraphs = new ArrayList<>(List.of(Paragraph.of("Extent", extent)));
    paragraphs.addAll(listParagraphs());
    paragraphs.add(Paragraph.of("Settings", fix.describeSettings()));
    if (!fix.prerequisites().isEmpty()) {
      return paragraphs;
    }
    boolean hasFix = !fix.overrides().isEmpty();
    paragraphs.add(
        new Paragraph(Paragraph.Kind.COMMAND, hasFix ? "Test the fix" : "Reproduce", reproduction));
    paragraphs.add(
        new Paragraph(Paragraph.Kind.COMMAND, hasFix ? "Rerun with the fix" : "Rerun", rerun));
    return paragraphs;
  }

  private List<Paragraph> listParagraphs() {
    return explanation.causes().isEmpty()
        ? List.of(Paragraph.of("Observed", UNKNOWN))
        : List.of(
            joinCauses("Observed", LossCause::observed),
            joinCauses("Inferred", LossCause::inferred),
            joinCauses("Fix", LossCause::remedy));
  }

  private Paragraph joinCauses(String label, Function<LossCause, String> accessor) {
    return Paragraph.of(
        label,
        explanation.causes().stream()
            .map(accessor)
            .flatMap(SENTENCE_BOUNDARY::splitAsStream)
            .distinct()
            .collect(Collectors.joining(" ")));
  }
}
