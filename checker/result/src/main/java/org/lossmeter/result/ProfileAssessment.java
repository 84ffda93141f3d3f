package org.lossmeter.result;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checker's conclusions about one profile.
 *
 * @param answer null for a control or a calibration
 * @param obstacles empty unless the answer is not yet
 * @param forecast null if further trials like the profile's cannot give a yes
 */
public record ProfileAssessment(
    ProfileSummary profile,
    @Nullable Answer answer,
    List<AnswerObstacle> obstacles,
    @Nullable Forecast forecast) {

  /** Returns whether no further input or trial can give this profile a yes. */
  public boolean isYesRuledOut() {
    return answer == Answer.NO
        || obstacles.stream()
            .anyMatch(obstacle -> obstacle.getRemedy() == AnswerObstacle.Remedy.NONE);
  }
}
