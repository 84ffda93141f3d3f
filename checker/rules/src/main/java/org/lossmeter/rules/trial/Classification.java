package org.lossmeter.rules.trial;

import static org.lossmeter.recording.Outcome.ACKNOWLEDGED;
import static org.lossmeter.recording.Outcome.REJECTED;
import static org.lossmeter.recording.Outcome.UNANSWERED;
import static org.lossmeter.recording.Outcome.UNCOVERED;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;

/** Assigns each issued write of a recording to exactly one {@link WriteClass}. */
public final class Classification {
  private final Map<Outcome, IdentitySet> identitiesByOutcome = new EnumMap<>(Outcome.class);
  private final IdentitySet issued;
  private final IdentitySet present;
  private final IdentitySet logOnly;
  private final IdentitySet lost;
  private final IdentitySet indeterminate;

  /** Classifies the writes. The caller checks that the trial is valid before using the classes. */
  public Classification(Recording recording) {
    for (Outcome outcome : Outcome.values()) {
      identitiesByOutcome.put(outcome, recording.outcomes().getIdentities(outcome));
    }
    issued = recording.outcomes().getIssued();
    present = issued.intersect(recording.state().valid());
    IdentitySet absent = issued.subtract(recording.state().valid());
    logOnly = absent.intersect(recording.log().valid());
    lost = absent.intersect(getIdentities(ACKNOWLEDGED)).subtract(logOnly);
    indeterminate = absent.subtract(getIdentities(ACKNOWLEDGED)).union(logOnly);
  }

  /** Returns the writes of {@code writeClass}. Callers must not modify the set. */
  public IdentitySet getIdentities(WriteClass writeClass) {
    return switch (writeClass) {
      case PRESENT -> present;
      case LOST -> lost;
      case INDETERMINATE -> indeterminate;
    };
  }

  /** Returns the writes with {@code outcome}. Callers must not modify the set. */
  public IdentitySet getIdentities(Outcome outcome) {
    return Objects.requireNonNull(identitiesByOutcome.get(outcome));
  }

  /** Returns the indeterminate writes that are in the log. Callers must not modify the set. */
  public IdentitySet getLogOnly() {
    return logOnly;
  }

  /**
   * Counts one client's writes. Each field comes from its own set, so that {@link Counts} checks
   * the partition.
   */
  public Counts countWrites(int clientId) {
    return new Counts(
        issued.getRanges(clientId).getCardinality(),
        present.getRanges(clientId).getCardinality(),
        lost.getRanges(clientId).getCardinality(),
        indeterminate.getRanges(clientId).getCardinality(),
        countCell(clientId, ACKNOWLEDGED, present),
        countCell(clientId, ACKNOWLEDGED, logOnly),
        countCell(clientId, UNANSWERED, present),
        countCell(clientId, UNANSWERED, indeterminate),
        countCell(clientId, UNANSWERED, logOnly),
        countCell(clientId, REJECTED, present),
        countCell(clientId, REJECTED, indeterminate),
        countCell(clientId, REJECTED, logOnly),
        countCell(clientId, UNCOVERED, present),
        countCell(clientId, UNCOVERED, indeterminate),
        countCell(clientId, UNCOVERED, logOnly));
  }

  private long countCell(int clientId, Outcome outcome, IdentitySet identities) {
    return getIdentities(outcome)
        .getRanges(clientId)
        .intersect(identities.getRanges(clientId))
        .getCardinality();
  }
}
