package org.lossmeter.rules.legacy;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.result.Counts;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.legacy.LegacyTrial.Round;

/** Lists what the rounds of an invalid attempt of formats 1 to 7 had found. */
final class LegacyFindings {
  private static final Pattern VERSION_FILE_NAME = Pattern.compile("\\d+-\\p{XDigit}{64}\\.json");

  /** One version of a round's findings. No other version replaces one with {@code revision} 0. */
  private record Findings(
      int number,
      boolean finished,
      long issued,
      long acknowledged,
      long acknowledgedLogOnly,
      long uncoveredAbsent,
      LossBounds lossBounds,
      List<Reason> reasons,
      List<String> reasonDetails,
      List<IdentityRange> lostWrites,
      int revision,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Reason> permanentReasons) {
    /** Returns what remains of this version once a higher revision replaces it. */
    Findings selectPermanentReasons() {
      List<String> details =
          permanentReasons.stream()
              .map(reason -> reasonDetails.get(reasons.indexOf(reason)))
              .toList();
      return new Findings(
          number,
          finished,
          0,
          0,
          0,
          0,
          LossBounds.ZERO,
          permanentReasons,
          details,
          List.of(),
          0,
          List.of());
    }

    Findings mergeMaximum(Findings other) {
      Map<Reason, String> details = new EnumMap<>(Reason.class);
      for (Findings version : List.of(this, other)) {
        IntStream.range(0, version.reasons.size())
            .forEach(
                index -> details.put(version.reasons.get(index), version.reasonDetails.get(index)));
      }
      if (finished || other.finished) {
        // The round was read after all, so its failover was only late.
        details.keySet().removeAll(Set.of(Reason.NO_PRIMARY, Reason.MULTIPLE_PRIMARIES));
      }
      return new Findings(
          number,
          finished || other.finished,
          Math.max(issued, other.issued),
          Math.max(acknowledged, other.acknowledged),
          Math.max(acknowledgedLogOnly, other.acknowledgedLogOnly),
          Math.max(uncoveredAbsent, other.uncoveredAbsent),
          lossBounds.mergeMaximum(other.lossBounds),
          List.copyOf(details.keySet()),
          List.copyOf(details.values()),
          other.lossBounds.lower() > lossBounds.lower() ? other.lostWrites : lostWrites,
          Math.max(revision, other.revision),
          List.of());
    }
  }

  private LegacyFindings() {}

  /**
   * Merges the findings in {@code trial.json} with the recount of the recorded reads. {@code
   * storedResult} adds its reasons and its upper bounds.
   */
  static List<RoundFindings> listFindings(
      LegacyRecount recount, JsonNode trialDocument, StoredResult storedResult) {
    return mergeVersions(
        Stream.concat(
                parseFindings(trialDocument.at("/invalidity/round_findings")).stream(),
                recountFindings(recount).stream())
            .toList(),
        parseFindings(storedResult.document().path("round_findings")));
  }

  /** Merges the versions that a coordinator copied to {@code directory}, which may be missing. */
  static List<RoundFindings> readFindings(Path directory) throws IOException {
    List<Findings> versions = new ArrayList<>();
    for (Path file : listVersionFiles(directory)) {
      versions.add(Json.fromBytes(Files.readAllBytes(file), Findings.class));
    }
    return mergeVersions(versions, List.of());
  }

  static List<Path> listVersionFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> VERSION_FILE_NAME.matcher(file.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }

  private static List<RoundFindings> mergeVersions(
      List<Findings> versions, List<Findings> storedRounds) {
    Map<Integer, Integer> revisionByNumber = new HashMap<>();
    versions.forEach(
        version -> revisionByNumber.merge(version.number(), version.revision(), Math::max));
    Map<Integer, Findings> byNumber = new TreeMap<>();
    for (Findings version : versions) {
      boolean replaced =
          version.revision() > 0
              && version.revision() < revisionByNumber.getOrDefault(version.number(), 0);
      byNumber.merge(
          version.number(),
          replaced ? version.selectPermanentReasons() : version,
          Findings::mergeMaximum);
    }
    Map<Integer, Findings> storedByNumber = new HashMap<>();
    storedRounds.forEach(round -> storedByNumber.put(round.number(), round));
    List<RoundFindings> rounds = new ArrayList<>();
    IdentitySet earlier = new IdentitySet();
    for (Findings round : byNumber.values()) {
      IdentitySet lost = new IdentitySet();
      round
          .lostWrites()
          .forEach(
              range -> lost.add(range.clientId(), range.firstSequence(), range.lastSequence()));
      // Format 3 published a write as lost in each round whose primary lacked it.
      long repeatedCount = round.revision() > 0 ? 0 : lost.intersect(earlier).getCardinality();
      Findings stored = storedByNumber.getOrDefault(round.number(), round);
      rounds.add(
          new RoundFindings(
              round.number(),
              round.finished(),
              round.issued() - repeatedCount,
              round.acknowledged() - repeatedCount,
              round.acknowledgedLogOnly(),
              round.uncoveredAbsent(),
              new LossBounds(
                  round.lossBounds().lower() - repeatedCount,
                  Math.max(
                      round.lossBounds().upper() - repeatedCount, stored.lossBounds().upper())),
              stored.reasons(),
              stored.reasonDetails(),
              repeatedCount == 0
                  ? round.lostWrites()
                  : lost.subtract(earlier).streamRanges().toList()));
      earlier.addRanges(lost);
    }
    return rounds;
  }

  private static List<Findings> parseFindings(JsonNode rounds) {
    return rounds
        .valueStream()
        .map(round -> LegacyTrial.convertJson(round, Findings.class))
        .toList();
  }

  private static List<Findings> recountFindings(LegacyRecount recount) {
    List<Counts> countsByRound = recount.countByRound();
    List<IdentitySet> lostByRound = recount.listLostByRound();
    int maxRangeCount = TrialResult.MAX_LISTED_RANGES / recount.tables.trial().countPlannedRounds();
    List<Findings> findings = new ArrayList<>();
    for (int index = 0; index < recount.rounds.size(); index++) {
      Round round = recount.rounds.get(index);
      boolean finished = recount.hasRows(round.read());
      if (finished || round.intermediateReads().stream().anyMatch(recount::hasRows)) {
        Counts counts = countsByRound.get(index);
        findings.add(
            new Findings(
                index + 1,
                finished,
                counts.issued(),
                counts.countAcknowledged(),
                counts.acknowledgedLogOnly(),
                counts.uncoveredAbsent(),
                recount.computeBounds(counts, index, index + 1),
                List.of(),
                List.of(),
                lostByRound.get(index).streamRanges().limit(maxRangeCount).toList(),
                0,
                List.of()));
      }
    }
    return findings;
  }
}
