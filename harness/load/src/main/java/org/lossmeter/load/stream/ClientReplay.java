package org.lossmeter.load.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;

/** One client's reservations and outcomes, rebuilt from its records in stream order. */
final class ClientReplay {
  private final int clientId;
  private final Outcomes outcomes;

  /** By the index of the step in the worker's stream. */
  private final List<@Nullable Marker> markers = new ArrayList<>();

  private Outcome openRunOutcome = Outcome.ACKNOWLEDGED;
  private long openRunFirstSequence = 1;
  private String node = "";
  private long reservedThrough;
  private long resolvedThrough;
  private long markedThrough;
  private long releasedAbove = Long.MAX_VALUE;

  /** Adds each run of equal outcomes to {@code outcomes} as soon as the run ends. */
  ClientReplay(int clientId, Outcomes outcomes) {
    this.clientId = clientId;
    this.outcomes = outcomes;
  }

  void addReservation(long count) {
    reservedThrough = Math.addExact(reservedThrough, count);
  }

  void setNode(String newNode) {
    closeRun();
    node = newNode;
  }

  void addOutcomes(Outcome outcome, long count) {
    if (count == 0 || node.isEmpty() != (outcome == Outcome.UNCOVERED)) {
      throw createFailure("has " + count + " outcomes from node \"" + node + "\"");
    }
    if (openRunOutcome != outcome) {
      closeRun();
      openRunOutcome = outcome;
    }
    resolvedThrough = requireReserved(Math.addExact(resolvedThrough, count));
  }

  /** A repeated window marker replaces the earlier one. */
  void addMarker(int stepIndex, String step, long before, long after) {
    if (findMarker(stepIndex) != null && !step.endsWith(Marker.WINDOW_STEP)) {
      throw createFailure("has two markers for step " + step);
    }
    markedThrough = Math.max(markedThrough, requireReserved(after));
    while (markers.size() <= stepIndex) {
      markers.add(null);
    }
    markers.set(stepIndex, new Marker(clientId, step, before, after));
  }

  Stream<Marker> streamMarkers() {
    return markers.stream().filter(Objects::nonNull);
  }

  /**
   * Adds the writes between two markers to {@code interval}, and exports their outcomes. Without
   * the first marker, the interval starts at the client's first write.
   */
  void exportInterval(int startStepIndex, int endStepIndex, IdentitySet interval) {
    Marker start = findMarker(startStepIndex);
    Marker end = findMarker(endStepIndex);
    long firstSequence = start == null ? 1 : start.before() + 1;
    if (end != null && firstSequence <= end.before()) {
      closeRun();
      interval.add(clientId, firstSequence, end.before());
    }
  }

  private @Nullable Marker findMarker(int stepIndex) {
    return stepIndex >= 0 && stepIndex < markers.size() ? markers.get(stepIndex) : null;
  }

  /** Applies the worker's own release, which follows the outcomes of all writes that it sent. */
  void releaseAfterDrain(long sentThrough) {
    if (sentThrough != resolvedThrough || sentThrough < markedThrough) {
      throw createFailure(
          "drained at sequence number "
              + sentThrough
              + " with outcomes through "
              + resolvedThrough
              + " and markers through "
              + markedThrough);
    }
    releaseAbove(sentThrough);
  }

  void releaseAbove(long sentThrough) {
    if (releasedAbove < sentThrough) {
      throw createFailure(
          "sent sequence number "
              + sentThrough
              + " after releasing the numbers above "
              + releasedAbove);
    }
    releasedAbove = sentThrough;
  }

  void requireUnreleased() {
    if (releasedAbove != Long.MAX_VALUE) {
      throw createFailure("has a record after its release");
    }
  }

  /** Returns false if the stream shows that a number above {@code sentThrough} was sent. */
  boolean agreesWithRelease(long sentThrough) {
    return requireReserved(sentThrough) >= Math.max(resolvedThrough, markedThrough);
  }

  /** Adds the remaining issued writes. Released numbers were never issued. */
  void completeOutcomes() {
    closeRun();
    long issuedThrough = Math.min(reservedThrough, releasedAbove);
    if (resolvedThrough < issuedThrough) {
      outcomes.add(clientId, resolvedThrough + 1, issuedThrough, Outcome.UNCOVERED, "");
    }
  }

  private void closeRun() {
    if (openRunFirstSequence <= resolvedThrough) {
      outcomes.add(clientId, openRunFirstSequence, resolvedThrough, openRunOutcome, node);
      openRunFirstSequence = resolvedThrough + 1;
    }
  }

  private long requireReserved(long sequence) {
    if (sequence > reservedThrough) {
      throw createFailure(
          "sent sequence number "
              + sequence
              + ", but the sealed ledger reserves only through "
              + reservedThrough);
    }
    return sequence;
  }

  private IllegalArgumentException createFailure(String problem) {
    return new IllegalArgumentException("client " + clientId + " " + problem);
  }
}
