package org.lossmeter.settings;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.action.HookedAction;

/**
 * Divides the steps of a trial on an existing cluster between its hooks and lossmeter, which
 * controls only the clients' links.
 */
public final class ClusterSteps {
  /** Ends the name of the hook's part of a link step that also has clients' links. */
  private static final String NODES_SUFFIX = "-nodes";

  private final TrialSettings settings;
  private final TargetBinding binding;

  public ClusterSteps(TrialSettings settings) {
    this.settings = settings;
    binding = new TargetBinding(settings, Role.DATABASE.formatName(1));
  }

  /** Returns whether a hook applies {@code step}, or the part of it that is between nodes. */
  public boolean needsHook(FaultStep step) {
    return settings.database().cluster() != null
        && HookedAction.ACTIONS.contains(step.action())
        && (!step.affectsLinks()
            || (binding.resolveTargets(step).stream().anyMatch(this::isNode)
                && binding.resolvePeers(step).stream().anyMatch(this::isNode)));
  }

  /** Returns whether lossmeter applies all or a part of {@code step}. */
  public boolean hasOwnPart(FaultStep step) {
    return !needsHook(step)
        || (step.affectsLinks()
            && !Stream.concat(
                    binding.resolveTargets(step).stream(), binding.resolvePeers(step).stream())
                .allMatch(this::isNode));
  }

  /**
   * Returns the steps that run. The nodes' links fail before those of the clients, because the
   * other order would let the replicas catch up.
   */
  List<FaultStep> translateSteps(List<FaultStep> steps) {
    List<FaultStep> translated = new ArrayList<>();
    for (FaultStep step : steps) {
      if (needsHook(step)) {
        translated.add(
            new FaultStep(
                new HookedAction(step.parameters()),
                hasOwnPart(step) ? step.name() + NODES_SUFFIX : step.name(),
                step.targets(),
                step.affectsLinks() && step.peers().isEmpty() ? List.of("databases") : step.peers(),
                step.duration(),
                step.unless(),
                step.trigger(),
                step.offset(),
                step.durationFrom()));
      }
      if (hasOwnPart(step)) {
        translated.add(needsHook(step) ? removeTrigger(step) : step);
      }
    }
    return translated;
  }

  /** Throws a {@link UsageException} that names each entry which {@code actions} lacks. */
  public void checkActions(AttachedCluster cluster) {
    Map<String, String> purposeByAction = new TreeMap<>();
    for (FaultStep step : settings.fault().steps()) {
      if (needsHook(step)) {
        purposeByAction.putIfAbsent(step.action().getLabel(), "step " + step.name());
        if (step.parameters().hasLastingEffect() && step.action() != Action.SIGNAL) {
          purposeByAction.putIfAbsent(HookedAction.HEAL, "the end of step " + step.name());
        }
      }
    }
    if (settings.fault().count() > 1) {
      purposeByAction.put(HookedAction.RESTORE, "fault.count above 1");
    }
    purposeByAction.keySet().removeAll(cluster.actions().keySet());
    if (!purposeByAction.isEmpty()) {
      throw new UsageException(
          "the fault %s needs these hooks in clusters.%s.actions of --local-config: %s"
              .formatted(
                  settings.fault().type(),
                  settings.database().cluster(),
                  purposeByAction.entrySet().stream()
                      .map(entry -> entry.getKey() + " (for " + entry.getValue() + ")")
                      .collect(Collectors.joining(", "))));
    }
  }

  private static FaultStep removeTrigger(FaultStep step) {
    return new FaultStep(
        step.parameters(),
        step.name(),
        step.targets(),
        step.peers(),
        step.duration(),
        step.unless(),
        null,
        null,
        step.durationFrom());
  }

  private boolean isNode(String process) {
    return binding.getRole(process) == Role.DATABASE;
  }
}
