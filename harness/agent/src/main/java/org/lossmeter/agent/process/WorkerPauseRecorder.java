package org.lossmeter.agent.process;

import java.time.Duration;
import java.util.function.Consumer;
import org.lossmeter.common.EventKinds;
import org.lossmeter.process.BlockingTasks;

/**
 * Records when a worker stops and continues, because a stopped worker cannot record its last ack.
 *
 * @param eventRecorder receives the kind of each event
 */
record WorkerPauseRecorder(Incarnation worker, Consumer<String> eventRecorder) {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  /** Samples the worker's state until it exits. */
  void startSampling() {
    scheduleSample(/* wasStopped= */ false);
  }

  private void scheduleSample(boolean wasStopped) {
    BlockingTasks.scheduleTask(
        "sampling the state of a worker", SAMPLE_INTERVAL, () -> sampleState(wasStopped));
  }

  private void sampleState(boolean wasStopped) {
    boolean stopped = worker.isStopped();
    if (worker.isAlive()) {
      if (stopped != wasStopped) {
        eventRecorder.accept(stopped ? EventKinds.WORKER_STOPPED : EventKinds.WORKER_CONTINUED);
      }
      scheduleSample(stopped);
    }
  }
}
