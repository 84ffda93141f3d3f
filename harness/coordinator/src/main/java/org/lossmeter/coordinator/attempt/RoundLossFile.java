package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;

/**
 * The highest loss that an agent has reported for an attempt's rounds. It outlives the agents and
 * the coordinator, so that no rerun hides it.
 */
record RoundLossFile(Path attemptDirectory) {
  private static final String FILE_NAME = "round-loss.json";

  void recordStatuses(Collection<AttemptStatus> statuses) throws IOException {
    LossBounds known = readLoss();
    LossBounds highest =
        statuses.stream().map(AttemptStatus::roundLoss).reduce(known, LossBounds::mergeMaximum);
    if (!highest.equals(known)) {
      JsonFiles.writeDurably(attemptDirectory.resolve(FILE_NAME), highest);
    }
  }

  Invalidity addLoss(Invalidity invalidity) throws IOException {
    LossBounds loss = readLoss().mergeMaximum(invalidity.roundLoss());
    return loss.upper() == 0 ? invalidity : invalidity.withRoundLoss(loss);
  }

  private LossBounds readLoss() throws IOException {
    return JsonFiles.readIfExists(attemptDirectory.resolve(FILE_NAME), LossBounds.class)
        .orElse(LossBounds.ZERO);
  }
}
