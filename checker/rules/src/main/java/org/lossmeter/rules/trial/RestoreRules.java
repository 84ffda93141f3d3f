package org.lossmeter.rules.trial;

import java.util.List;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/** Decides whether the damage that a restore found is the database's own. */
public final class RestoreRules {
  private RestoreRules() {}

  static void checkRestore(RoundObservation round, Reasons reasons) {
    for (RestoreObservation damage : listUnexplainedDamage(round)) {
      if (damage.kind() == RestoreObservation.Kind.UNREADABLE) {
        reasons.add(ReasonDetail.NODE_UNREADABLE, damage.node(), damage.detail());
      } else {
        String rows =
            damage.rowCount() == 0 ? "rows" : Numbers.formatCount(damage.rowCount(), "row");
        reasons.add(ReasonDetail.NODE_LACKS_ROWS, damage.node(), rows);
      }
    }
  }

  /** Returns the damage to nodes whose disk no step of {@code round} changed on purpose. */
  static List<RestoreObservation> listUnexplainedDamage(RoundObservation round) {
    return round.restore().stream()
        .filter(
            observation -> observation.kind().isDamage() && !wasWiped(round, observation.node()))
        .toList();
  }

  private static boolean wasWiped(RoundObservation round, String node) {
    return round.steps().stream()
        .anyMatch(
            step ->
                step.action().equals("wipe")
                    && !step.wasSkipped()
                    && step.targets().contains(node)
                    && hasAffected(step, node));
  }

  /** A confirmed step has no effects if its agent did not reply when they were collected. */
  private static boolean hasAffected(StepObservation step, String node) {
    return step.effects().isEmpty()
        ? step.status() == StepObservation.Status.APPLIED
        : step.countEffects(node) > 0;
  }
}
