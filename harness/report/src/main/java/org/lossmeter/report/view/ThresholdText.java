package org.lossmeter.report.view;

import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ThresholdCheck;

/** Words the result of a threshold. */
public final class ThresholdText {
  private ThresholdText() {}

  public static String describeCheck(ThresholdCheck check) {
    CampaignRow row = check.worstRow();
    return Phrases.replaceUnprintable(
        "Threshold %s for profile %s: %s %s under %s, and the limit is %s."
            .formatted(
                check.passed() ? "passed" : "failed",
                Phrases.formatProfile(row.profile(), row.variant()),
                check.threshold().name(),
                describeValue(check.valueMicros()),
                row.formatFault(),
                Numbers.formatMicros(check.threshold().limitMicros())));
  }

  private static String describeValue(@Nullable Long micros) {
    if (micros == null) {
      return "was not measured";
    }
    return micros == ThresholdCheck.UNBOUNDED
        ? "is unbounded, because writes never resumed"
        : "is " + Numbers.formatMicros(micros);
  }
}
