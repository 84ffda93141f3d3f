package org.lossmeter.report.campaign;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.rules.campaign.AttemptRules;

/** Words the weaknesses of a profile's evidence that do not change the campaign's verdict. */
public final class Warnings {
  private Warnings() {}

  public static List<String> listWarnings(ProfileView view) {
    ProfileSummary profile = view.getProfile();
    List<String> warnings = new ArrayList<>();
    if (profile.hasLegacyFormat()) {
      warnings.add(
          "recorded in a format before 8, which lacks the observations that a yes requires");
    }
    List<String> unknownSettings = view.getServers().listUnknownSettings();
    if (!unknownSettings.isEmpty()) {
      warnings.add(
          "the servers did not report "
              + String.join(", ", unknownSettings)
              + ", so it is not pooled with other campaigns");
    }
    view.getServers().missingInputs().stream()
        .map(MissingInput::formatRemedy)
        .distinct()
        .forEach(remedy -> warnings.add("a yes needs " + remedy));
    int repeatCount = profile.rows().stream().mapToInt(CampaignRow::repeatedSeeds).sum();
    if (repeatCount > 0) {
      warnings.add(
          formatCount(repeatCount, "trial")
              + " repeated the seed of another, and so its draws, which count once in the bound; remove seed from the campaign file");
    }
    List<AttemptEvidence> shortfalls =
        profile.listAttempts().stream()
            .filter(attempt -> !AttemptRules.isReplaceable(attempt))
            .map(AttemptSummary::evidence)
            .filter(evidence -> evidence.unsentWrites() > 0)
            .toList();
    if (!shortfalls.isEmpty()) {
      warnings.add(
          "load shortfall in %s, whose clients did not send %s of %s"
              .formatted(
                  formatCount(shortfalls.size(), "attempt"),
                  formatCount(shortfalls.stream().mapToLong(AttemptEvidence::unsentWrites).sum()),
                  formatCount(
                      shortfalls.stream().mapToLong(AttemptEvidence::scheduledWrites).sum(),
                      "scheduled write")));
    }
    return warnings.stream()
        .distinct()
        .map(text -> "Profile " + view.getName() + ": " + text + ".")
        .toList();
  }
}
