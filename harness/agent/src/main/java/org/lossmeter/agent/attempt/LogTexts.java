package org.lossmeter.agent.attempt;

import java.util.HashMap;
import java.util.Map;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.LossCauseSupport;
import org.lossmeter.common.EventKinds;

/** The texts in the servers' logs that an attempt records. */
final class LogTexts {
  private LogTexts() {}

  /** Returns the details of each text's {@link EventKinds#SERVER_LOG} event. */
  static Map<String, Map<String, String>> indexEventDetails(DatabaseAdapter adapter) {
    Map<String, Map<String, String>> detailsByText = new HashMap<>();
    LossCauseSupport causes = LossCauseSupport.of(adapter);
    causes
        .getLossLogTexts()
        .forEach(
            (text, mechanism) ->
                detailsByText.put(text, Map.of("mechanism", mechanism.getLabel(), "text", text)));
    causes
        .getPromotionObstacleLogTexts()
        .forEach(
            (text, meaning) ->
                detailsByText.put(
                    text, Map.of(EventKinds.PROMOTION_OBSTACLE, meaning, "text", text)));
    return detailsByText;
  }
}
