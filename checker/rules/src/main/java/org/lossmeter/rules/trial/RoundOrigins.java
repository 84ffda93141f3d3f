package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.history.AckOrigin;

/**
 * The acks that were sent in each round, by origin. An origin costs time only in the rounds that it
 * spans. Callers must not modify the sets.
 */
final class RoundOrigins {
  private final List<IdentitySet> roundEnds;
  private final List<IdentitySet> cuts = new ArrayList<>();
  private final List<Map<AckOrigin, IdentitySet>> acksByRound = new ArrayList<>();
  private final List<IdentitySet> unattributedByRound;

  /** {@code roundEnds} has the cut of each round but the last, which is empty if it is unknown. */
  RoundOrigins(Outcomes outcomes, List<IdentitySet> roundEnds) {
    this.roundEnds = List.copyOf(roundEnds);
    for (IdentitySet cut : roundEnds) {
      cuts.add(cut.isEmpty() && !cuts.isEmpty() ? cuts.get(cuts.size() - 1) : cut);
      acksByRound.add(new TreeMap<>());
    }
    acksByRound.add(new TreeMap<>());
    unattributedByRound = outcomes.findUnattributedWrites().splitAt(cuts);
    Map<String, Long> countByNode = new HashMap<>();
    outcomes
        .getAcksByOrigin()
        .forEach(
            (origin, acks) -> {
              addAcks(origin, acks);
              countByNode.merge(origin.node(), acks.getCardinality(), Long::sum);
            });
    outcomes
        .getIdentitiesByNode(Outcome.ACKNOWLEDGED)
        .forEach(
            (node, acks) -> {
              if (acks.getCardinality() > countByNode.getOrDefault(node, 0L)) {
                addAcks(new AckOrigin(node, "", ""), subtractOrigins(acks, outcomes));
              }
            });
  }

  /** An ack without a recorded origin has one that names only its node. */
  Map<AckOrigin, IdentitySet> getAcksByOrigin(int number) {
    return acksByRound.get(number - 1);
  }

  IdentitySet getUnattributedWrites(int number) {
    return unattributedByRound.get(number - 1);
  }

  /** Returns {@code number}, or an earlier round if the cuts from that one on are unknown. */
  int findFirstSendingRound(int number) {
    int first = number;
    while (first > 1 && roundEnds.get(first - 2).isEmpty()) {
      first--;
    }
    return first;
  }

  private static IdentitySet subtractOrigins(IdentitySet acks, Outcomes outcomes) {
    return acks.subtract(IdentitySet.unionAll(List.copyOf(outcomes.getAcksByOrigin().values())));
  }

  private void addAcks(AckOrigin origin, IdentitySet acks) {
    if (origin.node().equals(Outcomes.UNKNOWN_NODE)) {
      return;
    }
    int firstIndex = findFirstCut(cut -> !acks.intersect(cut).isEmpty());
    int lastIndex = Math.max(firstIndex, findFirstCut(cut -> acks.subtract(cut).isEmpty()));
    List<IdentitySet> parts = acks.splitAt(cuts.subList(firstIndex, lastIndex));
    for (int index = 0; index < parts.size(); index++) {
      if (!parts.get(index).isEmpty()) {
        acksByRound.get(firstIndex + index).merge(origin, parts.get(index), IdentitySet::union);
      }
    }
  }

  /** Each cut contains the previous one, so {@code condition} also holds for all later cuts. */
  private int findFirstCut(Predicate<IdentitySet> condition) {
    int low = 0;
    int high = cuts.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(cuts.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
