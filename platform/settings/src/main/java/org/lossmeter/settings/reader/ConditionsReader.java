package org.lossmeter.settings.reader;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.lossmeter.settings.Conditions;
import org.lossmeter.settings.NetworkMode;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Sites;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/** Reads {@code conditions.*}. */
final class ConditionsReader {
  private static final String SITES = "conditions.sites";
  private static final String SITE_LATENCY = "conditions.site_latency";
  private static final int MAX_SITE_SIZE = 1_000;

  private ConditionsReader() {}

  static Conditions readConditions(Section section, NetworkMode defaultNetwork) {
    NetworkMode network = section.getChoice("conditions.network", defaultNetwork);
    Map<String, List<String>> sites =
        section.findValue(SITES).map(ConditionsReader::readSites).orElse(Map.of());
    Duration siteLatency = section.getDuration(SITE_LATENCY, "0s", "0s", "250ms");
    if (sites.isEmpty() && !siteLatency.isZero()) {
      throw section.findValue(SITE_LATENCY).orElseThrow().createError("needs " + SITES);
    }
    return new Conditions(
        section.getDuration(
            "conditions.link_latency",
            network == NetworkMode.PROXY ? "250us" : "0s",
            "0s",
            "250ms"),
        section.getDuration("conditions.clock_skew", "0s", "0s", "168h"),
        section.getDecimal("conditions.timeout_share", 0, 0.5),
        network,
        sites,
        sites.isEmpty() ? null : siteLatency);
  }

  /** Refuses conditions that the rest of {@code settings} contradicts. */
  static void checkConditions(Section section, TrialSettings settings) {
    Map.of(
            "database.cluster",
            settings.database().cluster() != null,
            "placement",
            settings.placement() == PlacementMode.SPREAD)
        .forEach(
            (name, conflicts) -> {
              if (conflicts && settings.conditions().usesNamespaces()) {
                throw section
                    .findValue(name)
                    .orElseThrow()
                    .createError("needs conditions.network: proxy");
              }
            });
    if (!settings.conditions().sites().isEmpty()) {
      checkSites(section.findValue(SITES).orElseThrow(), settings);
    }
  }

  /** Sorts the sites and their processes, so that equal layouts are pooled. */
  private static Map<String, List<String>> readSites(Value value) {
    Map<String, List<String>> sites = new TreeMap<>();
    Set<String> listed = new HashSet<>();
    value
        .asMap()
        .forEach(
            (key, members) -> {
              String site = members.withText(key).asLabel();
              if (!site.matches("[a-z0-9][a-z0-9-]{0,63}")) {
                throw members.createError(
                    "needs a site name of up to 64 letters, digits and hyphens");
              }
              List<String> processes = members.asList(MAX_SITE_SIZE, Value::asLabel);
              if (processes.isEmpty()) {
                throw members.createError("lists no process");
              }
              for (String process : processes) {
                if (!listed.add(process)) {
                  throw members.createError("lists " + process + " a second time");
                }
              }
              if (sites.put(site, processes.stream().sorted().toList()) != null) {
                throw members.createError("is set twice");
              }
            });
    if (sites.size() == 1) {
      throw value.createError("needs at least two sites");
    }
    return sites;
  }

  private static void checkSites(Value value, TrialSettings settings) {
    if (settings.database().cluster() != null) {
      throw value.createError(
          "excludes database.cluster, because lossmeter does not carry the links between its nodes");
    }
    List<ProcessSpec> processes =
        settings.listProcesses().stream()
            .filter(process -> process.role().isUnderTest() || process.role() == Role.WORKER)
            .toList();
    List<String> names = processes.stream().map(ProcessSpec::name).toList();
    for (List<String> members : settings.conditions().sites().values()) {
      for (String member : members) {
        if (!names.contains(member)) {
          throw value.createError(
              "lists " + member + ", which is none of " + String.join(", ", names));
        }
      }
    }
    Sites sites = new Sites(settings);
    for (ProcessSpec process : processes) {
      Optional<String> site = sites.findSite(process.name());
      if (site.isEmpty() && process.role() == Role.DATABASE) {
        throw value.createError("needs a site for every database node, also for " + process.name());
      }
      if (names.contains(process.node()) && !site.equals(sites.findSite(process.node()))) {
        throw value.createError(
            "separates " + process.name() + " from " + process.node() + ", on whose node it runs");
      }
    }
  }
}
