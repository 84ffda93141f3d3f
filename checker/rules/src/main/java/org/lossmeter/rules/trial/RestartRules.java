package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Optional;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Decides whether the intermediate read of a restarted primary counts. Delayed acks of the node's
 * former process can cause such a read although the restart served no client.
 */
record RestartRules(RoundRules round, RoleHistory history) {
  enum Decision {
    COUNTED,
    /** The acks that the read lacks raise only the upper bound. */
    UNDECIDED,
    /** The primary was replaced before it served a client. */
    DISCARDED
  }

  Decision decideRead(ReadObservation read) {
    Rounds rounds = round.rounds();
    // The check of a running round has no steps.
    Optional<Long> faultMillis =
        round.observed().findFirstInjection().map(StepObservation::startMillis);
    long fromMillis = faultMillis.orElseGet(round::findStartMillis);
    Tenure restart = findRestart(fromMillis, read).orElse(null);
    if (restart == null || (faultMillis.isPresent() && hasLaterWrites(restart))) {
      return Decision.COUNTED;
    }
    if (round.observed().read() == null && !rounds.hasFinalRead()) {
      return Decision.UNDECIDED;
    }
    List<Tenure> tenures = history.listTenures(fromMillis, round.observed().findEndMillis());
    if (tenures.get(tenures.size() - 1).getNode().equals(read.node())) {
      return Decision.COUNTED;
    }
    return mayHaveServedEarlierWrites(restart, fromMillis)
        ? Decision.UNDECIDED
        : Decision.DISCARDED;
  }

  private Optional<Tenure> findRestart(long fromMillis, ReadObservation read) {
    List<Tenure> tenures = history.listTenures(fromMillis, read.startMillis());
    if (tenures.size() < 2) {
      return Optional.empty();
    }
    Tenure former = tenures.get(tenures.size() - 2);
    return Optional.of(tenures.get(tenures.size() - 1))
        .filter(
            tenure ->
                former.getNode().equals(read.node()) && !history.isContinuous(former, tenure));
  }

  /** Returns whether the markers allow that a possible ack was sent after {@code restart} began. */
  private boolean hasLaterWrites(Tenure restart) {
    Rounds rounds = round.rounds();
    IdentitySet writes =
        rounds
            .recording
            .outcomes()
            .getAcks(restart.getNode())
            .union(rounds.recording.outcomes().findUnattributedWrites());
    IdentitySet untilRoundEnd =
        Optional.ofNullable(round.observed().read())
            .map(ReadObservation::name)
            .flatMap(rounds::findCut)
            .map(writes::intersect)
            .orElse(writes);
    return !new TenureAcks(round, history).excludeEarlierWrites(untilRoundEnd, restart).isEmpty();
  }

  /**
   * A write up to a step's marker still reaches {@code restart} if a proxy queued it, or if the
   * marker was late. The latter needs a new connection.
   */
  private boolean mayHaveServedEarlierWrites(Tenure restart, long faultMillis) {
    long earliestMillis = Math.max(faultMillis, history.findEarliestStart(restart));
    long endMillis = round.observed().findEndMillis();
    return new TenureAcks(round, history).hasProxy()
        || round.rounds().listAckRuns(restart.getNode()).stream()
            .filter(run -> run.newConnection() && run.startMillis() <= endMillis)
            .anyMatch(
                run -> run.startMillis() >= earliestMillis - RoleHistory.MAX_ACK_DELAY_MILLIS);
  }
}
