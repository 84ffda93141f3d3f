package org.lossmeter.common.fact;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.lossmeter.common.SnakeCaseLabeled;

/**
 * What a step does and how its effect shows. The rules know an action only by these facts.
 *
 * @param external whether a hook or an operator applies the step, at an unknown time after its
 *     start
 * @param requiresExit whether the hook must have ended its targets' processes when it returns
 */
public record ActionProperties(
    Impact impact,
    Evidence evidence,
    boolean external,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean requiresExit) {
  /** What the step does to its targets. */
  public enum Impact implements SnakeCaseLabeled {
    /** It cannot disturb a running process. */
    NONE,
    /** Its targets go on working, but slower. */
    SLOWDOWN,
    /** Its targets and its peers cannot reach each other while its effect lasts. */
    LINK_OUTAGE,
    /** Its targets do not run while its effect lasts. */
    PAUSE,
    /** Its targets exit. */
    EXIT,
    /** It ends a pause, or restarts its targets. */
    RESUMPTION,
    /** It may cause an election, although clients still reach its targets. */
    DISRUPTION,
    /** It may do any of the above. */
    UNKNOWN
  }

  /** What shows that the step took effect. */
  public enum Evidence implements SnakeCaseLabeled {
    /** The step's confirmation suffices. */
    NONE(""),
    PROCESSES("processes affected"),
    HELD_BYTES("bytes held"),
    RESET_CONNECTIONS("connections reset"),
    DISK_OPERATIONS("disk operations affected"),
    BACKLOG("nodes with an unapplied backlog"),
    LAG("targets with increased replication lag"),
    EXTRA_WRITES("extra writes offered"),
    PROMOTIONS("promotions"),
    STATE_CHANGES("targets with an observed change"),
    PROCESS_CHANGES("targets that went silent, returned or restarted");

    private final String unit;

    Evidence(String unit) {
      this.unit = unit;
    }

    public String getUnit() {
      return unit;
    }
  }

  public ActionProperties {
    Objects.requireNonNull(impact, "impact");
    Objects.requireNonNull(evidence, "evidence");
  }

  public ActionProperties(Impact impact, Evidence evidence, boolean external) {
    this(impact, evidence, external, /* requiresExit= */ false);
  }

  /** Describes a step that lossmeter applies itself. */
  public ActionProperties(Impact impact, Evidence evidence) {
    this(impact, evidence, /* external= */ false);
  }

  public boolean injectsFault() {
    return impact != Impact.NONE;
  }

  public boolean affectsLinks() {
    return evidence == Evidence.HELD_BYTES || evidence == Evidence.RESET_CONNECTIONS;
  }
}
