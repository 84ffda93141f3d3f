package org.lossmeter.rules.trial;

import org.lossmeter.recording.FailoverEvidence;
import org.lossmeter.recording.LoadEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.result.Counts;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/** The rules for format 1, which holds the controller's summaries and no observations. */
final class Format1Rules {
  private Format1Rules() {}

  static void checkEvidence(TrialRecord trial, Counts counts, Reasons reasons) {
    RoundRules.checkFault(trial.faultEvidence(), reasons);
    FailoverEvidence failover = trial.failover();
    if (failover == null) {
      reasons.add(ReasonDetail.NO_FAILOVER_EVIDENCE);
    } else if (failover.newTerm() <= failover.oldTerm()) {
      reasons.add(ReasonDetail.SAME_TERM, failover.newPrimary(), failover.newTerm());
    } else if (!failover.newPrimaryAcknowledged()) {
      reasons.add(ReasonDetail.NO_ACK_AFTER_PROMOTION, failover.newPrimary());
    }
    LoadEvidence load = trial.load();
    if (load == null) {
      reasons.add(ReasonDetail.LOAD_UNOBSERVED);
      return;
    }
    if (load.acknowledgedBeforeFault() <= 0 || counts.countAcknowledged() == 0) {
      reasons.add(ReasonDetail.NO_EARLIER_ACK);
    }
    LoadRules.checkOffered(load.windowOfferedSlots(), load.windowScheduledSlots(), reasons);
  }
}
