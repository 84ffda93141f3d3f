package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StopTrackerTest {
  private final StopTracker tracker = new StopTracker();

  @Test
  void faultStepsStopHasADurationAndIsNotUnplanned() {
    tracker.recordSample(true, true, 100);
    tracker.recordSample(true, true, 600);

    assertThat(tracker.getStopDuration()).hasNanos(500);
    assertThat(tracker.getUnplannedStopDuration()).isZero();
    assertThat(tracker.getUnplannedSampleCount()).isZero();
  }

  @Test
  void unplannedStopIsRememberedAfterTheProcessContinues() {
    tracker.recordSample(false, false, 100);
    tracker.recordSample(true, false, 600);
    tracker.recordSample(true, false, 1_100);
    assertThat(tracker.getUnplannedStopDuration()).hasNanos(500);

    tracker.recordSample(false, false, 1_600);
    assertThat(tracker.getStopDuration()).isZero();
    assertThat(tracker.getUnplannedSampleCount()).isOne();
  }
}
