package org.lossmeter.recording;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.SnakeCaseLabeled;

/**
 * Why an attempt has no counts. No rule reads {@code detail}.
 *
 * @param cause null without positive evidence that the harness stopped the attempt; a timeout is no
 *     such evidence
 * @param beforeFault true only if it is known that no fault step began
 * @param afterFinalRead whether the recording has a final read, which no controller committed
 * @param majorityConfirmed true only if a majority of the ledger was seen in service at the end
 * @param firstDisturbedRound the first round that was read after a machine failed, if known
 * @param disturbedRounds the rounds that were read although a machine had failed in them
 * @param collectedRounds the closed rounds that the coordinator had when it ended the attempt
 * @param unrestoredRound the round whose restore was due and had not finished, if known
 */
@RecordBuilder
public record Invalidity(
    Reason reason,
    String detail,
    @Nullable Cause cause,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean beforeFault,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean afterFinalRead,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean majorityConfirmed,
    @Nullable Integer firstDisturbedRound,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> disturbedRounds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer collectedRounds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer unrestoredRound)
    implements InvalidityBuilder.With {
  /** An observed event in the harness that ended an attempt, whatever the database did. */
  public enum Cause implements SnakeCaseLabeled {
    /** The coordinator was cancelled or exited. */
    INTERRUPTED,
    /** An agent of the attempt exited, restarted or became unreachable. */
    AGENT_LOST,
    /** The disk of a machine that the attempt needs was full. */
    DISK_FULL,
    /** The FUSE volume of a database node failed. */
    VOLUME_FAILED,

    /** The gateway of the network namespaces exited. */
    GATEWAY_FAILED,
    /** A fault step failed, so the cluster did not get the planned fault. */
    STEP_FAILED
  }

  public Invalidity {
    Objects.requireNonNull(reason, "reason");
    Objects.requireNonNull(detail, "detail");
  }

  public Invalidity(Reason reason, String detail) {
    this(reason, detail, null, false, false, false, null, List.of(), null, null);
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

  /** Returns whether a machine that round {@code number} needed is known to have failed. */
  public boolean hasDisturbedRound(int number) {
    return disturbedRounds.contains(number)
        || (firstDisturbedRound != null && number >= firstDisturbedRound);
  }

  public Invalidity markBeforeFault() {
    return withBeforeFault(true);
  }
}
