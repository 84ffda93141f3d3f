package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.result.WriteClass;

/**
 * Decides in which rounds a failed worker is the only cause of absent uncovered writes. A worker
 * that fails leaves the last writes of each client without an outcome. Any other uncovered write
 * was recorded as such by a running worker, for example because the application did not answer.
 */
final class WorkerFailures {
  private final Rounds rounds;
  private final Observations observed;
  private final ClientSlots slots;
  private final IdentitySet covered;

  private WorkerFailures(Rounds rounds, IdentitySet uncovered) {
    this.rounds = rounds;
    observed = rounds.observations;
    slots = ClientSlots.of(rounds.recording.trial().settings());
    covered = rounds.recording.outcomes().getIssued().subtract(uncovered);
  }

  /** Returns the numbers of those rounds. */
  static List<Integer> listExplainedRounds(Rounds rounds, Classification classes) {
    IdentitySet uncovered = classes.getIdentities(Outcome.UNCOVERED);
    IdentitySet absent = uncovered.intersect(classes.getIdentities(WriteClass.INDETERMINATE));
    if (absent.isEmpty()) {
      return List.of();
    }
    WorkerFailures failures = new WorkerFailures(rounds, uncovered);
    List<IdentitySet> absentByRound = rounds.splitByRound(absent);
    List<IdentitySet> sentByRound = rounds.splitBySendingRound(absent);
    IdentitySet explained = new IdentitySet();
    for (int number = 1; number <= sentByRound.size(); number++) {
      explained.addRanges(failures.selectUnrecordedWrites(number, sentByRound.get(number - 1)));
    }
    return IntStream.rangeClosed(1, absentByRound.size())
        .filter(number -> !absentByRound.get(number - 1).isEmpty())
        .filter(number -> absentByRound.get(number - 1).subtract(explained).isEmpty())
        .boxed()
        .toList();
  }

  /** Returns those of the {@code writes} of round {@code number} that no worker lived to record. */
  private IdentitySet selectUnrecordedWrites(int number, IdentitySet writes) {
    IdentitySet unrecorded = new IdentitySet();
    if (writes.isEmpty()) {
      return unrecorded;
    }
    long startMillis = number == 1 ? Long.MIN_VALUE : observed.getRound(number - 1).findEndMillis();
    long endMillis =
        number >= observed.rounds().size()
            ? Long.MAX_VALUE
            : observed.getRound(number).findEndMillis();
    // Each write up to a read's marker has an outcome in the ledger.
    Map<Integer, Marker> cut =
        Stream.ofNullable(observed.getRound(number).read())
            .flatMap(read -> Stream.ofNullable(read.name()))
            .map(rounds.markers)
            .findFirst()
            .orElse(Map.of());
    boolean workerFailed = hasWorkerFailedSince(startMillis);
    boolean applicationFailed = hasApplicationFailedBetween(startMillis, endMillis);
    for (int clientId : writes.getClientIds()) {
      if ((workerFailed || hasSuccessor(clientId, cut))
          && !(applicationFailed && slots.isApplicationClient(clientId))) {
        Marker marker = cut.get(clientId);
        long recordedThrough =
            Math.max(
                covered.getRanges(clientId).getMaximum(), marker == null ? 0 : marker.before());
        long lastSequence = writes.getRanges(clientId).getMaximum();
        if (recordedThrough < lastSequence) {
          unrecorded.add(clientId, Math.max(1, recordedThrough + 1), lastSequence);
        }
      }
    }
    return unrecorded;
  }

  /** A successor that sent no write still has the markers of the reads. */
  private boolean hasSuccessor(int clientId, Map<Integer, Marker> cut) {
    return IntStream.concat(
            IntStream.of(rounds.recording.outcomes().getIssued().getClientIds()),
            cut.keySet().stream().mapToInt(Integer::intValue))
        .anyMatch(otherId -> otherId > clientId && (otherId - clientId) % slots.countSlots() == 0);
  }

  private boolean hasWorkerFailedSince(long startMillis) {
    return Stream.concat(
            observed.unplannedFaults().stream()
                .filter(fault -> fault.overlaps(startMillis, Long.MAX_VALUE))
                .map(fault -> fault.process()),
            Stream.concat(
                    observed.harnessSteps().stream(),
                    observed.rounds().stream().flatMap(round -> round.steps().stream()))
                .filter(step -> step.hasImpact(Impact.EXIT, Impact.PAUSE))
                .filter(step -> step.lastsBeyond(startMillis))
                .flatMap(step -> step.targets().stream()))
        .anyMatch(process -> observed.topology().hasKind(process, ProcessKind.WORKER));
  }

  /** An event without a time may be of any round. */
  private boolean hasApplicationFailedBetween(long startMillis, long endMillis) {
    return rounds.recording.events().stream()
        .filter(event -> event.kind().equals(EventKinds.APPLICATION_PROBLEM))
        .filter(event -> !event.details().containsKey(EventKinds.OUTCOMES_UNAFFECTED))
        .mapToLong(event -> event.readNumber(Event.MILLIS, startMillis))
        .anyMatch(millis -> millis >= startMillis && millis <= endMillis);
  }
}
