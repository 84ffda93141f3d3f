package org.lossmeter.ledger.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.NodeState;
import org.lossmeter.settings.Role;

/**
 * Tells the controller when to stop waiting for a ledger that has lost its majority.
 *
 * <p>Validity does not depend on this class: such a ledger can never be sealed. Silence is no
 * evidence, because the controller itself may be cut off, and time is counted in ticks, so a pause
 * of the controller does not count.
 */
final class MajorityMonitor {
  /** How long a status or a refused connection describes its node. */
  private static final int OBSERVATION_TICKS = 4;

  /** How long a majority must itself report its failure. Longer than one observation lasts. */
  private static final int MAJORITY_CONFIRMATION_TICKS = 6;

  /**
   * How long weaker evidence must last. A minority that reports a gap may be cut off together with
   * the controller, and refused connections may come from a firewall.
   */
  private static final int SUSPICION_CONFIRMATION_TICKS = 75;

  private enum Condition {
    UNREACHABLE("does not answer"),
    STARTING("is starting"),
    HEALTHY("is in service"),
    DOWN("refuses connections"),
    RECOVERING("has restarted and not caught up"),
    OUT_OF_CONTACT("saw no majority in contact for longer than ledger.quorum_timeout");

    private final String description;

    Condition(String description) {
      this.description = description;
    }
  }

  private final Membership membership;
  private final List<Condition> conditions;
  private final int[] observationAgeTicks;
  private boolean ledgerStarted;
  private int majorityFailureTicks;
  private int suspicionTicks;

  MajorityMonitor(Membership membership) {
    this.membership = membership;
    conditions =
        new ArrayList<>(Collections.nCopies(membership.nodeCount(), Condition.UNREACHABLE));
    observationAgeTicks = new int[membership.nodeCount()];
  }

  void handleStatus(int nodeIndex, Status status) {
    ledgerStarted |= status.state() != NodeState.STARTING;
    boolean inContact = status.getGapBoundNanos() <= membership.quorumTimeoutNanos();
    setCondition(
        nodeIndex,
        switch (status.state()) {
          case STARTING -> Condition.STARTING;
          case RECOVERING -> Condition.RECOVERING;
          case REPLACED -> Condition.DOWN;
          case IN_SERVICE -> inContact ? Condition.HEALTHY : Condition.OUT_OF_CONTACT;
        });
  }

  void handleRefusal(int nodeIndex) {
    setCondition(nodeIndex, ledgerStarted ? Condition.DOWN : Condition.STARTING);
  }

  /** Advances by one tick. Returns a description of the majority loss, or null if there is none. */
  @Nullable String handleTick() {
    for (int nodeIndex = 0; nodeIndex < conditions.size(); nodeIndex++) {
      if (++observationAgeTicks[nodeIndex] > OBSERVATION_TICKS) {
        setCondition(nodeIndex, Condition.UNREACHABLE);
      }
    }
    boolean anyHealthy = conditions.contains(Condition.HEALTHY);
    int gapCount = Collections.frequency(conditions, Condition.OUT_OF_CONTACT);
    int witnessCount = gapCount + Collections.frequency(conditions, Condition.RECOVERING);
    boolean majorityFailed =
        witnessCount + Collections.frequency(conditions, Condition.DOWN)
            >= membership.getMajoritySize();
    majorityFailureTicks =
        !anyHealthy && witnessCount >= membership.getMajoritySize() ? majorityFailureTicks + 1 : 0;
    suspicionTicks = !anyHealthy && (majorityFailed || gapCount > 0) ? suspicionTicks + 1 : 0;
    if (majorityFailureTicks < MAJORITY_CONFIRMATION_TICKS
        && suspicionTicks < SUSPICION_CONFIRMATION_TICKS) {
      return null;
    }
    return IntStream.range(0, conditions.size())
        .mapToObj(
            index -> Role.LEDGER.formatName(index + 1) + " " + conditions.get(index).description)
        .collect(Collectors.joining("; "));
  }

  private void setCondition(int nodeIndex, Condition condition) {
    conditions.set(nodeIndex, condition);
    observationAgeTicks[nodeIndex] = 0;
  }
}
