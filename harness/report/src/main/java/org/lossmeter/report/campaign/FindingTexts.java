package org.lossmeter.report.campaign;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.report.FindingText;
import org.lossmeter.report.view.ObstacleText;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.ProfileFinding;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptChain;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.SampleRules;

/** Words the findings against zero loss. */
public final class FindingTexts {
  private FindingTexts() {}

  /** Returns everything that stands against zero loss, losses first. */
  public static List<FindingText> listFindings(List<ProfileView> views) {
    List<FindingText> texts = new ArrayList<>();
    if (views.stream().noneMatch(view -> view.getProfile().isUnderTest())) {
      texts.add(
          new FindingText(
              Verdict.INCONCLUSIVE,
              "No profile is under test: each has expect: loss or database.calibration_loss."));
    }
    for (ProfileView view : views) {
      for (ProfileFinding finding : view.getProfile().findings()) {
        Verdict verdict =
            finding.kind() == ProfileFinding.Kind.LOSS ? Verdict.LOSS : Verdict.INCONCLUSIVE;
        describeFinding(view, finding)
            .forEach(
                text ->
                    texts.add(
                        new FindingText(verdict, "Profile " + view.getName() + ": " + text + ".")));
      }
    }
    texts.sort(Comparator.comparing(FindingText::verdict));
    return texts;
  }

  private static Stream<String> describeFinding(ProfileView view, ProfileFinding finding) {
    ProfileSummary profile = view.getProfile();
    return switch (finding.kind()) {
      case LOSS ->
          profile.rows().stream()
              .filter(row -> row.totals().countWithLoss() > 0)
              .map(
                  row ->
                      Phrases.describeLoss(row.totals()) + " under " + Phrases.describeFault(row));
      case UNRESOLVED_ATTEMPTS -> describeUnresolved(profile);
      case UNCOVERED_WRITES ->
          Stream.of(
              "a harness failure left writes unverified in "
                  + formatCount(finding.count(), "round")
                  + "; each such round counts as a loss in the bound");
      case CALIBRATION_FAILED ->
          profile.listAttempts().stream()
              .filter(AttemptSummary::hasFailedCalibration)
              .map(
                  attempt ->
                      "calibration failed in "
                          + attempt.directory()
                          + ": "
                          + Phrases.describeCalibration(
                              Objects.requireNonNull(attempt.calibration())));
      case NO_CONCLUSIVE_ATTEMPT -> describeUnfinished(view);
      case CONTROL_WITHOUT_LOSS ->
          Stream.of(
              "the control never lost a write, so it does not show that its faults can cause loss");
      case NOTHING_PLANTED ->
          Stream.of("no valid attempt planted a loss, so the count is not calibrated");
      case ASYNC_REPLICATION ->
          Stream.of(
              "its primary waits for no replica, so it can never get a yes; if it is a control, give it expect: loss");
      case COMMIT_OVERRIDE -> Stream.of(new ObstacleText(view).describeOverrides());
      case MATCHING_FINDING -> Stream.of(new ObstacleText(view).describeBlockers());
    };
  }

  /** A pending trial is unfinished even if it has a conclusive attempt. */
  private static Stream<String> describeUnfinished(ProfileView view) {
    List<TrialSummary> trials = view.getProfile().trials();
    int incompleteCount =
        Lists.countMatches(
            trials, trial -> !AttemptChain.completesTrial(trial.attempts(), trial.expectation()));
    return Stream.of(
            incompleteCount == 0
                ? ""
                : "no conclusive attempt for %s of %s"
                    .formatted(
                        formatCount(incompleteCount), formatCount(trials.size(), "planned trial")),
            view.describePendingTrials())
        .filter(text -> !text.isEmpty());
  }

  private static Stream<String> describeUnresolved(ProfileSummary profile) {
    return profile.listAttempts().stream()
        .filter(AttemptRules::isUnresolved)
        .collect(
            Collectors.groupingBy(AttemptSummary::reasons, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(FindingTexts::describeAttempts);
  }

  /** {@code attempts} have the same reasons. */
  private static String describeAttempts(List<AttemptSummary> attempts) {
    AttemptSummary first = attempts.get(0);
    long upperBound =
        attempts.stream()
            .flatMap(attempt -> Stream.of(attempt.lossBounds(), attempt.evidence().roundLoss()))
            .filter(Objects::nonNull)
            .mapToLong(LossBounds::upper)
            .sum();
    return "%s ended with %s and %s, which a rerun does not cancel: %s"
        .formatted(
            formatCount(attempts.size(), "attempt"),
            first.reasons().stream().map(Reason::getLabel).collect(Collectors.joining(", ")),
            first.counts() == null
                ? "an uncounted fault"
                : "loss bounds of 0 to " + formatCount(upperBound),
            describeCauses(first));
  }

  /** Returns the details of the reasons that keep the rounds of {@code attempt} in the sample. */
  private static String describeCauses(AttemptSummary attempt) {
    List<String> details = attempt.reasonDetails();
    List<String> causes =
        IntStream.range(0, Math.min(details.size(), attempt.reasons().size()))
            .filter(index -> SampleRules.mayHideLoss(attempt.reasons().get(index)))
            .mapToObj(details::get)
            .toList();
    return String.join("; ", causes.isEmpty() ? details : causes)
        + " ("
        + attempt.directory()
        + ")";
  }
}
