package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.fleet.UsageWindow;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.TrialDemand;

/**
 * How fast a campaign fills idle machines. It comes from the real placement, measured limits and
 * {@link SetupLimit}, which run in virtual time on machines that use what is estimated.
 *
 * @param runningCounts the running trials after each wave of starts, if none has ended
 */
record StartRamp(List<Integer> runningCounts) {
  static final StartRamp NONE = new StartRamp(List.of());

  private static final Duration WAVE_INTERVAL = SetupLimit.TYPICAL_DURATION;

  /** Longer than the warm-up of any trial delays the next one. */
  private static final int MAX_WAVE_COUNT = 25;

  private static final long SAMPLES_PER_WAVE = WAVE_INTERVAL.dividedBy(UsageWindow.SAMPLE_INTERVAL);

  static StartRamp simulateStarts(List<TrialDemand> trials, List<MachineLoad> idle) {
    int trialCount = Placer.placeTrials(trials.iterator(), idle).size();
    List<TrialDemand> queued = new ArrayList<>(trials.subList(0, trialCount));
    Map<Endpoint, UsageWindow> windows = new HashMap<>();
    List<Integer> runningCounts = new ArrayList<>();
    List<MachineLoad> machines = idle;
    while (!queued.isEmpty() && runningCounts.size() < MAX_WAVE_COUNT) {
      List<MachineLoad> limited =
          machines.stream()
              .map(machine -> getWindow(windows, machine.agent()).applyLimit(machine))
              .toList();
      SetupLimit setupLimit = new SetupLimit(limited, List.of());
      int index = 0;
      for (Placement placement : Placer.placeTrials(queued.iterator(), limited)) {
        if (setupLimit.tryStart(placement)) {
          queued.remove(index);
          machines = placement.addReservations(machines);
          placement
              .processesByAgent()
              .forEach((agent, processes) -> getWindow(windows, agent).recordStart(processes));
        } else {
          index++;
        }
      }
      runningCounts.add(trialCount - queued.size());
      for (long sample = 0; sample < SAMPLES_PER_WAVE; sample++) {
        machines.forEach(machine -> getWindow(windows, machine.agent()).addPrediction(machine));
      }
    }
    return new StartRamp(runningCounts);
  }

  /** Returns the earliest time at which {@code trialCount} trials may run at once. */
  Duration findStartTime(int trialCount) {
    long waveCount = runningCounts.stream().filter(count -> count < trialCount).count();
    return WAVE_INTERVAL.multipliedBy(Math.min(waveCount, Math.max(0, runningCounts.size() - 1)));
  }

  /** Returns the most trials that start at once. */
  int getSetupCount() {
    return runningCounts.isEmpty() ? Integer.MAX_VALUE : runningCounts.get(0);
  }

  private static UsageWindow getWindow(Map<Endpoint, UsageWindow> windows, Endpoint agent) {
    return windows.computeIfAbsent(agent, absent -> new UsageWindow());
  }
}
