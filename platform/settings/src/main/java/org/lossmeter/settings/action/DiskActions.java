package org.lossmeter.settings.action;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.settings.WipeMode;

/** The actions on the targets' disks. */
public final class DiskActions {
  private DiskActions() {}

  /** A state of the disk that lasts as long as its step. */
  public sealed interface Impairment extends FaultAction {
    @Override
    default ActionProperties describeProperties() {
      return new ActionProperties(Impact.DISRUPTION, Evidence.DISK_OPERATIONS);
    }

    @Override
    default void applyOn(FaultHost host) throws IOException {
      host.impairDisks(this);
    }

    @Override
    default boolean hasLastingEffect() {
      return true;
    }
  }

  /** Blocks every sync. */
  public record Stall() implements Impairment {}

  /** Fails every write that extends a file, with ENOSPC. */
  public record Full() implements Impairment {}

  /** Fails every sync with EIO. */
  public record Failure() implements Impairment {}

  /** Adds {@code delay} to every sync. */
  public record Delay(Duration delay) implements Impairment {
    public Delay(StepFields fields) {
      this(fields.requireDelay());
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.SLOWDOWN, Evidence.DISK_OPERATIONS);
    }
  }

  /** Copies the files for a later {@link Wipe}. */
  public record Snapshot() implements FaultAction {
    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.NONE, Evidence.PROCESSES);
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.takeSnapshots();
    }

    @Override
    public boolean mayBlock() {
      return true;
    }
  }

  /**
   * Replaces or damages the files. {@code bytes} is the distance of a log's damage from its end.
   */
  public record Wipe(WipeMode wipe, @Nullable Integer bytes) implements FaultAction {
    public Wipe(StepFields fields) {
      this(
          fields.getChoice("wipe", WipeMode.EMPTY),
          fields.getChoice("wipe", WipeMode.EMPTY).damagesLogTail()
              ? fields.requireValue("bytes").asInt(1, Integer.MAX_VALUE)
              : null);
    }

    @Override
    public ActionProperties describeProperties() {
      return new ActionProperties(Impact.DISRUPTION, Evidence.PROCESSES);
    }

    @Override
    public void applyOn(FaultHost host) throws IOException {
      host.wipeDisks(this);
    }

    @Override
    public void validateStep(StepCheck check) {
      if (wipe.damagesLogTail()) {
        check.requireDatabaseTargets();
      }
      List<String> copied =
          check.earlierSteps().stream()
              .filter(step -> step.parameters() instanceof Snapshot)
              .flatMap(step -> check.binding().resolveTargets(step).stream())
              .toList();
      check.requireThat(
          wipe != WipeMode.SNAPSHOT
              || copied.containsAll(check.binding().resolveTargets(check.step())),
          "it needs an earlier snapshot step for " + check.step().targets());
    }

    @Override
    public boolean mayBlock() {
      return true;
    }
  }
}
