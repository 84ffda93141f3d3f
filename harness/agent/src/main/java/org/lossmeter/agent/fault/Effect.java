package org.lossmeter.agent.fault;

import java.io.IOException;
import java.util.List;
import org.lossmeter.recording.observation.StepEffect;

/** What one fault step did on this machine. */
interface Effect {
  /** Returns an effect on {@code process} that does not last. */
  static Effect countIf(boolean affected, String process) {
    return () -> List.of(StepEffect.ofProcess(process, affected ? 1 : 0));
  }

  /** Returns an effect that counts nothing, and that {@code reversal} ends. */
  static Effect revertWith(Runnable reversal) {
    return new Effect() {
      @Override
      public List<StepEffect> countAffected() {
        return List.of();
      }

      @Override
      public void revertEffect() {
        reversal.run();
      }
    };
  }

  /** Returns how many processes, bytes or disk operations the step has affected. */
  List<StepEffect> countAffected() throws IOException;

  /** Ends the effect, if it lasts. Called at most once. */
  default void revertEffect() throws IOException {}
}
