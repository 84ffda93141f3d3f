package org.lossmeter.simulation.trial;

import java.util.Set;
import org.lossmeter.rules.history.SegmentList;

/**
 * What an attempt had made durable at one instant.
 *
 * @param segments those on the machines that outlast the failure at that instant
 * @param decisions the names of the ledger's decisions
 */
record RecordedState(SegmentList segments, Set<String> decisions) {
  static RecordedState capture(TrialEnvironment environment, SimulatedMachine failing) {
    SegmentList segments = new SegmentList();
    environment.machines().values().stream()
        .filter(machine -> machine != failing)
        .forEach(machine -> segments.addAll(machine.getAgent().segments));
    return new RecordedState(segments, Set.copyOf(environment.ledger().getDecisions().keySet()));
  }

  long countDecisions(String pattern) {
    return decisions.stream().filter(name -> name.matches(pattern)).count();
  }
}
