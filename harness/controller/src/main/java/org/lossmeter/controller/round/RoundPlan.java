package org.lossmeter.controller.round;

import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.Marker;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.TrialSettings;

/**
 * What is known of a round before it begins.
 *
 * @param number counts from 1
 * @param last whether the final read serves this round
 */
record RoundPlan(int number, boolean last, String primary, RoundDraw draw) {
  static RoundPlan create(TrialSettings settings, int number, String primary) {
    return new RoundPlan(
        number, number == settings.fault().count(), primary, RoundDraw.drawRound(settings, number));
  }

  /** Returns the prefix of the round's step IDs and ledger decisions. */
  static String formatIdPrefix(int number) {
    return Marker.qualifyStep(number, "fault/");
  }

  String getIdPrefix() {
    return formatIdPrefix(number);
  }

  <T> LogKey<T> createKey(String name, Class<T> type) {
    return new LogKey<>(getIdPrefix() + name, type);
  }
}
