package org.lossmeter.adapter;

import java.util.List;
import java.util.Map;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.TrialSettings;

/** Implemented by a {@link DatabaseAdapter} whose reports explain losses and missing failovers. */
public interface LossCauseSupport {
  /**
   * Returns the ways in which {@code server} can lose writes under its reported settings, besides
   * those that the {@code replication.*} and {@code failover.*} settings show. The recording stores
   * them, and a report names one only if a round's observations show its mechanism at work.
   */
  List<LossCause> listPossibleCauses(TrialSettings settings, ServerObservation server);

  /**
   * Returns the literal texts by which a server's log shows a mechanism. Only these texts are
   * recorded, never the rest of a line.
   */
  default Map<String, LossMechanism> getLossLogTexts() {
    return Map.of();
  }

  /**
   * Returns the literal texts by which a failover tool logs why it does not promote a node, each
   * with a clause that explains it. A report quotes them if no failover happened.
   */
  default Map<String, String> getPromotionObstacleLogTexts() {
    return Map.of();
  }

  /** Returns the support of {@code adapter}, or one that knows no cause. */
  static LossCauseSupport of(DatabaseAdapter adapter) {
    return adapter instanceof LossCauseSupport support ? support : (settings, server) -> List.of();
  }
}
