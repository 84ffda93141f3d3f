package org.lossmeter.agent.fault;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.lossmeter.recording.observation.StepEffect;

/** The local effects of one fault step. Each is reverted at most once. Thread-safe. */
final class AppliedStep {
  private final String id;
  private final List<Effect> effects = new CopyOnWriteArrayList<>();
  private boolean reverted;

  AppliedStep(String id) {
    this.id = id;
  }

  String getId() {
    return id;
  }

  /** Reverts {@code effect} at once if the step was reverted while it was being applied. */
  synchronized void addEffect(Effect effect) throws IOException {
    effects.add(effect);
    if (reverted) {
      effect.revertEffect();
    }
  }

  synchronized boolean isReverted() {
    return reverted;
  }

  synchronized void revertEffects() throws IOException {
    if (!reverted) {
      reverted = true;
      for (Effect effect : effects) {
        effect.revertEffect();
      }
    }
  }

  void addAffectedCounts(List<StepEffect> counts) throws IOException {
    for (Effect effect : effects) {
      counts.addAll(effect.countAffected());
    }
  }
}
