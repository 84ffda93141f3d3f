package org.lossmeter.report.view;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.LegacyOrigin;
import org.lossmeter.result.Verdict;

/** The sentences that say where the result of an imported recording comes from. */
public final class LegacyText {
  private LegacyText() {}

  public static String describeOrigin(LegacyOrigin origin) {
    String recount =
        "Recording format " + origin.formatVersion() + ": the counts are recomputed, and ";
    if (origin.judgedBy() != null) {
      return recount
          + "the verdicts and bounds are those of lossmeter "
          + origin.judgedBy()
          + ". They never support a yes.";
    }
    return recount
        + "the evidence is not judged again, so more writes may be lost than the upper bound shows. "
        + switch (origin.storedResult()) {
          case MATCHES, CORRECTED -> "The stored result was " + describeStoredResult(origin) + ".";
          case DIFFERS -> "The stored result.json differs from the recount.";
          case MISSING -> "There is no stored result.json.";
        };
  }

  /** Returns, for example, {@code loss with bounds 3 to 7}. */
  public static String describeResult(Verdict verdict, @Nullable LossBounds bounds) {
    return verdict.getLabel()
        + (bounds == null
            ? ""
            : " with bounds "
                + Numbers.formatCount(bounds.lower())
                + " to "
                + Numbers.formatCount(bounds.upper()));
  }

  public static String describeStoredResult(LegacyOrigin origin) {
    return describeResult(
        Objects.requireNonNull(origin.storedVerdict()), origin.storedLossBounds());
  }
}
