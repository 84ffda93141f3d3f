package org.lossmeter.rules.trial;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/**
 * If the rounds end early, writes follow the read of the last one. After an unplanned event they
 * form a further round without steps, so that the event cannot change a finished round.
 */
final class TrailingRound {
  private TrailingRound() {}

  /** Returns {@code observed}, with the trailing round if it has one. */
  static Observations appendRound(Observations observed, RoleHistory history) {
    ReadObservation read = observed.getRound(observed.rounds().size()).read();
    if (read == null
        || read.name() == null
        || !hasUnplannedEvent(observed, history, read.endMillis())) {
      return observed;
    }
    List<RoundObservation> rounds =
        Stream.concat(observed.rounds().stream(), Stream.of(RoundObservation.NONE)).toList();
    return observed.withRounds(rounds);
  }

  private static boolean hasUnplannedEvent(
      Observations observed, RoleHistory history, long afterMillis) {

    return !history.listPromotions(afterMillis, Long.MAX_VALUE).isEmpty()
        || observed.roles().stream()
            .anyMatch(role -> role.role() == NodeRole.UNOBSERVED && role.millis() >= afterMillis)
        || observed.unplannedFaults().stream()
            .anyMatch(
                fault ->
                    mayAffectWrites(observed, fault)
                        && fault.overlaps(afterMillis, Long.MAX_VALUE));
  }

  /** {@link EarlyEndRules} attributes replication that stays down to the last finished round. */
  private static boolean mayAffectWrites(Observations observed, UnplannedFault fault) {
    return fault.kind() != UnplannedFault.Kind.REPLICATION_DOWN
        && !observed.topology().hasKind(fault.process(), ProcessKind.LEDGER);
  }
}
