package org.lossmeter.coordinator.placement;

import java.util.List;
import org.lossmeter.settings.Role;

/** Ranks how harmful it is for processes of one trial to fail together with one machine. */
final class FailureDomains {
  /** The machine's failure can make the trial invalid. */
  private static final long TWO_LEDGER_NODES = 1L << 40;

  /** The machine's failure is a double failure of the database. */
  private static final long TWO_DATABASE_NODES = 1L << 30;

  /** A real fault on the database's machine also takes a ledger node. */
  private static final long LEDGER_WITH_DATABASE = 1L << 20;

  /** A real fault on the database's machine also takes a worker, the manager or the controller. */
  private static final long OTHER_WITH_DATABASE = 1;

  private FailureDomains() {}

  /** Returns the penalty for adding a process of {@code role} to a machine with {@code others}. */
  static long computePenalty(Role role, List<ProcessDemand> others) {
    long penalty = 0;
    for (ProcessDemand other : others) {
      penalty += computePenalty(role, other.role());
    }
    return penalty;
  }

  static long computePenalty(Placement placement) {
    long penalty = 0;
    for (List<ProcessDemand> processes : placement.processesByAgent().values()) {
      for (int index = 1; index < processes.size(); index++) {
        penalty += computePenalty(processes.get(index).role(), processes.subList(0, index));
      }
    }
    return penalty;
  }

  private static long computePenalty(Role first, Role second) {
    boolean hasLedger = first == Role.LEDGER || second == Role.LEDGER;
    if (first != Role.DATABASE && second != Role.DATABASE) {
      return hasLedger && first == second ? TWO_LEDGER_NODES : 0;
    }
    if (first == second) {
      return TWO_DATABASE_NODES;
    }
    return hasLedger ? LEDGER_WITH_DATABASE : OTHER_WITH_DATABASE;
  }
}
