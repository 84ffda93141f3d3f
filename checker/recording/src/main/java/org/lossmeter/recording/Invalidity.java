package org.lossmeter.recording;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Why an attempt has no counts. No rule reads {@code detail}.
 *
 * @param cause null without positive evidence that the harness stopped the attempt; a timeout is no
 *     such evidence
 * @param beforeFault true only if it is known that no fault step began
 * @param roundLoss the loss that the controller had published for finished rounds, or null
 */
public record Invalidity(
    Reason reason,
    String detail,
    @Nullable Cause cause,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean beforeFault,
    @Nullable LossBounds roundLoss) {
  /** An observed event in the harness that ended an attempt, whatever the database did. */
  public enum Cause {
    /** The coordinator was cancelled or exited. */
    INTERRUPTED,
    /** An agent of the attempt exited, restarted or became unreachable. */
    AGENT_LOST;

    /** Returns the lowercase name used in files. */
    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Invalidity {
    Objects.requireNonNull(reason, "reason");
    Objects.requireNonNull(detail, "detail");
  }

  public Invalidity(Reason reason, String detail) {
    this(reason, detail, null, false, null);
  }

  /** Describes a seal that is missing, or whose quorum gap is too long. */
  public static Invalidity describeLostMajority(@Nullable SealEvidence seal) {
    return new Invalidity(
        Reason.LEDGER_MAJORITY_LOST,
        seal == null
            ? "the recording has no evidence that a majority sealed the ledger"
            : String.format(
                Locale.ROOT,
                "no ledger majority was in contact for %d ms; ledger.quorum_timeout is %d ms",
                seal.longestQuorumGapMillis(),
                seal.quorumTimeoutMillis()));
  }

  public Invalidity withCause(Cause newCause) {
    return new Invalidity(reason, detail, newCause, beforeFault, roundLoss);
  }

  public Invalidity markBeforeFault() {
    return new Invalidity(reason, detail, cause, true, roundLoss);
  }

  public Invalidity withRoundLoss(LossBounds newRoundLoss) {
    return new Invalidity(reason, detail, cause, beforeFault, newRoundLoss);
  }
}
