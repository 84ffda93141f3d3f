package org.lossmeter.report.campaign;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.lossmeter.common.Lists;
import org.lossmeter.report.CampaignChange;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.rules.campaign.CampaignEvaluator;
import org.lossmeter.rules.campaign.CampaignInput;

/**
 * Describes what differs between the latest two campaigns of a pool: rows, losses, settings,
 * servers, builds and assumptions.
 */
public record CampaignChanges(CampaignInput pool) {
  private static final String NOT_POOLED = "; different settings are not pooled.";

  public static List<CampaignChange> listChanges(CampaignInput pool) {
    int count = pool.assumptions().size();
    if (count < 2) {
      return List.of();
    }
    CampaignChanges comparison = new CampaignChanges(pool);
    Map<String, List<ProfileSummary>> previous = comparison.indexProfiles(count - 2);
    Map<String, List<ProfileSummary>> latest = comparison.indexProfiles(count - 1);
    Set<String> names = new LinkedHashSet<>(latest.keySet());
    names.addAll(previous.keySet());
    List<CampaignChange> changes = new ArrayList<>();
    for (String name : names) {
      comparison
          .compareProfiles(
              previous.getOrDefault(name, List.of()), latest.getOrDefault(name, List.of()))
          .forEach(description -> changes.add(new CampaignChange(name, description)));
    }
    return changes;
  }

  /** Returns the variants of each profile of one campaign alone. */
  private Map<String, List<ProfileSummary>> indexProfiles(int campaignIndex) {
    CampaignInput campaign = pool.selectCampaign(pool.assumptions().get(campaignIndex));
    return Lists.groupBy(
        ProfileView.createViews(campaign, CampaignEvaluator.evaluateCampaign(campaign)).stream()
            .map(ProfileView::getProfile)
            .toList(),
        ProfileSummary::name);
  }

  private Set<String> compareProfiles(List<ProfileSummary> previous, List<ProfileSummary> latest) {
    Set<String> changes = new LinkedHashSet<>();
    Map<String, List<CampaignRow>> previousRows = indexRows(previous);
    Map<String, List<CampaignRow>> latestRows = indexRows(latest);
    latestRows.forEach(
        (fault, after) -> {
          List<CampaignRow> before = previousRows.get(fault);
          if (before == null) {
            changes.add("Under " + fault + ", " + describeLoss(after) + "; previously not run.");
            return;
          }
          if (!(isClean(before) && isClean(after))
              && !describeLoss(before).equals(describeLoss(after))) {
            changes.add(
                "Under %s, %s; previously %s."
                    .formatted(fault, describeLoss(after), describeLoss(before)));
          }
          compareValues(
              readSettings(before.get(0)), readSettings(after.get(0)), NOT_POOLED, changes);
        });
    previousRows.forEach(
        (fault, before) -> {
          if (!latestRows.containsKey(fault)) {
            changes.add(
                "The fault " + fault + " did not run; previously " + describeLoss(before) + ".");
          }
        });
    if (!previous.isEmpty() && !latest.isEmpty()) {
      Map<String, String> previousServers = describeServers(previous);
      Map<String, String> latestServers = describeServers(latest);
      if (!previousServers.isEmpty() && !latestServers.isEmpty()) {
        compareValues(previousServers, latestServers, NOT_POOLED, changes);
      }
      compareValues(
          describeBuilds(previous),
          describeBuilds(latest),
          "; different builds are not pooled.",
          changes);
      compareValues(
          describeCorrelation(previous),
          describeCorrelation(latest),
          "; a pool uses the highest.",
          changes);
    }
    return changes;
  }

  private static void compareValues(
      Map<String, String> before, Map<String, String> after, String suffix, Set<String> changes) {
    Set<String> keys = new TreeSet<>(before.keySet());
    keys.addAll(after.keySet());
    for (String key : keys) {
      if (!Objects.equals(before.get(key), after.get(key))) {
        changes.add(
            "%s changed from %s to %s%s"
                .formatted(
                    key,
                    before.getOrDefault(key, "unset"),
                    after.getOrDefault(key, "unset"),
                    suffix));
      }
    }
  }

  /** A fault has several rows only if its servers differ. */
  private static Map<String, List<CampaignRow>> indexRows(List<ProfileSummary> variants) {
    return Lists.groupBy(
        variants.stream().flatMap(variant -> variant.rows().stream()).toList(),
        Phrases::describeFault);
  }

  /** Returns what the servers reported, with the values of the variants in turn. */
  private static Map<String, String> describeServers(List<ProfileSummary> variants) {
    Map<String, String> values = new TreeMap<>();
    for (ProfileSummary variant : variants) {
      ServerSummary servers = variant.servers();
      if (servers != null) {
        listReported(servers)
            .forEach(
                (key, value) ->
                    values.merge(
                        key,
                        value,
                        (earlier, later) ->
                            earlier.equals(later) ? earlier : earlier + ", then " + later));
      }
    }
    return values;
  }

  private static Map<String, String> listReported(ServerSummary servers) {
    Map<String, String> values = new TreeMap<>();
    values.put("The servers' version", String.join(" or ", servers.versions()));
    servers
        .settings()
        .forEach((name, value) -> values.put("The servers' " + name, String.join(" or ", value)));
    if (servers.distributions() != null) {
      servers
          .distributions()
          .forEach((name, text) -> values.put("The servers' " + name + " by node", text));
    }
    servers
        .commitContracts()
        .forEach(
            contract ->
                values.merge(
                    "The clients' commit contract",
                    "\"" + Phrases.describeContract(contract) + "\"",
                    (first, second) -> first + " or " + second));
    servers
        .commitOverrides()
        .forEach(
            override ->
                values.put("The " + override.name() + " of " + override.scope(), override.value()));
    return values;
  }

  private static Map<String, String> describeBuilds(List<ProfileSummary> variants) {
    return Map.of(
        "The build",
        variants.stream()
            .map(ProfileSummary::buildVersion)
            .distinct()
            .sorted()
            .collect(Collectors.joining(", ")));
  }

  private static Map<String, String> describeCorrelation(List<ProfileSummary> variants) {
    return Map.of("The assumed correlation", Phrases.formatDecimal(variants.get(0).correlation()));
  }

  private static boolean isClean(List<CampaignRow> rows) {
    return rows.stream()
        .map(CampaignRow::totals)
        .allMatch(
            totals ->
                totals.countConclusive() > 0
                    && totals.countWithLoss() + totals.unresolvedAttempts() == 0);
  }

  private static String describeLoss(List<CampaignRow> rows) {
    return rows.stream()
        .map(row -> Phrases.describeLoss(row.totals()))
        .collect(Collectors.joining(" and "));
  }

  private Map<String, String> readSettings(CampaignRow row) {
    Map<String, String> values = new TreeMap<>();
    RecordedSettings.flattenSettings(RecordedSettings.findSettings(row, pool.settingsByDigest()))
        .forEach((key, value) -> values.put("The setting " + key, value));
    return values;
  }
}
