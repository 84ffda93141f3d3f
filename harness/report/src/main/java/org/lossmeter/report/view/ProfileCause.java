package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.lossmeter.common.Numbers;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;

/**
 * All of a profile's losses that have the same mechanisms, explained by the {@code worst} attempt.
 */
public record ProfileCause(ProfileView profile, AttemptSummary worst, CauseView cause) {
  private record Loss(
      TrialSummary trial, AttemptSummary attempt, Diagnosis.Explanation explanation) {}

  /** Returns those of the profiles under test first, and the largest first within a profile. */
  public static List<ProfileCause> listCauses(
      List<ProfileView> views, Map<String, JsonNode> settingsByDigest) {
    List<ProfileCause> causes = new ArrayList<>();
    for (ProfileView view : views) {
      Map<String, List<Loss>> lossesByTitle = new TreeMap<>();
      for (TrialSummary trial : view.getProfile().trials()) {
        for (AttemptSummary attempt : trial.attempts()) {
          attempt
              .diagnosis()
              .explanations()
              .forEach(
                  explanation ->
                      lossesByTitle
                          .computeIfAbsent(explanation.formatTitle(), absent -> new ArrayList<>())
                          .add(new Loss(trial, attempt, explanation)));
        }
      }
      lossesByTitle.values().stream()
          .filter(losses -> view.getProfile().expectation() != Expectation.CALIBRATION)
          .sorted(Comparator.comparingLong(losses -> -countMissingAcks(losses)))
          .forEach(losses -> causes.add(describeLosses(view, losses, views, settingsByDigest)));
    }
    causes.sort(Comparator.comparing(cause -> !cause.profile.getProfile().isUnderTest()));
    return causes;
  }

  public String formatHeading() {
    return "Profile "
        + profile.getName()
        + (profile.getProfile().isUnderTest() ? "" : " (control)")
        + ": "
        + cause.title();
  }

  private static ProfileCause describeLosses(
      ProfileView view,
      List<Loss> losses,
      List<ProfileView> views,
      Map<String, JsonNode> settingsByDigest) {
    Loss worst =
        Collections.min(
            losses, Comparator.comparing(Loss::explanation, Diagnosis.Explanation.LARGEST_FIRST));
    List<String> faults = losses.stream().map(loss -> loss.trial().fault()).distinct().toList();
    int roundCount = losses.stream().mapToInt(loss -> loss.explanation().rounds().size()).sum();
    String extent =
        "%s in %s, under %s.%s"
            .formatted(
                Numbers.formatCount(countMissingAcks(losses), "acknowledged write"),
                Numbers.formatCount(roundCount, "round"),
                String.join(", ", faults),
                roundCount == 1
                    ? ""
                    : " The observations are from round %s of the worst %s trial."
                        .formatted(worst.explanation().rounds().get(0), worst.trial().fault()));
    CauseView cause =
        CauseView.of(
            worst.attempt().diagnosis(),
            worst.explanation(),
            extent,
            Objects.requireNonNull(settingsByDigest.get(worst.trial().settingsDigest())),
            worst.attempt().evidence().seed(),
            worst.attempt().attemptId());
    return new ProfileCause(
        view,
        worst.attempt(),
        cause.overrides().isEmpty()
            ? cause
            : cause.addParagraph(
                "Cost of the fix",
                new FixCost(view, cause.overrides(), faults).describeCost(views)));
  }

  private static long countMissingAcks(List<Loss> losses) {
    return losses.stream().mapToLong(loss -> loss.explanation().missingAcks()).sum();
  }
}
