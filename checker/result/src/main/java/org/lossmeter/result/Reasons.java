package org.lossmeter.result;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;

/** Collects the reasons of a round or a trial, and one description for each. Not thread-safe. */
public final class Reasons {
  private final Map<Reason, Set<String>> detailsByReason = new EnumMap<>(Reason.class);

  /** Returns every reason of {@code rounds}, described by the first round that has it. */
  public static Reasons mergeRounds(List<TrialResult.Round> rounds) {
    Reasons merged = new Reasons();
    for (Reason reason : Reason.values()) {
      List<TrialResult.Round> matches =
          rounds.stream().filter(round -> round.reasons().contains(reason)).toList();
      if (!matches.isEmpty()) {
        TrialResult.Round first = matches.get(0);
        String prefix =
            rounds.size() == 1
                ? ""
                : String.format(
                    Locale.ROOT,
                    "in %,d of %,d rounds, first in round %d: ",
                    matches.size(),
                    rounds.size(),
                    first.number());
        merged.addDetail(
            reason, prefix + first.reasonDetails().get(first.reasons().indexOf(reason)));
      }
    }
    return merged;
  }

  /** {@code arguments} fill the detail's template. */
  public void add(ReasonDetail detail, Object... arguments) {
    addDetail(detail.reason, String.format(Locale.ROOT, detail.template, arguments));
  }

  public List<Reason> listReasons() {
    return List.copyOf(detailsByReason.keySet());
  }

  /** Returns one description for each element of {@link #listReasons}. */
  public List<String> listDetails() {
    return detailsByReason.values().stream().map(details -> String.join("; ", details)).toList();
  }

  /** Returns the findings of round {@code number} with these reasons and no counts. */
  public RoundFindings toFindings(int number, boolean finished) {
    return new RoundFindings(
        number, finished, 0, 0, 0, 0, LossBounds.ZERO, listReasons(), listDetails(), List.of());
  }

  public void addDetail(Reason reason, String detail) {
    detailsByReason.computeIfAbsent(reason, absent -> new LinkedHashSet<>()).add(detail);
  }
}
