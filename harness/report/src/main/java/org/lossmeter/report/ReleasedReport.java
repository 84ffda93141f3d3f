package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.common.Numbers;

/**
 * Reads the conclusions and counts in a report of version 0.3.0 or 0.4.0, which stored no {@link
 * ReportChecksums}. The patterns are those versions' wording, and must not follow later changes.
 */
final class ReleasedReport {
  private static final String NUMBER = "(\\d+(?:,\\d{3})*)";
  private static final String BOUNDS = NUMBER + "(?: to " + NUMBER + ")?";
  private static final String ROUNDS =
      " in (?:" + NUMBER + " of )?" + NUMBER + " (?:failover|recover)";

  private static final Pattern VERDICT = Pattern.compile("Verdict: (\\w+)");
  private static final Pattern ANSWER =
      Pattern.compile("(?m)Profile [^\\n<]*: (yes|no|not yet)(?:$|[<*])");
  private static final Pattern ROW_LOSS = Pattern.compile("\\b" + BOUNDS + " lost" + ROUNDS);
  private static final Pattern PROFILE_LOSS =
      Pattern.compile(" lost (?:at least )?" + BOUNDS + " (?:\\w+ )?writes?" + ROUNDS);
  private static final Pattern ANSWER_LOSS =
      Pattern.compile("(?:It|the database) lost (?:at least )?" + BOUNDS + " acknowledged write");
  private static final Pattern CLEAN_ROUNDS =
      Pattern.compile("(?:It lost nothing|write was lost) in " + NUMBER + " failover");
  private static final Pattern ATTEMPT_LOSS =
      Pattern.compile(
          "Lost %1$s of %1$s acknowledged writes?\\. Loss bounds: %1$s to %1$s".formatted(NUMBER));
  private static final Pattern ATTEMPT_OUTCOMES =
      Pattern.compile("Lost Indeterminate acknowledged %1$s %1$s %1$s ".formatted(NUMBER));

  /** The sums of one or more stored rows. */
  private record Totals(long lower, long upper, long withLoss, long failovers, long recoveries) {
    static Totals sumRows(List<JsonNode> rows) {
      return new Totals(
          sumValues(rows, "/loss_bounds/lower"),
          sumValues(rows, "/loss_bounds/upper"),
          sumValues(rows, "/failovers_with_loss", "/recoveries_with_loss"),
          sumValues(rows, "/failovers"),
          sumValues(rows, "/recoveries"));
    }

    /** The groups of {@code match} are those of {@link #BOUNDS} and {@link #ROUNDS}. */
    boolean matchesLoss(MatchResult match) {
      return matchesBounds(match)
          && parseGroup(match, 3) == withLoss
          && parseGroup(match, 4) == (failovers > 0 ? failovers : recoveries);
    }

    boolean matchesBounds(MatchResult match) {
      return parseGroup(match, 1) == lower
          && (match.group(2) == null || parseGroup(match, 2) == upper);
    }
  }

  private final ReportFormat format;
  private final String content;

  /** {@code content} without markup, in which one space separates the cells of a table. */
  private final String text;

  ReleasedReport(ReportFormat format, String content) {
    this.format = format;
    this.content = content;
    this.text =
        (format == ReportFormat.HTML ? content.replaceAll("<[^>]*>", " ") : content)
                .replaceAll("[\\s|]+", " ")
                .replace("\\", "")
            + " ";
  }

  /** Returns whether the report states the conclusions and counts of a {@code campaign.json}. */
  boolean matchesCampaign(JsonNode campaign) {
    List<JsonNode> rows = campaign.path("rows").valueStream().toList();
    List<JsonNode> counted = rows.stream().filter(row -> row.has("counts")).toList();
    List<JsonNode> attempts =
        campaign
            .path("trials")
            .valueStream()
            .flatMap(trial -> trial.path("attempts").valueStream())
            .filter(attempt -> attempt.has("counts"))
            .toList();
    boolean hasCounts =
        switch (format) {
          case TEXT, MARKDOWN, HTML ->
              matchesConclusions(campaign)
                  && containsAll(counted.stream().map(ReleasedReport::formatTableRow));
          case CSV -> containsAll(counted.stream().map(ReleasedReport::formatCsvCells));
          case JUNIT -> containsAll(attempts.stream().map(ReleasedReport::formatTestCase));
          // No campaign has written this file.
          case JSON -> true;
        };
    return hasCounts && matchesSentences(rows) && matchesAttempts(attempts);
  }

  /** Returns whether the report states the counts of a trial's {@code result.json}. */
  boolean matchesTrial(JsonNode result) {
    return result.hasNonNull("counts")
        ? ATTEMPT_LOSS.matcher(text).find() && matchesAttempts(List.of(result))
        : matchesAttempts(List.of());
  }

  private boolean matchesConclusions(JsonNode campaign) {
    List<String> answers = campaign.path("profiles").findValuesAsText("answer");
    return VERDICT
            .matcher(text)
            .results()
            .map(match -> match.group(1))
            .distinct()
            .toList()
            .equals(List.of(campaign.path("verdict").asText()))
        && ANSWER
            .matcher(content)
            .results()
            .map(match -> match.group(1).replace(' ', '_'))
            .toList()
            .equals(answers);
  }

