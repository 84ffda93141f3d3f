package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.history.AckOrigin;

/**
 * The state of a database node from {@code millis} until its next observation.
 *
 * @param term the term that the node reports; 0 if it has none or did not reply
 * @param processIdentity changes with every restart; empty if the node did not reply
 * @param upstream the node that it replicates from, if known
 * @param electing whether the node, or the failover tool on its behalf, reports an election under
 *     way
 * @param linearLog null unless the node is a primary whose adapter vouches for a linear log
 * @param unmeasured whether the gap that starts here may be longer than the times show, because the
 *     controller that ended it got the time from no worker
 * @param originTerm on a primary, the term that its acks have in their origin, if that is not
 *     {@code term}; otherwise empty
 */
public record RoleObservation(
    long millis,
    String node,
    NodeRole role,
    long term,
    String processIdentity,
    @Nullable String upstream,
    boolean electing,
    @Nullable LinearLog linearLog,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unmeasured,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String originTerm) {

  /**
   * The {@code originTerm} of a process that has no record of a promotion. A change to this value
   * is no promotion, because a server may discard that record.
   */
  public static final String INITIAL_ORIGIN_TERM = "initial";

  public RoleObservation {
    Objects.requireNonNull(originTerm, "originTerm");
    Objects.requireNonNull(node, "node");
    Objects.requireNonNull(role, "role");
    Objects.requireNonNull(processIdentity, "processIdentity");
  }

  public RoleObservation(
      long millis,
      String node,
      NodeRole role,
      long term,
      String processIdentity,
      @Nullable String upstream,
      boolean electing,
      @Nullable LinearLog linearLog) {
    this(millis, node, role, term, processIdentity, upstream, electing, linearLog, false, "");
  }

  /** Creates an observation without a statement about the node's log. */
  public RoleObservation(
      long millis,
      String node,
      NodeRole role,
      long term,
      String processIdentity,
      @Nullable String upstream,
      boolean electing) {
    this(millis, node, role, term, processIdentity, upstream, electing, null);
  }

  /** Returns an observation that has no reply from the node. */
  public static RoleObservation ofRole(long millis, String node, NodeRole role) {
    return new RoleObservation(millis, node, role, 0, "", null, false);
  }

  public static RoleObservation ofGap(long millis, String node, boolean unmeasured) {
    return new RoleObservation(
        millis, node, NodeRole.UNOBSERVED, 0, "", null, false, null, unmeasured, "");
  }

  /**
   * Returns whether this is a reply of the primary that {@code origin} names. The terms must agree
   * only if both sides report the same kind.
   */
  public boolean isPrimaryOf(AckOrigin origin) {
    if (role != NodeRole.PRIMARY
        || !node.equals(origin.node())
        || !processIdentity.equals(origin.processIdentity())) {
      return false;
    }
    if (!originTerm.isEmpty()) {
      return origin.term().isEmpty() || origin.term().equals(originTerm);
    }
    return term == 0 || !origin.hasNumericTerm() || origin.term().equals(Long.toString(term));
  }

  /** Returns whether {@code other} differs at most in its time. */
  public boolean hasSameState(RoleObservation other) {
    return other.equals(
        new RoleObservation(
            other.millis,
            node,
            role,
            term,
            processIdentity,
            upstream,
            electing,
            linearLog,
            unmeasured,
            originTerm));
  }
}
