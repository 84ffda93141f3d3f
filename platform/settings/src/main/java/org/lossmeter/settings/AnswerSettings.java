package org.lossmeter.settings;

import java.util.List;

/**
 * What a campaign file lets its answers assume.
 *
 * @param correlation the highest correlation between the rounds of one trial, from 0 to 1
 * @param acceptUnproven the fault types that need no loss of another profile as proof
 */
public record AnswerSettings(double correlation, List<String> acceptUnproven) {
  public static final AnswerSettings DEFAULT = new AnswerSettings(0.2, List.of());

  public AnswerSettings {
    if (!(correlation >= 0 && correlation <= 1)) {
      throw new IllegalArgumentException("correlation is " + correlation + "; expected 0 to 1");
    }
    acceptUnproven = List.copyOf(acceptUnproven);
  }
}
