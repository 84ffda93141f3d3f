package org.lossmeter.settings.action;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.settings.ExpectedEffect;
import org.lossmeter.settings.WaitCondition;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.yaml.Value;

/** The actions that no agent applies. */
public final class ControlActions {
  private ControlActions() {}

  private interface Untargeted extends FaultAction {
    @Override
    default boolean hasTargets() {
      return false;
    }
  }

  /** Waits for the step's {@code duration}, or {@code until} a condition holds. */
  public record Wait(@Nullable WaitCondition until) implements Untargeted {
    public Wait(StepFields fields) {
      this(fields.findChoice("until", WaitCondition.values()));
      fields.acceptField("duration");
      if (until == null) {
        fields.requireValue("duration");
      }
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.NONE, Evidence.NONE);
    }

    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      if (until != null) {
        return driver.awaitPromotion();
      }
      Duration duration = Objects.requireNonNull(driver.getStep().duration());
      driver.setRemark("waited " + Durations.format(duration));
      return driver.awaitDelay(duration);
    }
  }

  /** Ends the effects of the earlier steps. */
  public record Heal() implements Untargeted {
    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.NONE, Evidence.NONE);
    }

    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      driver.setRemark("ended the effects of the earlier steps");
      return driver.liftEffects();
    }
  }

  /** Multiplies the load's rate by {@code factor} for the step's {@code duration}. */
  public record LoadBurst(int factor) implements Untargeted {
    private static final int MAX_FACTOR = 20;

    public LoadBurst(StepFields fields) {
      this(fields.requireValue("factor").asInt(2, MAX_FACTOR));
      fields.requireValue("duration");
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.SLOWDOWN, Evidence.EXTRA_WRITES);
    }

    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      return driver.startBurst(factor);
    }
  }

  /** Asks the failover tool to replace a healthy primary. */
  public record Switchover() implements Untargeted {
    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.DISRUPTION, Evidence.PROMOTIONS);
    }

    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      driver.setRemark("the failover manager accepted the switchover");
      return driver.requestSwitchover();
    }

    @Override
    public void validateStep(StepCheck check) {
      check.requireThat(
          !check.harnessStep(), "it acts on a database node; move the step to fault.steps");
      check.requireThat(
          check.settings().database().resolveType().listManagerTypes().stream()
              .filter(ManagerType::supportsSwitchover)
              .anyMatch(manager -> manager.name().equals(check.settings().failover().manager())),
          "it needs failover.manager: builtin, or another tool with a switchover; use an external step instead");
    }
  }

  /** The local {@code hook} applies the step or, without one, an operator does. */
  public record External(@Nullable String hook, @Nullable ExpectedEffect expect)
      implements FaultAction {
    public External(StepFields fields) {
      this(
          fields.findValue("hook").map(Value::asName).orElse(null),
          fields.findChoice("expect", ExpectedEffect.values()));
      fields.acceptField("duration");
    }

    @Override
    public ActionProperties describeProperties() {
      return Objects.requireNonNullElse(expect, ExpectedEffect.CHANGE).describeAction();
    }

    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      driver.setRemark(hook == null ? "an operator confirmed the step" : "the hook succeeded");
      return driver.runExternalStep(hook);
    }

    @Override
    public void validateStep(StepCheck check) {
      if (expect == ExpectedEffect.LAG) {
        check.requireDatabaseTargets();
      }
      check.requireThat(
          hook != null || check.harnessStep() || check.settings().fault().count() == 1,
          "an operator confirms a step once, so with fault.count above 1 it needs a hook");
      check.requireThat(
          check.earlierSteps().stream()
              .noneMatch(
                  step ->
                      step.parameters() instanceof External
                          && step.name().equals(check.step().name())),
          "external steps are confirmed by name, so each needs its own name");
    }

    @Override
    public boolean mayBlock() {
      return true;
    }
  }
}
