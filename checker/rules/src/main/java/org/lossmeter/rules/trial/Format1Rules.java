package org.lossmeter.rules.trial;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.FailoverEvidence;
import org.lossmeter.recording.LoadEvidence;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;

/**
 * The rules for a format 1 recording, which holds the controller's summaries and no observations.
 */
final class Format1Rules {
  private Format1Rules() {}

  static void checkEvidence(TrialRecord trial, Counts counts, Map<Reason, String> reasons) {
    StepRules.checkFault(trial.faultEvidence(), reasons);
    checkFailover(trial.failover(), reasons);
    checkLoad(trial.load(), counts, reasons);
  }

  private static void checkFailover(
      @Nullable FailoverEvidence failover, Map<Reason, String> reasons) {
    if (failover == null) {
      reasons.put(Reason.NO_FAILOVER, "the recording has no failover evidence");
    } else if (failover.newTerm() <= failover.oldTerm()) {
      reasons.put(
          Reason.NO_FAILOVER,
          "no node was promoted: "
              + failover.newPrimary()
              + " is primary in term "
              + failover.newTerm());
    } else if (!failover.newPrimaryAcknowledged()) {
      reasons.put(
          Reason.NO_FAILOVER, failover.newPrimary() + " was promoted but acknowledged no write");
    }
  }

  private static void checkLoad(
      @Nullable LoadEvidence load, Counts counts, Map<Reason, String> reasons) {
    if (load == null) {
      reasons.put(Reason.UNDER_LOAD, "the recording has no load evidence");
      return;
    }
    if (load.acknowledgedBeforeFault() <= 0 || counts.countAcknowledged() == 0) {
      reasons.put(Reason.NO_ACKS_BEFORE_FAULT, "no write was acknowledged before the fault");
    }
    LoadRules.checkOffered(load.windowOfferedSlots(), load.windowScheduledSlots(), reasons);
  }
}
