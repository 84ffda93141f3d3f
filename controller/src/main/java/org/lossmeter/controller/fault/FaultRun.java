package org.lossmeter.controller.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.lossmeter.agent.BoundStep;
import org.lossmeter.controller.cluster.Primary;
import org.lossmeter.controller.remote.Deadline;
import org.lossmeter.controller.remote.Tasks;
import org.lossmeter.core.Durations;
import org.lossmeter.core.EventKinds;
import org.lossmeter.core.StepEvidence;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.TargetBinding;

/**
 * Runs the steps of one fault in order and collects the evidence of their effects. Not thread-safe.
 */
public final class FaultRun {
  private final FaultEnvironment environment;
  private final StepInjector injector;
  private final String idPrefix;
  private final StepWrapper wrapper;
  private final TargetBinding binding;
  private final RequiredTargets requiredTargets;
  private final List<ApplyStall> applyStalls = new ArrayList<>();
  private final List<Deadline> effectEnds = new ArrayList<>();
  private final Set<String> affectedProcesses = new TreeSet<>();
  private long term;

  /** Surrounds the injection of each step, for example with markers. */
  public interface StepWrapper {
    /** Calls {@code injection} once and returns its result: whether the step was confirmed. */
    boolean wrapInjection(FaultStep step, Callable<Boolean> injection) throws Exception;
  }

  /** What a step did, measured when the whole fault is over. */
  private record Effect(boolean effective, String detail) {
    /** A step is effective if it affected something and missed no required target. */
    static Effect fromCount(String unit, long count, List<String> missedTargets) {
      String detail = unit + ": " + count;
      return missedTargets.isEmpty()
          ? new Effect(count > 0, detail)
          : new Effect(false, detail + ", none for " + String.join(", ", missedTargets));
    }
  }

  /**
   * Binds the targets of all steps to the roles under {@code primary}. {@code idPrefix} is unique
   * in the attempt.
   */
  public FaultRun(
      FaultEnvironment environment, String idPrefix, Primary primary, StepWrapper wrapper) {
    this.environment = environment;
    this.injector = new StepInjector(environment.plan(), environment.agents());
    this.idPrefix = idPrefix;
    this.wrapper = wrapper;
    this.binding = new TargetBinding(environment.plan().settings(), primary.node());
    this.requiredTargets = new RequiredTargets(binding, primary.node());
    this.term = primary.term();
  }

  /** Returns when every step has run and every step's duration has passed. */
  public List<StepEvidence> runSteps(List<FaultStep> steps) throws Exception {
    Map<BoundStep, Supplier<Effect>> effects = new LinkedHashMap<>();
    for (FaultStep step : steps) {
      BoundStep bound =
          new BoundStep(
              idPrefix + effects.size() + "/",
              step,
              binding.resolveTargets(step),
              binding.resolvePeers(step));
      environment
          .eventLog()
          .record(
              EventKinds.FAULT_STEP,
              String.join(" ", bound.targets()),
              Map.of("step", step.name(), "action", step.action().getLabel()));
      wrapper.wrapInjection(
          step,
          () -> {
            try {
              effects.put(bound, injectStep(bound));
              return true;
            } catch (IOException | ExecutionException | TimeoutException e) {
              effects.put(bound, () -> new Effect(false, Tasks.describeFailure(e)));
              return false;
            }
          });
    }
    for (Deadline end : effectEnds) {
      Tasks.sleep(end.getRemaining());
    }
    endApplyStalls();
    List<StepEvidence> evidence = new ArrayList<>();
    effects.forEach(
        (bound, supplier) -> {
          Effect effect = supplier.get();
          evidence.add(
              new StepEvidence(
                  bound.step().name(),
                  bound.step().action().getLabel(),
                  bound.targets(),
                  effect.effective(),
                  effect.detail()));
        });
    return evidence;
  }

