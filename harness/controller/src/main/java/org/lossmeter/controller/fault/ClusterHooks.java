package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.action.HookedAction;

/**
 * Runs the hooks of {@code clusters.NAME.actions} on the controller's agent, the cluster's owner.
 */
public record ClusterHooks(TrialContext context) {
  public static final Duration TIMEOUT = Duration.ofMinutes(5);

  CompletableFuture<Void> applyStep(BoundStep bound) {
    return runAction(bound.step().action().getLabel(), listVariables(bound), TIMEOUT);
  }

  /** Ends the lasting effect of {@code bound}, which a replaced controller may never have begun. */
  CompletableFuture<Void> revertStep(BoundStep bound) {
    Map<String, String> variables = listVariables(bound);
    if (bound.step().action() != Action.SIGNAL) {
      return runAction(HookedAction.HEAL, variables, TIMEOUT);
    }
    variables.put("signal", Signal.CONT.getLabel());
    return runAction(Action.SIGNAL.getLabel(), variables, TIMEOUT);
  }

  /**
   * Has the hook make each of {@code nodes} a replica of {@code primary}. The agent starts it again
   * for the same {@code round} only if it has failed.
   */
  public CompletableFuture<Void> restoreNodes(
      int round, List<String> nodes, String primary, Duration timeout) {
    Map<String, String> variables = new TreeMap<>();
    variables.put("step", HookedAction.formatRestoreStep(round));
    variables.put("action", HookedAction.RESTORE);
    putNodes(variables, "targets", "addresses", nodes);
    putNodes(variables, "primary", "primary_address", List.of(primary));
    return runAction(HookedAction.RESTORE, variables, timeout);
  }

  private Map<String, String> listVariables(BoundStep bound) {
    Map<String, String> variables =
        bound.step().findParameters(HookedAction.class).orElseThrow().listVariables();
    variables.put("step", bound.step().name());
    variables.put("action", bound.step().action().getLabel());
    putNodes(variables, "targets", "addresses", bound.targets());
    putNodes(variables, "peers", "peer_addresses", bound.peers());
    putNodes(
        variables,
        "primary",
        "primary_address",
        context
            .monitor()
            .getHistory()
            .findLastPrimary(Long.MAX_VALUE)
            .map(RoleObservation::node)
            .stream()
            .toList());
    return variables;
  }

  private void putNodes(
      Map<String, String> variables, String namesKey, String addressesKey, List<String> nodes) {
    variables.put(namesKey, String.join(",", nodes));
    variables.put(addressesKey, formatAddresses(nodes));
  }

  String formatAddresses(List<String> processes) {
    return processes.stream()
        .map(process -> context.plan().getProcess(process).address().toString())
        .collect(Collectors.joining(","));
  }

  private CompletableFuture<Void> runAction(
      String action, Map<String, String> variables, Duration timeout) {
    variables.put(
        "cluster", Objects.requireNonNull(context.plan().settings().database().cluster()));
    return runHook(AttachedCluster.ACTION_PREFIX + action, variables, timeout);
  }

  /**
   * On an attached cluster, {@code hook} starts only once this agent has proved to be the owner.
   */
  CompletableFuture<Void> runHook(String hook, Map<String, String> variables, Duration timeout) {
    return new OwnerCheck(context)
        .confirmOwner()
        .thenCompose(
            unused ->
                context
                    .timers()
                    .awaitReply(
                        context.agents().getLocalAgent().runHook(hook, variables, timeout),
                        timeout));
  }
}
