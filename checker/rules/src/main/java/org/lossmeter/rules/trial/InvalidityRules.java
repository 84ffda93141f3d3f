package org.lossmeter.rules.trial;

import java.util.List;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;

/** Gives the reason for each way in which an attempt can end without counts. */
public final class InvalidityRules {
  public static final Invalidity COORDINATOR_EXIT = describeInterruption("the coordinator's exit");

  /** Describes an attempt that still runs, or whose coordinator was killed. */
  public static final Invalidity UNFINISHED =
      describeHarnessError("the attempt has not finished").withCause(Invalidity.Cause.INTERRUPTED);

  private InvalidityRules() {}

  /** An error alone exempts no round, because a loss may have caused it. */
  public static Invalidity describeHarnessError(String detail) {
    return new Invalidity(Reason.HARNESS_FAILED, detail);
  }

  public static Invalidity describeInterruption(String cause) {
    return describeHarnessError("the attempt was interrupted by " + cause)
        .withCause(Invalidity.Cause.INTERRUPTED);
  }

  /** Describes an attempt whose agents are known to have exited, restarted or dropped it. */
  public static Invalidity describeLostAgents(String detail) {
    return describeHarnessError(detail).withCause(Invalidity.Cause.AGENT_LOST);
  }

  public static Invalidity describeMajorityLoss(String detail) {
    return new Invalidity(Reason.LEDGER_MAJORITY_LOST, detail);
  }

  public static Invalidity describeMissedDeadline(String detail) {
    return new Invalidity(Reason.DEADLINE_MISSED, detail);
  }

  public static Invalidity describeFailedRead(String detail) {
    return new Invalidity(Reason.FINAL_READ_FAILED, detail);
  }

  /** Replaces {@code abort}, whose cause would let a rerun replace the attempt. */
  public static Invalidity describeUnstoredFindings(Invalidity abort) {
    return describeFailedRead(
        abort.detail() + ", and no agent could store reads that may have found a loss");
  }

  public static Invalidity describeUnreachableSuccessors(
      String formerPrimary, List<String> successors) {
    return new Invalidity(
        Reason.NO_PRIMARY,
        "only the former primary %s is writable, and its successors %s are unreachable"
            .formatted(formerPrimary, successors));
  }

  /** {@code primaries} is empty or has several elements. */
  public static Invalidity describeUnreadableCluster(
      List<String> primaries, List<String> reachableNodes) {
    return primaries.isEmpty()
        ? new Invalidity(
            Reason.NO_PRIMARY, "there is no primary among the reachable nodes " + reachableNodes)
        : new Invalidity(
            Reason.MULTIPLE_PRIMARIES, "the failover tool left the primaries " + primaries);
  }
}
