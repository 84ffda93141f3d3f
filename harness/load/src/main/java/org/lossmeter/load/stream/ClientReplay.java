package org.lossmeter.load.stream;

import java.util.BitSet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.history.AckOrigin;

/** One client's reservations and outcomes, rebuilt from its records in stream order. */
final class ClientReplay {
  private final int clientId;
  private final Outcomes outcomes;

  /** By the index of the step in the worker's stream. */
  private final BitSet markedSteps = new BitSet();

  private Outcome openRunOutcome = Outcome.ACKNOWLEDGED;
  private long openRunFirstSequence = 1;
  private AckOrigin origin = ClientJournal.NO_ORIGIN;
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

  void setOrigin(AckOrigin newOrigin) {
    closeRun();
    origin = newOrigin;
  }

  void addOutcomes(Outcome outcome, long count) {
    if (count == 0 || origin.node().isEmpty() != (outcome == Outcome.UNCOVERED)) {
      throw createFailure("has " + count + " outcomes from node \"" + origin.node() + "\"");
    }
    if (openRunOutcome != outcome) {
      closeRun();
      openRunOutcome = outcome;
    }
    resolvedThrough = requireReserved(Math.addExact(resolvedThrough, count));
  }

  long requireResolved(long sequence) {
    if (sequence < 1 || sequence > resolvedThrough) {
      throw createFailure("retracts sequence number " + sequence + ", which has no outcome");
    }
    return sequence;
  }

  /** Only a window may be marked again. */
  Marker createMarker(int stepIndex, String step, long before, long after) {
    if (markedSteps.get(stepIndex) && !step.endsWith(Marker.WINDOW_STEP)) {
      throw createFailure("has two markers for step " + step);
    }
    markedThrough = Math.max(markedThrough, requireReserved(after));
    markedSteps.set(stepIndex);
    return new Marker(clientId, step, before, after);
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

  /**
   * Adds the issued writes without an outcome, up to {@code lastSequence}, to {@code destination}.
   * Released numbers were never issued.
   */
  void exportUncovered(long lastSequence, Outcomes destination) {
    long issuedThrough = Math.min(lastSequence, Math.min(reservedThrough, releasedAbove));
    if (resolvedThrough < issuedThrough) {
      destination.add(clientId, resolvedThrough + 1, issuedThrough, Outcome.UNCOVERED, "");
    }
  }

  void closeRun() {
    if (openRunFirstSequence <= resolvedThrough) {
      if (openRunOutcome == Outcome.ACKNOWLEDGED) {
        outcomes.addAcks(clientId, openRunFirstSequence, resolvedThrough, origin);
      } else {
        outcomes.add(
            clientId, openRunFirstSequence, resolvedThrough, openRunOutcome, origin.node());
      }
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
