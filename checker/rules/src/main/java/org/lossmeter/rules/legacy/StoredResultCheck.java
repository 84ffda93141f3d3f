package org.lossmeter.rules.legacy;

import static org.lossmeter.result.LegacyOrigin.StoredResult.CORRECTED;
import static org.lossmeter.result.LegacyOrigin.StoredResult.DIFFERS;
import static org.lossmeter.result.LegacyOrigin.StoredResult.MATCHES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.result.Counts;
import org.lossmeter.result.LegacyOrigin;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * Compares a stored {@code result.json} with the recount. Its reasons cannot be confirmed, but its
 * verdicts and bounds must follow from its counts and reasons.
 */
final class StoredResultCheck {
  private static final List<String> COUNT_POINTERS =
      List.of(
          "/counts",
          "/loss_bounds/lower",
          "/lost_by_node",
          "/anomalies",
          "/loss_windows",
          "/omitted_loss_windows",
          "/clients");

  private final LegacyRecount recount;
  private final int formatVersion;
  private final JsonNode stored;
  private final JsonNode current;

  StoredResultCheck(LegacyRecount recount, StoredResult storedResult, TrialResult result) {
    this.recount = recount;
    formatVersion = recount.trial.formatVersion();
    stored = storedResult.document();
    current = Json.fromBytes(Json.toBytes(result), JsonNode.class);
  }

  LegacyOrigin.StoredResult compareResult(JsonNode trialDocument) {
    if (!stored.path("trial").equals(trialDocument)
        || !stored.path("fault").equals(current.path("fault"))
        || !Stream.concat(Stream.of(stored), stored.path("rounds").valueStream())
            .allMatch(this::followsFromCounts)) {
      return DIFFERS;
    }
    if (!recount.isValid()) {
      return compareFindings(trialDocument.at("/invalidity/round_findings"));
    }
    if (formatVersion == 1) {
      return compareFormat1();
    }
    if (hasSameValues(stored, current) && hasSameRounds()) {
      return hasAnomalyReason() ? MATCHES : DIFFERS;
    }
    return hasConsistentSums() && hasSameOutcomes() && mayBeReclassified() ? CORRECTED : DIFFERS;
  }

  private boolean followsFromCounts(JsonNode conclusion) {
    String verdict = conclusion.path("verdict").asText();
    if (!recount.isValid()) {
      return verdict.equals(Verdict.INVALID.getLabel())
          && !conclusion.has("counts")
          && conclusion.path("reasons").equals(current.path("reasons"));
    }
    Counts counts = parseCounts(conclusion);
    LossBounds counted = VerdictRules.computeLossBounds(counts);
    long upper = conclusion.at("/loss_bounds/upper").asLong(-1);
    boolean clean = upper == 0 && conclusion.path("reasons").isEmpty();
    Verdict expected =
        counts.lost() > 0 ? Verdict.LOSS : clean ? Verdict.ZERO_LOSS : Verdict.INCONCLUSIVE;
    // From format 3, an unverified primary raises the upper bound.
    return conclusion.at("/loss_bounds/lower").asLong(-1) == counted.lower()
        && ((formatVersion > 2 && hasReason("unread_primary"))
            ? upper >= counted.upper()
            : upper == counted.upper())
        && verdict.equals(expected.getLabel());
  }

  private LegacyOrigin.StoredResult compareFindings(JsonNode recordedFindings) {
    JsonNode findings = stored.path("round_findings");
    boolean hasSum =
        findings.isEmpty()
            || Stream.of("/lower", "/upper")
                .allMatch(
                    bound ->
                        stored.at("/round_loss" + bound).asLong()
                            == sumValues(findings, "/loss_bounds" + bound));
    long removedLoss =
        stored.at("/round_loss/lower").asLong() - current.at("/round_loss/lower").asLong();
    if (!hasSum) {
      return DIFFERS;
    }
    if (removedLoss == 0 && listLosses(stored).equals(listLosses(current))) {
      return MATCHES;
    }
    boolean explained =
        recordedFindings.isEmpty()
            ? mayBeReclassified()
            : formatVersion == 3 && recordedFindings.equals(findings);
    return explained ? CORRECTED : DIFFERS;
  }

  private static List<List<JsonNode>> listLosses(JsonNode result) {
    return result
        .path("round_findings")
        .valueStream()
        .filter(
            round ->
                round.at("/loss_bounds/lower").asLong()
                        + round.path("acknowledged_log_only").asLong()
                    > 0)
        .map(
            round ->
                Stream.of("/number", "/loss_bounds/lower", "/acknowledged_log_only", "/lost_writes")
                    .map(round::at)
                    .toList())
        .toList();
  }

