package org.lossmeter.agent.fault;

import java.io.IOException;
import java.util.Map;

/** What one fault step did on this machine. */
interface Effect {
  /** Returns how many processes, bytes or disk operations the step has affected, by target. */
  Map<String, Long> countAffected() throws IOException;

  /** Ends the effect, if it lasts. Called at most once. */
  default void revertEffect() throws IOException {}
}
