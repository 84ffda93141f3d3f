package org.lossmeter.coordinator.attempt;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.agent.MachineRequirements;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.ProxyPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.ProcessActions.SendSignal;
import org.lossmeter.settings.topology.Link;
import org.lossmeter.settings.topology.ProcessSpec;

/**
 * Decides which {@link ProxyPlan#isIngress ingress proxies} a machine needs. Only a power cut's own
 * machine can read its flag, and its target runs on until SIGSTOP. In between, a remote client
 * would add to the loss, and a remote replica would reduce it. Likewise, only a killed node's own
 * machine can discard its delayed bytes at the instant of the signal.
 */
final class IngressProxies {
  /** The ends of a {@link ProxyPlan}. */
  record Ingress(String from, Link link) {}

  private IngressProxies() {}

  /** Returns those of the machine that runs the processes with {@code localNames}. */
  static List<Ingress> listProxies(TrialSettings settings, Set<String> localNames) {
    boolean hasPowerCut = hasAction(settings, Action.POWER_CUT);
    boolean relaysClients = MachineRequirements.relaysRemoteClients(settings);
    boolean discardsDelayedBytes =
        hasPowerCut ? mayDelayBytes(settings) : hasKill(settings) && hasDelayStep(settings);
    if (settings.conditions().usesNamespaces() || !(relaysClients || discardsDelayedBytes)) {
      return List.of();
    }
    List<ProcessSpec> processes = settings.listProcesses();
    List<String> localNodes =
        processes.stream()
            .filter(process -> process.role() == Role.DATABASE)
            .map(ProcessSpec::name)
            .filter(localNames::contains)
            .toList();
    Set<Ingress> proxies = new LinkedHashSet<>();
    for (ProcessSpec process : processes) {
      if (localNames.contains(process.name())) {
        continue;
      }
      if (process.role() == Role.WORKER && relaysClients) {
        localNodes.forEach(
            node -> proxies.add(new Ingress(ProxyPlan.REMOTE_CLIENTS, new Link(node))));
      }
      process.links().stream()
          .filter(link -> localNodes.contains(link.target()))
          .forEach(
              link -> proxies.add(new Ingress(ProxyPlan.formatIngressName(process.name()), link)));
    }
    return new ArrayList<>(proxies);
  }

  /**
   * A cut drops the bytes that a link still holds, which matters if one replica's link is slower
   * than another's.
   */
  private static boolean mayDelayBytes(TrialSettings settings) {
    return !settings.conditions().computeMaxLatency().equals(settings.conditions().linkLatency())
        || hasDelayStep(settings);
  }

  private static boolean hasDelayStep(TrialSettings settings) {
    return Stream.of(Action.LINK_DELAY, Action.LINK_LIMIT, Action.LINK_LOSS)
        .anyMatch(action -> hasAction(settings, action));
  }

  private static boolean hasKill(TrialSettings settings) {
    return settings.fault().steps().stream()
        .anyMatch(
            step -> step.parameters() instanceof SendSignal send && send.signal() == Signal.KILL);
  }

  private static boolean hasAction(TrialSettings settings, Action action) {
    return settings.fault().steps().stream().anyMatch(step -> step.action() == action);
  }
}
