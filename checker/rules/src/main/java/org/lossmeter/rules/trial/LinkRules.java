package org.lossmeter.rules.trial;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Decides whether a link step affected every link that carries traffic in the recorded topology.
 */
record LinkRules(TrialFacts facts, StepObservation step, List<StepObservation> earlierSteps) {
  /** Describes each target and link that the step missed. */
  List<String> listMisses() {
    return step.targets().stream().flatMap(this::listMisses).toList();
  }

  /** One of its links, or one direction, may be idle, but a target needs some affected traffic. */
  private Stream<String> listMisses(String target) {
    List<String> peers =
        step.peers().stream().filter(peer -> carriesTraffic(target, peer)).toList();
    if (!peers.isEmpty()
        && listEquivalents(target).stream().allMatch(process -> step.countTraffic(process) <= 0)) {
      return Stream.of(target);
    }
    return peers.stream()
        .filter(
            peer ->
                step.wasDown(target)
                    || step.wasDown(peer)
                    || !(wasConnected(target, peer)
                        || remainsDisconnected(target, peer)
                        || mayUseSparedMember(target, peer, step.peers())
                        || mayUseSparedMember(peer, target, step.targets())))
        .map(peer -> "the link between " + target + " and " + peer);
  }

  /** A process that the topology lacks may have any link. */
  private boolean carriesTraffic(String target, String peer) {
    return !facts.topology().kinds().keySet().containsAll(List.of(target, peer))
        || sendsTo(target, peer)
        || sendsTo(peer, target);
  }

  private boolean sendsTo(String client, String server) {
    return (facts.topology().listServers(client).contains(server) && !isIdle(client, server))
        || sendsThroughOtherRouter(client, server);
  }

  /** Only a monitor uses its links to the nodes that are not the primary. */
  private boolean isIdle(String client, String server) {
    return facts.topology().hasKind(server, ProcessKind.DATABASE)
        && !facts.isPrimary(step, server)
        && !facts.topology().hasKind(client, ProcessKind.MONITOR);
  }

  /**
   * A step that names a worker and a node, but not the router between them, misses their traffic.
   */
  private boolean sendsThroughOtherRouter(String client, String server) {
    return facts.isPrimary(step, server)
        && facts.topology().listServers(client).stream()
            .anyMatch(
                router ->
                    facts.topology().hasKind(router, ProcessKind.ROUTER)
                        && !step.hasProcess(router));
  }

  private boolean wasConnected(String target, String peer) {
    List<String> peers = listEquivalents(peer);
    List<String> targets = peers.contains(target) ? List.of(target) : listEquivalents(target);
    return targets.stream()
        .anyMatch(first -> peers.stream().anyMatch(second -> step.hasConnection(first, second)));
  }

  /** A client connects to one member of a store, which need not be among {@code memberSide}. */
  private boolean mayUseSparedMember(String client, String member, List<String> memberSide) {
    List<String> members = listEquivalents(member);
    return !members.contains(client) && !memberSide.containsAll(members);
  }

  /** A connection to one member of a store stands for those to the others. */
  private List<String> listEquivalents(String process) {
    List<String> members = facts.topology().listProcesses(ProcessKind.STORE_MEMBER);
    return members.contains(process) ? members : List.of(process);
  }

  /**
   * A server may take a minute to reconnect after a reset, so a later outage only prolongs that
   * one. Only the reports of both ends' agents show that the link had no connection.
   */
  private boolean remainsDisconnected(String target, String peer) {
    return step.hasImpact(ActionProperties.Impact.LINK_OUTAGE)
        && step.wasUp(target)
        && step.wasUp(peer)
        && earlierSteps.stream()
            .filter(
                earlier ->
                    earlier.properties().evidence() == ActionProperties.Evidence.RESET_CONNECTIONS)
            .anyMatch(
                reset -> reset.hasConnection(target, peer) || reset.hasConnection(peer, target));
  }
}
