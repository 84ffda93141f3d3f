package org.lossmeter.settings.action;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.yaml.Value;

/** The actions that stop, kill and start processes. */
public final class ProcessActions {
  private ProcessActions() {}

  /** {@code autoRestart} applies to a killed process other than a database node. */
  public record SendSignal(Signal signal, boolean autoRestart) implements FaultAction {
    public SendSignal(StepFields fields) {
      this(
          fields.requireValue("signal").asChoice(Signal.values()),
          fields.findChoice("signal", Signal.values()) == Signal.STOP || readAutoRestart(fields));
    }

    @Override
    public ActionProperties describeProperties() {
      Impact impact =
          switch (signal) {
            case KILL, TERM -> Impact.EXIT;
            case STOP -> Impact.PAUSE;
            case CONT -> Impact.RESUMPTION;
          };
      return new ActionProperties(impact, Evidence.PROCESSES);
    }

    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      CompletableFuture<Void> sent = driver.applyOnAgents();
      if (signal != Signal.KILL) {
        return sent;
      }
      // A server can take seconds to exit, in which a delayed link would deliver its backlog. The
      // kernel's own buffers can be discarded only after the exit.
      return CompletableFuture.allOf(sent, driver.discardRemoteBytes())
          .thenCompose(unused -> driver.discardHeldBytes());
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.sendSignal(signal, autoRestart);
    }

    @Override
    public void validateStep(StepCheck check) {
      checkController(check, autoRestart, "it needs auto_restart: true");
      checkController(
          check,
          signal != Signal.STOP || check.step().duration() != null,
          "stopping it needs a duration");
    }

    @Override
    public boolean hasLastingEffect() {
      return signal == Signal.STOP;
    }

    @Override
    public boolean endsPause() {
      return signal == Signal.CONT || signal == Signal.KILL;
    }
  }

  /**
   * Ends the targets' syncs and traffic at one instant, and then kills them. The links of a target
   * that stays down are silent until its restart, as those of a machine without power are.
   *
   * @param tornWrites whether a real server's files keep their unsynced bytes up to a point inside
   *     a write
   */
  public record PowerCut(
      boolean autoRestart, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tornWrites)
      implements FaultAction {
    public PowerCut(StepFields fields) {
      this(
          readAutoRestart(fields),
          fields.findValue("torn_writes").map(Value::asBoolean).orElse(false));
    }

    public PowerCut(boolean autoRestart) {
      this(autoRestart, false);
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.EXIT, Evidence.PROCESSES);
    }

    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      return driver
          .removePower()
          .thenCompose(unused -> driver.silenceLinks(autoRestart))
          .thenCompose(unused -> driver.applyOnAgents())
          .thenCompose(unused -> driver.discardHeldBytes());
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.cutPower(this);
    }

    @Override
    public boolean endsPause() {
      return true;
    }

    @Override
    public void validateStep(StepCheck check) {
      checkController(check, autoRestart, "it needs auto_restart: true");
    }
  }

  /**
   * Stops the targets for {@code delay} after each {@code interval} of running, as CPU throttling
   * does.
   */
  public record PeriodicPause(Duration interval, Duration delay) implements FaultAction {
    public PeriodicPause(StepFields fields) {
      this(
          fields.requireValue("interval").asDuration(Duration.ofMillis(50), Duration.ofHours(1)),
          fields.requireDelay());
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.UNKNOWN, Evidence.PROCESSES);
    }

    /** Repeats until a pause is refused, as each is once the step's effect has been lifted. */
    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      CompletableFuture<Void> paused =
          driver.applyPart(FaultStep.of(new SendSignal(Signal.STOP, true), delay));
      paused
          .thenCompose(unused -> driver.awaitDelay(delay.plus(interval)))
          .thenRun(() -> injectFault(driver));
      return paused;
    }

    @Override
    public void validateStep(StepCheck check) {
      checkController(check, /* returns= */ false, "it cannot pause itself repeatedly");
      check.requireThat(
          !check.harnessStep() || check.step().duration() != null,
          "in harness_faults it needs a duration");
    }

    @Override
    public boolean hasLastingEffect() {
      return true;
    }
  }

  /** Starts the targets once they have shut down. */
  public record Restart() implements FaultAction {
    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.RESUMPTION, Evidence.PROCESSES);
    }

    @Override
    public CompletableFuture<Void> injectFault(StepDriver driver) {
      return driver.restoreLinks().thenCompose(unused -> driver.applyOnAgents());
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.restartTargets();
    }

    @Override
    public boolean mayBlock() {
      return true;
    }
  }

  private static boolean readAutoRestart(StepFields fields) {
    return fields.findValue("auto_restart").map(Value::asBoolean).orElse(true);
  }

  private static void checkController(StepCheck check, boolean returns, String problem) {
    check.requireThat(
        returns || !check.listTargetRoles().contains(Role.CONTROLLER),
        "the controller runs the steps, so " + problem);
  }
}
