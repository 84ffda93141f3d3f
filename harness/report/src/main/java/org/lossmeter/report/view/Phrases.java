package org.lossmeter.report.view;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Expectation;
import org.lossmeter.rules.campaign.SampleRules;

/** Wording and number formats shared by all report formats. */
public final class Phrases {
  /**
   * Stands in for every figure of a row without a conclusive attempt, which must never read as 0.
   */
  public static final String NO_EVIDENCE = "no evidence";

  private static final int MAX_LISTED_NAMES = 4;

  private static final MathContext PERCENT_PRECISION = new MathContext(3, RoundingMode.CEILING);
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cs}\\x{FFFE}\\x{FFFF}]");

  private Phrases() {}

  /**
   * Formats a probability to three significant digits, rounded up so that a bound stays a bound.
   */
  public static String formatPercent(double probability) {
    return BigDecimal.valueOf(probability)
            .movePointRight(2)
            .round(PERCENT_PRECISION)
            .stripTrailingZeros()
            .toPlainString()
        + "%";
  }

  /**
   * Returns, for example, {@code 12 lost in 2 of 25 failovers}, or {@code 0 to 40 lost in 3
   * failovers, 1 unresolved attempt}.
   */
  public static String describeLoss(CampaignTotals totals) {
    String unresolved = describeUnresolved(totals).map(text -> ", " + text).orElse("");
    if (totals.lossBounds() != null && hasOnlyUnknownLoss(totals)) {
      return "%s lost in %s, unknown in %s%s"
          .formatted(
              formatBounds(totals.lossBounds()),
              describeRounds(totals),
              Numbers.formatCount(totals.unboundedAttempts(), "attempt"),
              unresolved);
    }
    if (totals.roundLoss() != null) {
      unresolved +=
          "; "
              + formatLoss(totals.roundLoss(), /* hasUpperBound= */ false)
              + " of them in "
              + (totals.uncollectedAttempts() > 0 ? "unfinished" : "invalid")
              + " attempts";
    }
    if (totals.lossBounds() == null) {
      return NO_EVIDENCE + unresolved;
    }
    return formatLoss(totals.lossBounds(), totals.hasUpperBound())
        + " lost in "
        + describeRounds(totals)
        + unresolved;
  }

  /** Returns whether conclusive rounds lost nothing, and only other attempts' loss is unbounded. */
  static boolean hasOnlyUnknownLoss(CampaignTotals totals) {
    return !totals.hasUpperBound()
        && totals.countConclusive() > 0
        && LossBounds.ZERO.add(totals.lossBounds()).lower() == 0;
  }

  /**
   * Returns, for example, {@code 2 of 25 failovers} if two lost writes, or else {@code 25
   * failovers}.
   */
  static String describeRounds(CampaignTotals totals) {
    return (totals.countWithLoss() > 0 ? Numbers.formatCount(totals.countWithLoss()) + " of " : "")
        + describeSamples(totals.failovers(), totals.recoveries());
  }

  /** Returns one number if the bounds are equal, else {@code LOWER to UPPER}. */
  public static String formatBounds(LossBounds bounds) {
    return Numbers.formatCount(bounds.lower())
        + (bounds.upper() > bounds.lower() ? " to " + Numbers.formatCount(bounds.upper()) : "");
  }

  /** Formats the loss of {@code rounds}. It has no upper bound if one of them is not finished. */
  public static String formatLoss(List<RoundFindings> rounds) {
    return formatLoss(
        RoundFindings.sumLossBounds(rounds), rounds.stream().allMatch(RoundFindings::finished));
  }

  /** Returns, for example, {@code 1 write}, {@code 3 to 7 writes} or {@code at least 3 writes}. */
  static String formatLoss(CampaignTotals totals, String noun) {
    LossBounds bounds = LossBounds.ZERO.add(totals.lossBounds());
    boolean bounded = totals.hasUpperBound() || hasOnlyUnknownLoss(totals);
    long lastNumber = bounded ? bounds.upper() : bounds.lower();
    return formatLoss(bounds, bounded)
        + (bounded || lastNumber > 0 ? " " : " of ")
        + noun
        + (lastNumber == 1 ? "" : "s");
  }

  public static String formatLoss(LossBounds bounds, boolean hasUpperBound) {
    if (hasUpperBound) {
      return formatBounds(bounds);
    }
    return bounds.lower() == 0
        ? "an unknown number"
        : "at least " + Numbers.formatCount(bounds.lower());
  }

  static Optional<String> describeUnresolved(CampaignTotals totals) {
    return totals.unresolvedAttempts() == 0
        ? Optional.empty()
        : Optional.of(Numbers.formatCount(totals.unresolvedAttempts(), "unresolved attempt"));
  }

  /** Returns, for example, {@code the fault pause} or {@code 2 faults (kill-9, pause)}. */
  static String describeFaults(List<String> faults) {
    if (faults.size() == 1) {
      return "the fault " + faults.get(0);
    }
    return faults.size() + " faults (" + joinNames(faults) + ")";
  }

  /** Returns, for example, {@code a, b, c, d and 2 more}. */
  public static String joinNames(List<String> names) {
    int omittedCount = names.size() - MAX_LISTED_NAMES;
    return names.stream().limit(MAX_LISTED_NAMES).collect(Collectors.joining(", "))
        + (omittedCount > 0 ? " and " + Numbers.formatCount(omittedCount) + " more" : "");
  }

  /** Joins those of {@code sentences} that are not empty. */
  static String joinSentences(String... sentences) {
    return Stream.of(sentences).filter(text -> !text.isEmpty()).collect(Collectors.joining(" "));
  }

  /** Returns, for example, {@code 22 failovers and 3 recoveries}. */
  public static String describeSamples(long failoverCount, long recoveryCount) {
    String failovers = Numbers.formatCount(failoverCount, "failover");
    if (recoveryCount == 0) {
      return failovers;
    }
    return (failoverCount == 0 ? "" : failovers + " and ")
        + Numbers.formatCount(recoveryCount)
        + (recoveryCount == 1 ? " recovery" : " recoveries");
  }

  public static String formatMillis(long millis) {
    return Numbers.formatMicros(1000 * millis);
  }

  /** Formats {@code value} without an exponent or trailing zeros. */
  public static String formatDecimal(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  public static String formatProfile(String name, @Nullable Integer variant) {
    return variant == null ? name : name + " (variant " + variant + ")";
  }

  /** Returns what the clients do, as a clause without a subject. */
  public static String describeContract(CommitContract contract) {
    return "%stake %s as the ack, %s a commit that times out, and %s%s"
        .formatted(
            contract.commitLevel() == null ? "" : "commit with " + contract.commitLevel() + ", ",
            contract.confirmation() == null
                ? "the write's own reply"
                : "the reply to " + contract.confirmation(),
            contract.cancelsOnTimeout() ? "cancel" : "do not cancel",
            contract.retryCount() == 0
                ? "never retry"
                : "retry up to " + Numbers.formatCount(contract.retryCount(), "time"),
            contract.application() == null
                ? ""
                : ", beside the application " + contract.application());
  }

  public static String describeFault(CampaignRow row) {
    return row.formatFault() + (row.unplannedDatabaseFault() ? " + unplanned fault" : "");
  }

  public static String describeExpectation(Expectation expectation) {
    return switch (expectation) {
      case ZERO_LOSS -> "under test";
      case LOSS -> "control";
      case CALIBRATION -> "calibration";
    };
  }

  public static String describeCalibration(CalibrationOutcome outcome) {
    return String.format(
        Locale.ROOT,
        "of %,d planted writes, %,d are lost, %,d indeterminate and %,d misclassified; %,d other writes are lost",
        outcome.planted(),
        outcome.plantedLost(),
        outcome.plantedIndeterminate(),
        outcome.plantedMisclassified(),
        outcome.unplantedLost());
  }

  /** Returns {@code label: detail} for each reason. The lists are parallel. */
  public static List<String> describeReasons(List<Reason> reasons, List<String> details) {
    return IntStream.range(0, reasons.size())
        .mapToObj(index -> reasons.get(index).getLabel() + ": " + details.get(index))
        .toList();
  }

  /** Returns the labels of those {@code reasons} that may hide a loss, or else of all. */
  public static String describeUnresolvedReasons(List<Reason> reasons) {
    List<Reason> hiding = reasons.stream().filter(SampleRules::mayHideLoss).toList();
    return (hiding.isEmpty() ? reasons : hiding)
        .stream().map(Reason::getLabel).distinct().collect(Collectors.joining(", "));
  }

  /** Replaces line breaks, terminal escapes and characters that XML forbids with spaces. */
  public static String replaceUnprintable(String text) {
    return UNPRINTABLE.matcher(text).replaceAll(" ");
  }
}
