package org.lossmeter.controller.fault;

import java.util.List;
import java.util.Map;
import org.lossmeter.agent.BoundStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TargetBinding;

/**
 * Decides which targets a step must affect: all of them, except a target of a link step whose links
 * to the step's peers may all be idle under {@code primary}.
 */
record RequiredTargets(TargetBinding binding, String primary) {
  /**
   * Returns the required targets of {@code bound} that have no positive count in {@code counts}.
   */
  List<String> listMissedTargets(BoundStep bound, Map<String, Long> counts) {
    return bound.targets().stream()
        .filter(target -> counts.getOrDefault(target, 0L) <= 0 && isRequired(bound, target))
        .toList();
  }

  private boolean isRequired(BoundStep bound, String target) {
    return !bound.step().action().isLinkFault()
        || !bound.peers().stream()
            .allMatch(peer -> canBeIdle(target, peer) || canBeIdle(peer, target));
  }

  /**
   * Workers write only to the primary and the ledger, and replicas replicate only from the primary.
   */
  private boolean canBeIdle(String process, String peer) {
    if (binding.getRole(process) == Role.WORKER) {
      Role peerRole = binding.getRole(peer);
      return isReplica(peer) || peerRole == Role.WORKER || peerRole == Role.FAILOVER_MANAGER;
    }
    return isReplica(process) && isReplica(peer);
  }

  private boolean isReplica(String process) {
    return binding.getRole(process) == Role.DATABASE && !process.equals(primary);
  }
}
