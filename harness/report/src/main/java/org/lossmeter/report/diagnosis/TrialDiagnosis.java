package org.lossmeter.report.diagnosis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.RoundRules;
import org.lossmeter.rules.trial.Rounds;

/** Computes a trial's {@link Diagnosis}: a pure function of its recording that changes no count. */
public final class TrialDiagnosis {
  private static final LossCause CALIBRATION =
      LossCause.of(
          LossMechanism.CALIBRATION,
          "database.calibration_loss is set.",
          "The database acknowledged some writes without storing them.",
          "None is needed: a calibration checks lossmeter's count.");

  private TrialDiagnosis() {}

  public static Diagnosis diagnoseTrial(Recording recording, TrialResult result) {
    TrialRecord trial = recording.trial();
    Map<Integer, RoundFacts> rounds = RoundFacts.indexRounds(trial, recording.events());
    List<@Nullable Long> downtimes = new ArrayList<>();
    List<@Nullable Long> totalDowntimes = new ArrayList<>();
    List<Integer> unrecovered = new ArrayList<>();
    List<@Nullable Long> medians = new ArrayList<>();
    List<@Nullable Long> tails = new ArrayList<>();
    List<@Nullable Long> commitRates = new ArrayList<>();
    List<@Nullable Long> ackRates = new ArrayList<>();
    int roundCount = trial.observations() == null ? 0 : trial.observations().rounds().size();
    for (int number = 1; number <= roundCount; number++) {
      Optional<RoundFacts> round = Optional.ofNullable(rounds.get(number));
      List<AckHistory.Interval> outages =
          round
              .filter(facts -> !facts.wasEndedByHarness())
              .flatMap(RoundFacts::findOutages)
              .orElse(null);
      if (outages != null && outages.stream().anyMatch(AckHistory.Interval::isOpen)) {
        unrecovered.add(number);
        outages = null;
      } else if (round.filter(RoundFacts::hasTakeoverAfterFault).isPresent()) {
        outages = null;
      }
      downtimes.add(outages == null ? null : AckHistory.Interval.findMaxMillis(outages));
      totalDowntimes.add(outages == null ? null : AckHistory.Interval.sumMillis(outages));
      medians.add(round.flatMap(facts -> findLatency(facts, "p50_micros")).orElse(null));
      tails.add(round.flatMap(facts -> findLatency(facts, "p99_micros")).orElse(null));
      ackRates.add(computeAckRate(Objects.requireNonNull(trial.observations()).getRound(number)));
      if (trial.settings().path("load").has("writes_per_commit")) {
        commitRates.add(
            round
                .flatMap(facts -> streamWindowValues(facts, "commits_per_second").reduce(Long::sum))
                .orElse(null));
      }
    }
    return new Diagnosis(
        downtimes,
        totalDowntimes,
        unrecovered,
        medians,
        tails,
        commitRates,
        ackRates,
        explainLosses(recording, result, rounds),
        recording.events().stream()
            .anyMatch(event -> event.kind().equals(EventKinds.LOCAL_PROGRAMS)),
        trial.labels().get(Diagnosis.LOCAL_CONFIGURATION_LABEL),
        trial.observations() == null ? null : ObservedSetup.of(trial.observations().servers()),
        PromotionObstacles.listObstacles(recording.events(), result.reasons()),
        recording.events().stream()
            .filter(event -> event.kind().equals(EventKinds.RATE_REDUCED))
            .map(event -> Math.toIntExact(event.readNumber("round", 0)))
            .distinct()
            .sorted()
            .toList());
  }

  /** Returns null unless the round has a window of steady load. */
  private static @Nullable Long computeAckRate(RoundObservation round) {
    LoadObservation start = round.windowStart();
    LoadObservation end = round.faultStart();
    if (start == null || end == null || end.millis() <= start.millis()) {
      return null;
    }
    return Math.round(
        1000.0
            * (end.countAcknowledged() - start.countAcknowledged())
            / (end.millis() - start.millis()));
  }

  /** A percentile of all clients lies between the lowest and the highest of the workers' values. */
  private static Optional<Long> findLatency(RoundFacts round, String key) {
    return streamWindowValues(round, key).max(Comparator.naturalOrder());
  }

  private static Stream<Long> streamWindowValues(RoundFacts round, String key) {
    return round.streamEvents(EventKinds.STEADY_LATENCY).map(event -> event.readNumber(key, 0));
  }

  private static List<Diagnosis.Explanation> explainLosses(
      Recording recording, TrialResult result, Map<Integer, RoundFacts> rounds) {
    Set<Integer> lateRounds = findRoundsWithLateLoss(recording, result);
    Rounds recorded = null;
    List<Diagnosis.Explanation> single = new ArrayList<>();
    for (TrialResult.Round round : result.listJudgedRounds()) {
      Counts counts = Objects.requireNonNullElse(round.counts(), Counts.ZERO);
      long missingCount = counts.lost() + counts.acknowledgedLogOnly();
      if (missingCount > 0) {
        RoundFacts facts = rounds.get(round.number());
        List<LossCause> causes = new ArrayList<>();
        if (RecordedSettings.isCalibration(recording.trial().settings())) {
          causes.add(CALIBRATION);
        } else if (facts != null && !lateRounds.contains(round.number())) {
          recorded = recorded == null ? new Rounds(recording) : recorded;
          RoundRules rules =
              new RoundRules(
                  recorded, round.number(), facts.getObservations().getRound(round.number()));
          causes.addAll(CauseFinder.findCauses(facts, round, rules.listUnobservedPrimaries()));
        }
        single.add(new Diagnosis.Explanation(causes, List.of(round.number()), missingCount));
      }
    }
    return single.stream()
        .sorted(Diagnosis.Explanation.LARGEST_FIRST)
        .collect(
            Collectors.groupingBy(
                explanation -> Set.copyOf(explanation.listTitles()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(
            group ->
                new Diagnosis.Explanation(
                    group.get(0).causes(),
                    group.stream().map(explanation -> explanation.rounds().get(0)).toList(),
                    group.stream().mapToLong(Diagnosis.Explanation::missingAcks).sum()))
        .sorted(Diagnosis.Explanation.LARGEST_FIRST)
        .toList();
  }

  /** A round's own fault does not explain writes that its read found and a later one did not. */
  private static Set<Integer> findRoundsWithLateLoss(Recording recording, TrialResult result) {
    Set<Integer> numbers = new HashSet<>();
    // An invalid result lists no anomaly's writes.
    result.keptRounds().stream()
        .filter(round -> round.reasons().contains(Reason.ANOMALY))
        .forEach(round -> numbers.add(round.number()));
    for (Anomaly anomaly : result.anomalies()) {
      if (anomaly.kind() == Anomaly.Kind.DISAPPEARED) {
        IdentitySet writes = new IdentitySet();
        anomaly
            .identities()
            .forEach(
                range -> writes.add(range.clientId(), range.firstSequence(), range.lastSequence()));
        List<IdentitySet> byRound = new Rounds(recording).splitByRound(writes);
        IntStream.range(0, byRound.size())
            .filter(index -> anomaly.omittedRangeCount() != null || !byRound.get(index).isEmpty())
            .forEach(index -> numbers.add(index + 1));
      }
    }
    return numbers;
  }
}
