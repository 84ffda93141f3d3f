package org.lossmeter.controller.agents;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.EventKinds;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.ControllerMetrics;
import org.lossmeter.control.LoadSample;
import org.lossmeter.control.Phase;
import org.lossmeter.controller.port.ProgressPort;
import org.lossmeter.recording.Invalidity;

/** Publishes the attempt's progress to the local agent, where the coordinator reads it. */
public final class ProgressReporter {
  private final ProgressPort output;
  private final Supplier<LoadSample> sampler;
  private Phase phase = Phase.SETUP;
  private int round;
  private int roundCount;
  private boolean restoreExtended;
  private String activity = "starting the processes";
  private @Nullable String awaitedExternalStep;
  private @Nullable Invalidity abort;
  private @Nullable ControllerMetrics metrics;

  public ProgressReporter(ProgressPort output, Supplier<LoadSample> sampler) {
    this.output = output;
    this.sampler = sampler;
  }

  /** Has no effect once the attempt is finished. */
  public void enterPhase(Phase nextPhase, String nextActivity) {
    if (phase != Phase.DONE && phase != Phase.ABORTED) {
      phase = nextPhase;
      activity = nextActivity;
      publishProgress();
    }
  }

  public void setActivity(String nextActivity) {
    enterPhase(phase, nextActivity);
  }

  public void setRound(int number, int count) {
    restoreExtended &= number == round;
    round = number;
    roundCount = count;
  }

  public void recordRestoreExtension() {
    restoreExtended = true;
    publishProgress();
  }

  public void setAwaitedExternalStep(@Nullable String step) {
    awaitedExternalStep = step;
    publishProgress();
  }

  public void recordStep(BoundStep bound) {
    output.recordEvent(
        EventKinds.FAULT_STEP,
        String.join(" ", bound.targets()),
        Map.of("step", bound.step().name(), "action", bound.step().action().getLabel()));
  }

  public void finishAttempt(ControllerMetrics finalMetrics) {
    metrics = finalMetrics;
    enterPhase(Phase.DONE, "the recording is committed");
  }

  public void abortAttempt(Invalidity invalidity) {
    abort = invalidity;
    enterPhase(Phase.ABORTED, invalidity.detail());
  }

  /** See {@link ProgressPort#awaitStopRequest}. */
  public CompletableFuture<Void> awaitStopRequest() {
    return output.awaitStopRequest();
  }

  public void publishProgress() {
    output.publishProgress(getProgress());
  }

  public AttemptProgress getProgress() {
    LoadSample sample = sampler.get();
    return new AttemptProgress(
        phase,
        sample.elapsedMillis(),
        sample.sent(),
        sample.acknowledged(),
        sample.ledgerBacklogBytes(),
        phase == Phase.LOAD && roundCount > 1
            ? "round " + round + " of " + roundCount + ": " + activity
            : activity,
        awaitedExternalStep,
        abort,
        metrics,
        round,
        restoreExtended);
  }

  public void recordRateReduction(int roundNumber) {
    output.recordEvent(EventKinds.RATE_REDUCED, "", Map.of("round", Integer.toString(roundNumber)));
  }

  public void recordCompleteRead(String node, String readName) {
    output.recordEvent(EventKinds.COMPLETE_READ, node, Map.of("read", readName));
  }
}