  /**
   * Format 1 counted a write that is only in the log as present, and also listed it as {@code
   * rejected_present}. It listed every range, where later formats omit those beyond a limit.
   */
  private LegacyOrigin.StoredResult compareFormat1() {
    boolean hasLogOnly = parseCounts(current).countLogOnly() > 0;
    boolean complete =
        current.findValue("omitted") == null && current.findValue("omitted_range_count") == null;
    ObjectNode expected = current.deepCopy();
    ObjectNode actual = stored.deepCopy();
    expected.findValues("counts").forEach(counts -> convertToFormat1((ObjectNode) counts));
    expected.path("loss_windows").forEach(window -> ((ObjectNode) window).remove("round"));
    for (ObjectNode result : List.of(expected, actual)) {
      result
          .withArrayProperty("anomalies")
          .removeIf(anomaly -> anomaly.path("kind").asText().equals("rejected_present"));
      if (!complete) {
        result.remove(List.of("loss_windows", "anomalies"));
      }
    }
    if (!hasSameValues(actual, expected) || !hasAnomalyReason()) {
      return DIFFERS;
    }
    return hasLogOnly ? CORRECTED : MATCHES;
  }

  private static void convertToFormat1(ObjectNode counts) {
    for (Outcome outcome : Outcome.values()) {
      String prefix = outcome.getLabel();
      long logOnlyCount = counts.remove(prefix + "_log_only").asLong();
      Stream.of("present", prefix + "_present")
          .forEach(name -> counts.put(name, counts.get(name).asLong() + logOnlyCount));
      Stream.of("indeterminate", prefix + "_absent")
          .filter(counts::has)
          .forEach(name -> counts.put(name, counts.get(name).asLong() - logOnlyCount));
    }
  }

  /** Compares the texts, because a number's node type depends on how the node was created. */
  private static boolean hasSameValues(JsonNode first, JsonNode second) {
    Comparator<JsonNode> byText = Comparator.comparing(JsonNode::toString);
    return COUNT_POINTERS.stream()
        .allMatch(pointer -> first.at(pointer).equals(byText, second.at(pointer)));
  }

  private boolean hasSameRounds() {
    JsonNode rounds = stored.path("rounds");
    return rounds.size() == current.path("rounds").size()
        && IntStream.range(0, rounds.size())
            .allMatch(
                index -> {
                  JsonNode expected = current.path("rounds").get(index);
                  return hasSameValues(rounds.get(index), expected)
                      && Stream.of("number", "new_primary")
                          .allMatch(
                              name -> rounds.get(index).path(name).equals(expected.path(name)));
                });
  }

  private boolean hasAnomalyReason() {
    return stored.path("anomalies").isEmpty() != hasReason("anomaly");
  }

  private boolean hasReason(String label) {
    return stored.path("reasons").valueStream().anyMatch(reason -> reason.asText().equals(label));
  }

  /**
   * Returns whether a rule that version 0.3.0 corrected applies. Such a rule moves writes between
   * rounds, or discards format 3's read of a former primary, and never finds more lost writes.
   */
  private boolean mayBeReclassified() {
    String pointer = recount.isValid() ? "/loss_bounds/lower" : "/round_loss/lower";
    long removedLoss = stored.at(pointer).asLong() - current.at(pointer).asLong();
    boolean onlyRoundsDiffer =
        removedLoss == 0
            && parseCounts(stored).equals(parseCounts(current))
            && (Stream.of("rounds", "round_findings")
                    .anyMatch(name -> current.path(name).size() > stored.path(name).size())
                || !current.path("anomalies").isEmpty());
    return (formatVersion < LegacyImporter.LAST_FORMAT_VERSION && onlyRoundsDiffer)
        || (formatVersion == 3 && removedLoss >= 0 && hasReadOfFormerPrimary());
  }

  private boolean hasReadOfFormerPrimary() {
    return recount.rounds.stream()
        .anyMatch(
            round ->
                round.intermediateReads().stream()
                    .anyMatch(
                        read ->
                            !recount.isValid()
                                || round.read() == null
                                || !read.node().equals(round.read().node())));
  }

  /** The outcomes come from the ledger, so no rule changes them. */
  private boolean hasSameOutcomes() {
    Counts before = parseCounts(stored);
    Counts after = parseCounts(current);
    return before.issued() == after.issued()
        && before.countAcknowledged() == after.countAcknowledged()
        && before.countUncovered() == after.countUncovered()
        && stored
            .path("clients")
            .findValues("client_id")
            .equals(current.path("clients").findValues("client_id"));
  }

  private boolean hasConsistentSums() {
    Counts total = parseCounts(stored);
    long listedLoss =
        sumValues(stored.path("loss_windows"), "/lost")
            + stored.at("/omitted_loss_windows/lost").asLong();
    return listedLoss == total.lost()
        && Stream.of("rounds", "clients")
            .map(
                name ->
                    stored
                        .path(name)
                        .valueStream()
                        .map(StoredResultCheck::parseCounts)
                        .reduce(Counts.ZERO, Counts::add))
            .allMatch(total::equals);
  }

  private static Counts parseCounts(JsonNode owner) {
    return owner.hasNonNull("counts")
        ? LegacyTrial.convertJson(owner.get("counts"), Counts.class)
        : Counts.ZERO;
  }

  private static long sumValues(JsonNode elements, String pointer) {
    return elements.valueStream().mapToLong(element -> element.at(pointer).asLong()).sum();
  }
}
