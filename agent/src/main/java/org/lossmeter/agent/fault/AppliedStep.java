package org.lossmeter.agent.fault;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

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

  synchronized void revertEffects() throws IOException {
    if (!reverted) {
      reverted = true;
      for (Effect effect : effects) {
        effect.revertEffect();
      }
    }
  }

  /** Adds the count of each target to {@code counts}. */
  void addAffectedCounts(Map<String, Long> counts) throws IOException {
    for (Effect effect : effects) {
      effect.countAffected().forEach((target, count) -> counts.merge(target, count, Long::sum));
    }
  }
}
