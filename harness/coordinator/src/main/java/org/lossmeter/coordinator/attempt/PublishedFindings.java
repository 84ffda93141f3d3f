package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.RoundFindingsStore;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.rules.legacy.LegacyImporter;

/** Copies the findings of an attempt's rounds from its agents to its directory. */
final class PublishedFindings {

  private final RoundFindingsStore store;
  private final Map<Endpoint, Integer> copiedCounts = new HashMap<>();
  private volatile List<RoundFindings> rounds = List.of();

  PublishedFindings(Path attemptDirectory) {
    store = new RoundFindingsStore(attemptDirectory);
  }

  /**
   * Returns {@code invalidity} with what any coordinator has copied to {@code attemptDirectory}.
   */
  static Invalidity addFindings(Path attemptDirectory, Invalidity invalidity) throws IOException {
    return LegacyImporter.readUnrecordedLoss(attemptDirectory)
        .map(invalidity::withRoundLoss)
        .orElse(invalidity)
        .withRoundFindings(
            RoundFindings.mergeByRound(
                Stream.concat(
                        invalidity.roundFindings().stream(),
                        new RoundFindingsStore(attemptDirectory).listVersions(0).stream())
                    .toList()));
  }

  /** {@code fetcher} returns an agent's versions from an index on, or none if it does not reply. */
  void copyNewVersions(
      Map<Endpoint, AttemptStatus> statuses,
      BiFunction<Endpoint, Integer, List<RoundFindings>> fetcher)
      throws IOException {
    for (Map.Entry<Endpoint, AttemptStatus> status : statuses.entrySet()) {
      int copiedCount = copiedCounts.getOrDefault(status.getKey(), 0);
      if (copiedCount < status.getValue().roundFindingsCount()) {
        for (RoundFindings version : fetcher.apply(status.getKey(), copiedCount)) {
          store.addVersion(version);
          copiedCounts.merge(status.getKey(), 1, Integer::sum);
          rounds =
              RoundFindings.mergeByRound(
                  Stream.concat(rounds.stream(), Stream.of(version.omitLostWrites())).toList());
        }
      }
    }
  }

  /** Returns the rounds that this instance has copied, without their lost writes. Thread-safe. */
  List<RoundFindings> listRounds() {
    return rounds;
  }

  /** Deletes the copies, which a committed recording supersedes. */
  void deleteCopies() throws IOException {
    store.deleteVersions();
  }
}
