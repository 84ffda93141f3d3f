package org.lossmeter.report.campaign;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ServerSummary;

/** Describes what differs between two campaigns: builds, settings, servers, rows and losses. */
public final class CampaignChanges {
  private CampaignChanges() {}

  /** Returns one sentence per difference, or one that says that there is none. */
  public static List<String> describeChanges(CampaignResult previous, CampaignResult latest) {
    Set<String> changes = new LinkedHashSet<>();
    Map<String, List<CampaignRow>> previousRows = indexRows(previous);
    Map<String, List<CampaignRow>> latestRows = indexRows(latest);
    latestRows.forEach(
        (label, after) -> {
          List<CampaignRow> before = previousRows.get(label);
          if (before == null) {
            changes.add(label + ": " + describeLoss(after) + "; previously not run.");
            return;
          }
          if (!(isClean(before) && isClean(after))
              && !describeLoss(before).equals(describeLoss(after))) {
            changes.add(
                label + ": " + describeLoss(after) + "; previously " + describeLoss(before) + ".");
          }
          compareSettings(
              after.get(0).profile(),
              readSettings(previous, before.get(0)),
              readSettings(latest, after.get(0)),
              changes);
        });
    previousRows.forEach(
        (label, before) -> {
          if (!latestRows.containsKey(label)) {
            changes.add(label + ": not run; previously " + describeLoss(before) + ".");
          }
        });
    Map<String, Map<String, String>> previousServers = indexServers(previous);
    indexServers(latest)
        .forEach(
            (profile, after) ->
                compareSettings(
                    profile, previousServers.getOrDefault(profile, after), after, changes));
    if (!listBuilds(previous).equals(listBuilds(latest))) {
      changes.add(
          "The build changed from "
              + listBuilds(previous)
              + " to "
              + listBuilds(latest)
              + "; different builds are not pooled.");
    }
    return changes.isEmpty()
        ? List.of("No change in build, settings or losses.")
        : List.copyOf(changes);
  }

  private static void compareSettings(
      String profile, Map<String, String> before, Map<String, String> after, Set<String> changes) {
    Set<String> keys = new TreeSet<>(before.keySet());
    keys.addAll(after.keySet());
    for (String key : keys) {
      if (!Objects.equals(before.get(key), after.get(key))) {
        changes.add(
            "Profile "
                + profile
                + ": "
                + key
                + " changed from "
                + before.getOrDefault(key, "unset")
                + " to "
                + after.getOrDefault(key, "unset")
                + "; different settings are not pooled.");
      }
    }
  }

  /** A label has several rows only if its servers or its fault's parameters differ. */
  private static Map<String, List<CampaignRow>> indexRows(CampaignResult campaign) {
    return campaign.rows().stream()
        .collect(
            Collectors.groupingBy(
                row -> "Profile " + row.profile() + ", " + Phrases.describeFault(row),
                LinkedHashMap::new,
                Collectors.toList()));
  }

  /** Returns what each profile's servers reported, with the values of its variants in turn. */
  private static Map<String, Map<String, String>> indexServers(CampaignResult campaign) {
    Map<String, Map<String, String>> valuesByProfile = new LinkedHashMap<>();
    for (ProfileView view : campaign.describeProfiles()) {
      ServerSummary servers = view.getProfile().servers();
      if (servers != null) {
        Map<String, List<String>> reported = new TreeMap<>(servers.settings());
        reported.put("version", servers.versions());
        if (servers.distributions() != null) {
          servers
              .distributions()
              .forEach((name, text) -> reported.put(name + " by node", List.of(text)));
        }
        Map<String, String> values =
            valuesByProfile.computeIfAbsent(view.getProfile().name(), absent -> new TreeMap<>());
        reported.forEach(
            (key, value) ->
                values.merge(
                    "the servers' " + key,
                    String.join(" or ", value),
                    (earlier, later) ->
                        earlier.equals(later) ? earlier : earlier + ", then " + later));
      }
    }
    return valuesByProfile;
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

  private static Map<String, String> readSettings(CampaignResult campaign, CampaignRow row) {
    return RecordedSettings.flattenSettings(
        RecordedSettings.findSettings(row, campaign.settings()));
  }

  private static String listBuilds(CampaignResult campaign) {
    return campaign.rows().stream()
        .map(CampaignRow::buildVersion)
        .distinct()
        .sorted()
        .collect(Collectors.joining(", "));
  }
}
