package org.lossmeter.rules.trial;

import org.lossmeter.recording.observation.CutSkew;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/** A machine that loses power late goes on syncing writes that an instant cut would have lost. */
final class PowerCutRule {
  private static final long MAX_SKEW_MICROS = 5_000;

  private PowerCutRule() {}

  /** The round trips to distant machines prove too little, so their wall clocks count too. */
  static void checkStep(StepObservation step, Reasons reasons) {
    CutSkew skew = step.cutSkew();
    long skewMicros = skew == null ? 0 : Math.min(skew.boundMicros(), skew.wallClockMicros());
    if (skewMicros > MAX_SKEW_MICROS) {
      reasons.add(ReasonDetail.POWER_CUT_SKEWED, step.name(), (skewMicros + 999) / 1000);
    }
  }
}
