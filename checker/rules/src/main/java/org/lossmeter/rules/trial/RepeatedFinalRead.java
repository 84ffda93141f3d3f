package org.lossmeter.rules.trial;

import java.util.List;
import java.util.function.ToLongFunction;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.RoundFindings;

/**
 * A controller that takes over before the commit repeats the final read. Its recording replaces the
 * published findings, so it must keep the loss that the earlier read found.
 *
 * @param earlierLosses what earlier controllers published of {@link Reconciler#listFinalLosses}
 */
public record RepeatedFinalRead(List<RoundFindings> earlierLosses) {
  public static final Invalidity SMALLER_LOSS =
      InvalidityRules.describeFailedRead(
          "the final read was repeated after a takeover, and found less loss than before");

  public static RepeatedFinalRead selectLosses(List<RoundFindings> published) {
    return new RepeatedFinalRead(
        published.stream()
            .filter(round -> round.revision() == RoundFindings.FINAL_REVISION)
            .toList());
  }

  public boolean isConfirmedBy(List<RoundFindings> losses) {
    return hasAtLeast(losses, round -> round.lossBounds().lower())
        && hasAtLeast(losses, round -> round.lossBounds().lower() + round.acknowledgedLogOnly());
  }

  /**
   * The takeover can move a loss to a {@link TrailingRound}, where publishing it would count it
   * twice.
   */
  public List<RoundFindings> selectPublishable(List<RoundFindings> losses) {
    boolean moved =
        earlierLosses.stream()
            .anyMatch(
                earlier ->
                    losses.stream()
                        .noneMatch(
                            round ->
                                round.number() == earlier.number()
                                    && round.lossBounds().lower() >= earlier.lossBounds().lower()));
    return moved ? List.of() : losses;
  }

  private boolean hasAtLeast(List<RoundFindings> losses, ToLongFunction<RoundFindings> counter) {
    return losses.stream().mapToLong(counter).sum()
        >= earlierLosses.stream().mapToLong(counter).sum();
  }
}
