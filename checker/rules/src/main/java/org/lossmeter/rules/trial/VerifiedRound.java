package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.UnverifiedPrimary;

/** What the workers' events showed about a finished round. It replaces them if they are lost. */
public record VerifiedRound(int number, List<UnverifiedPrimary> unverifiedPrimaries) {
  /** Omits the rounds that are marked already. {@code findings} are those of {@code recording}. */
  public static List<VerifiedRound> listNewRounds(
      Recording recording, List<RoundFindings> findings) {
    Observations observed = Objects.requireNonNull(recording.trial().observations());
    return findings.stream()
        .filter(round -> round.finished() && !observed.getRound(round.number()).primariesVerified())
        .flatMap(round -> verifyRound(recording, round).stream())
        .toList();
  }

  private static Optional<VerifiedRound> verifyRound(Recording recording, RoundFindings findings) {
    int number = findings.number();
    if (!findings.reasons().contains(Reason.UNREAD_PRIMARY)) {
      return Optional.of(new VerifiedRound(number, List.of()));
    }
    Rounds rounds = new Rounds(recording);

    UnverifiedAcks unverified = new UnverifiedAcks(rounds, new Classification(rounds));
    return Optional.of(new VerifiedRound(number, unverified.listPrimaries(number)));
  }

  public RoundObservation markRound(RoundObservation round) {
    return round.withPrimariesVerified(true).withUnverifiedPrimaries(unverifiedPrimaries);
  }
}
