package org.lossmeter.report.comparison;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.result.CampaignTotals;

/** Words a comparison as the changes since an earlier campaign. */
public final class ChangeText {
  private static final String NOT_POOLED = "; different settings are not pooled.";

  private ChangeText() {}

  /** Returns a sentence for each changed loss and value, and for each clear change of a timing. */
  public static List<String> listSentences(ProfileComparison profile) {
    List<String> sentences = new ArrayList<>();
    if (profile.a() != null && !profile.a().profile().equals(profile.findProfileName())) {
      sentences.add("The profile under test was " + profile.a().profile() + ".");
    }
    profile.faults().forEach(fault -> describeLossChange(fault).ifPresent(sentences::add));
    profile.changes().forEach(change -> sentences.add(describeValueChange(change)));
    sentences.addAll(describeTimingChanges(profile));
    return sentences;
  }

  static List<String> describeTimingChanges(ProfileComparison profile) {
    return Measure.listTimings(profile).stream()
        .filter(Measure::isNotable)
        .map(Measure::describeChange)
        .toList();
  }

  static Optional<String> describeLossChange(ProfileComparison.Fault fault) {
    ProfileComparison.FaultSide a = fault.a();
    ProfileComparison.FaultSide b = fault.b();
    if (b == null) {
      return Optional.of(
          "The fault " + fault.fault() + " did not run; previously " + describeLoss(a) + ".");
    }
    if (a != null && ((isClean(a) && isClean(b)) || describeLoss(a).equals(describeLoss(b)))) {
      return Optional.empty();
    }
    return Optional.of(
        "Under %s, %s; previously %s.".formatted(fault.fault(), describeLoss(b), describeLoss(a)));
  }

  static String describeLoss(ProfileComparison.@Nullable FaultSide side) {
    if (side == null) {
      return "not run";
    }
    return Phrases.describeLoss(side.totals())
        + (side.unrecoveredRounds() == 0
            ? ""
            : ", and writes never resumed in "
                + Numbers.formatCount(side.unrecoveredRounds(), "round"));
  }

  static String formatValue(@Nullable String value) {
    return Objects.requireNonNullElse(value, "unset");
  }

  private static boolean isClean(ProfileComparison.FaultSide side) {
    CampaignTotals totals = side.totals();
    return totals.countConclusive() > 0
        && totals.countWithLoss() + totals.unresolvedAttempts() + side.unrecoveredRounds() == 0;
  }

  private static String describeValueChange(ValueChange change) {
    String name = change.name();
    String values = " changed from " + formatValue(change.a()) + " to " + formatValue(change.b());
    return switch (change.kind()) {
      case SETTING -> "The setting " + name + values + NOT_POOLED;
      case SERVER -> "The servers' " + name + values + NOT_POOLED;
      case SERVER_FILE -> "In the servers' files, " + name + values + NOT_POOLED;
      case CLIENTS -> "The clients' " + name + values + NOT_POOLED;
      case BUILD -> "The build" + values + "; different builds are not pooled.";
      case CAMPAIGN ->
          name.equals("correlation")
              ? "The assumed correlation" + values + "; a pool uses the highest."
              : "The setting " + name + values + ".";
    };
  }
}