  private Supplier<Effect> injectStep(BoundStep bound)
      throws IOException, ExecutionException, InterruptedException, TimeoutException {
    return switch (bound.step().action()) {
      case WAIT -> confirmEffect(awaitCondition(bound.step()));
      case HEAL -> {
        injector.healProcesses(idPrefix, affectedProcesses);
        endApplyStalls();
        effectEnds.clear();
        yield confirmEffect("ended the effects of the earlier steps");
      }
      case SWITCHOVER -> {
        environment
            .manager()
            .requestSwitchover()
            .get(getFailoverDeadline().toNanos(), TimeUnit.NANOSECONDS);
        yield confirmEffect("the failover manager accepted the switchover");
      }
      case EXTERNAL -> {
        ExternalStep.awaitStep(environment, bound);
        yield confirmEffect(
            bound.step().hook() == null ? "an operator confirmed the step" : "the hook succeeded");
      }
      case APPLY_STALL -> stallAppliers(bound);
      case SIGNAL, POWER_CUT, RESTART, SNAPSHOT, WIPE ->
          injectThroughAgents(bound, "processes affected");
      case LINK_STALL, LINK_DELAY -> injectThroughAgents(bound, "bytes held");
      case LINK_RESET -> injectThroughAgents(bound, "connections reset");
      case DISK_STALL, DISK_DELAY, DISK_FULL ->
          injectThroughAgents(bound, "disk operations affected");
    };
  }

  private Supplier<Effect> injectThroughAgents(BoundStep bound, String unit)
      throws ExecutionException, InterruptedException, TimeoutException {
    Duration duration = bound.step().duration();
    affectedProcesses.addAll(bound.targets());
    affectedProcesses.addAll(bound.peers());
    injector.applyStep(bound);
    if (duration != null) {
      effectEnds.add(Deadline.after(duration));
    }
    return () -> {
      Map<String, Long> counts = injector.countEffect(bound);
      return Effect.fromCount(
          unit,
          counts.values().stream().mapToLong(Long::longValue).sum(),
          requiredTargets.listMissedTargets(bound, counts));
    };
  }

  private Supplier<Effect> stallAppliers(BoundStep bound) throws IOException {
    Duration duration = bound.step().duration();
    List<ApplyStall> stalls = new ArrayList<>();
    for (String node : bound.targets()) {
      ApplyStall stall = ApplyStall.startStall(environment.admin(), node, duration);
      stalls.add(stall);
      applyStalls.add(stall);
    }
    if (duration != null) {
      effectEnds.add(Deadline.after(duration));
    }
    return () -> {
      List<String> missedNodes =
          stalls.stream()
              .filter(stall -> !stall.wasBacklogObserved())
              .map(ApplyStall::getNode)
              .toList();
      return Effect.fromCount(
          "nodes with an unapplied backlog", stalls.size() - missedNodes.size(), missedNodes);
    };
  }

  /** A promotion that does not come is no miss of the step: the verdict names it as no_failover. */
  private String awaitCondition(FaultStep step) throws InterruptedException {
    Duration duration = Objects.requireNonNullElse(step.duration(), getFailoverDeadline());
    if (step.until() == null) {
      Tasks.sleep(duration);
      return "waited " + Durations.format(duration);
    }
    Optional<Primary> promoted =
        environment.observer().awaitPromotion(term, Deadline.after(duration)::hasPassed);
    promoted.ifPresent(primary -> term = primary.term());
    return promoted
        .map(primary -> primary + " was promoted")
        .orElse("no promotion within " + Durations.format(duration));
  }

  private void endApplyStalls() throws InterruptedException {
    for (ApplyStall stall : applyStalls) {
      stall.endStall();
    }
  }

  private Duration getFailoverDeadline() {
    return environment.plan().settings().failover().deadline();
  }

  private static Supplier<Effect> confirmEffect(String detail) {
    return () -> new Effect(true, detail);
  }
}
