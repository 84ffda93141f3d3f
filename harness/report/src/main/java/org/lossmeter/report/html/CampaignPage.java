package org.lossmeter.report.html;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Sha256;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.view.CampaignView;

/**
 * The template model of a campaign report.
 *
 * @param bars grouped by fault
 * @param attemptSections by attempt directory, the rendered HTML of those that fit the size limit
 */
public record CampaignPage(
    CampaignView view, List<LossBar> bars, Map<String, String> attemptSections) {
  /** Identifies the campaign, or the period of several. */
  public String describePeriod() {
    List<CampaignInfo> campaigns = view.report().result().campaigns();
    List<Instant> starts =
        campaigns.stream()
            .map(campaign -> Instant.parse(campaign.startedAt()).truncatedTo(ChronoUnit.SECONDS))
            .toList();
    return campaigns.size() == 1
        ? "campaign " + campaigns.get(0).campaignId() + ", started " + starts.get(0)
        : "%s campaigns, started %s to %s"
            .formatted(campaigns.size(), starts.get(0), starts.get(starts.size() - 1));
  }

  public Collection<List<LossBar>> groupBarsByFault() {
    return bars.stream()
        .collect(
            Collectors.groupingBy(
                bar -> bar.result().formatFault(), LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  public List<LossBar> listWorstBarsFirst() {
    return bars.stream().sorted(LossBar.WORST_FIRST).toList();
  }

  public List<String> listAttemptSections(LossBar bar) {
    return bar.entries().stream()
        .flatMap(entry -> Stream.ofNullable(attemptSections.get(entry.attempt().directory())))
        .toList();
  }

  /** Returns the URL of an attempt's section, or of its own report if this page has none. */
  public String findUrl(String directory) {
    return attemptSections.containsKey(directory)
        ? "#" + formatAnchor(directory)
        : formatReportUrl(directory);
  }

  /** Returns the relative URL of the report in an attempt's {@code directory}. */
  public static String formatReportUrl(String directory) {
    return URLEncoder.encode(directory + "/" + TrialFiles.REPORT, UTF_8)
        .replace("%2F", "/")
        .replace("+", "%20");
  }

  /** Returns the ID of the section of the attempt in {@code directory}. */
  public static String formatAnchor(String directory) {
    return "attempt-" + Sha256.computeHex(directory.getBytes(UTF_8)).substring(0, 12);
  }
}