  private boolean matchesSentences(List<JsonNode> rows) {
    List<Totals> totals = new ArrayList<>();
    rows.forEach(row -> totals.add(Totals.sumRows(List.of(row))));
    Lists.groupBy(rows, row -> List.of(row.path("profile"), row.path("variant")))
        .values()
        .forEach(profileRows -> totals.add(Totals.sumRows(profileRows)));
    Lists.groupBy(rows, row -> row.path("expectation"))
        .values()
        .forEach(kindRows -> totals.add(Totals.sumRows(kindRows)));
    return allMatch(ROW_LOSS, match -> totals.stream().anyMatch(sum -> sum.matchesLoss(match)))
        && allMatch(PROFILE_LOSS, match -> totals.stream().anyMatch(sum -> sum.matchesLoss(match)))
        && allMatch(
            ANSWER_LOSS,
            match -> totals.stream().anyMatch(sum -> sum.lower > 0 && sum.matchesBounds(match)))
        && allMatch(
            CLEAN_ROUNDS,
            match -> totals.stream().anyMatch(sum -> sum.failovers == parseGroup(match, 1)));
  }

  private boolean matchesAttempts(List<JsonNode> attempts) {
    return allMatch(
            ATTEMPT_LOSS,
            match ->
                attempts.stream()
                    .anyMatch(
                        attempt ->
                            parseGroup(match, 1) == attempt.at("/counts/lost").asLong()
                                && parseGroup(match, 2) == countAcknowledged(attempt)
                                && parseGroup(match, 3) == attempt.at("/loss_bounds/lower").asLong()
                                && parseGroup(match, 4)
                                    == attempt.at("/loss_bounds/upper").asLong()))
        && allMatch(
            ATTEMPT_OUTCOMES,
            match ->
                attempts.stream()
                    .anyMatch(
                        attempt ->
                            parseGroup(match, 1) == countAcknowledged(attempt)
                                && parseGroup(match, 3) == attempt.at("/counts/lost").asLong()));
  }

  /** Returns a pattern for the row's line in the table of counts, which omits an empty column. */
  private static String formatTableRow(JsonNode row) {
    return " %s %s %s %s %s( %s| -)? %s %s "
        .formatted(
            formatSum(row, "/failovers"),
            formatSum(row, "/recoveries"),
            formatSum(row, "/failovers_with_loss", "/recoveries_with_loss"),
            Numbers.formatCount(countAcknowledged(row)),
            formatSum(row, "/loss_bounds/lower"),
            formatSum(row, "/loss_bounds/upper"),
            formatSum(row, "/counts/indeterminate"),
            formatSum(
                row,
                "/counts/uncovered_present",
                "/counts/uncovered_absent",
                "/counts/uncovered_log_only"));
  }

  private static String formatCsvCells(JsonNode row) {
    return ",%s,%s,%s,%s,%s,(%s)?,%s,%s,%s,%s,"
        .formatted(
            row.path("failovers"),
            row.path("failovers_with_loss"),
            row.at("/counts/issued"),
            countAcknowledged(row),
            row.at("/loss_bounds/lower"),
            row.at("/loss_bounds/upper"),
            row.at("/counts/unanswered_absent"),
            row.at("/counts/rejected_absent"),
            row.at("/counts/uncovered_absent"),
            row.at("/counts/uncovered_present"));
  }

  private static String formatTestCase(JsonNode attempt) {
    String lower = formatSum(attempt, "/loss_bounds/lower");
    String upper = formatSum(attempt, "/loss_bounds/upper");
    return Pattern.quote(
        "%s: %s, %s lost"
            .formatted(
                attempt.path("directory").asText(),
                attempt.path("verdict").asText(),
                lower.equals(upper) ? lower : lower + " to " + upper));
  }

  private boolean containsAll(Stream<String> patterns) {
    return patterns.allMatch(pattern -> Pattern.compile(pattern).matcher(text).find());
  }

  private boolean allMatch(Pattern pattern, Predicate<MatchResult> isStored) {
    return pattern.matcher(text).results().allMatch(isStored);
  }

  /** Returns 0 for an absent group, and -1 for a number that no count can be. */
  private static long parseGroup(MatchResult match, int index) {
    String digits = Objects.requireNonNullElse(match.group(index), "0").replace(",", "");
    return digits.length() > 18 ? -1 : Long.parseLong(digits);
  }

  private static long countAcknowledged(JsonNode entry) {
    return sumValues(
        List.of(entry),
        "/counts/acknowledged_present",
        "/counts/acknowledged_log_only",
        "/counts/lost");
  }

  private static String formatSum(JsonNode entry, String... pointers) {
    return Numbers.formatCount(sumValues(List.of(entry), pointers));
  }

  private static long sumValues(List<JsonNode> entries, String... pointers) {
    return entries.stream()
        .flatMap(entry -> Stream.of(pointers).map(entry::at))
        .mapToLong(JsonNode::asLong)
        .sum();
  }
}
