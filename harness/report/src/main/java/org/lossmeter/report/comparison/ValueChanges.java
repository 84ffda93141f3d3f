package org.lossmeter.report.comparison;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.report.comparison.ValueChange.Kind;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.settings.reader.FaultReader;

/** Names each setting, version and assumption that differs between two profiles. */
final class ValueChanges {
  /** Splits an option in any server's syntax into its name and its value. */
  private static final Pattern OPTION = Pattern.compile("(\\S+?)(?: = |: | )(.*)", Pattern.DOTALL);

  private final ComparisonSide a;
  private final ComparisonSide b;
  private final Set<ValueChange> changes = new LinkedHashSet<>();

  private ValueChanges(ComparisonSide a, ComparisonSide b) {
    this.a = a;
    this.b = b;
  }

  static List<ValueChange> listChanges(ComparisonSide a, ComparisonSide b) {
    if (a.views().isEmpty() || b.views().isEmpty()) {
      return List.of();
    }
    ValueChanges comparison = new ValueChanges(a, b);
    comparison.compareSettings();
    comparison.compareServers();
    comparison.compareVariants(
        Kind.BUILD, view -> Map.of("build", view.getProfile().buildVersion()));
    comparison.compareVariants(
        Kind.CAMPAIGN,
        view ->
            Map.of(
                "correlation", Phrases.formatDecimal(view.getProfile().correlation()),
                "expect", view.getProfile().expectation().getLabel()));
    return List.copyOf(comparison.changes);
  }

  private void compareSettings() {
    Map<String, List<CampaignRow>> rowsA = a.indexRows();
    Map<String, List<CampaignRow>> rowsB = b.indexRows();
    rowsB.forEach(
        (fault, after) -> {
          List<CampaignRow> before = rowsA.get(fault);
          if (before != null && !after.get(0).unplannedDatabaseFault()) {
            compareValues(
                Kind.SETTING, readSettings(a, before.get(0)), readSettings(b, after.get(0)));
            compareValues(
                Kind.CAMPAIGN,
                Map.of("repeats", describeRepeats(a, fault)),
                Map.of("repeats", describeRepeats(b, fault)));
          }
        });
    if (Collections.disjoint(rowsA.keySet(), rowsB.keySet())) {
      Map<String, String> before = readSettings(a, rowsA.values().iterator().next().get(0));
      Map<String, String> after = readSettings(b, rowsB.values().iterator().next().get(0));
      Stream.of(before, after)
          .forEach(values -> values.keySet().removeIf(key -> key.startsWith("fault.")));
      compareValues(Kind.SETTING, before, after);
    }
  }

  private static String describeRepeats(ComparisonSide side, String fault) {
    return side.untilAnswer()
        ? "--until-answer"
        : Long.toString(
            side.listTrials(fault).stream().map(TrialSummary::trialId).distinct().count());
  }

  /** Omits a preset's steps, which follow from the other settings. */
  private static Map<String, String> readSettings(ComparisonSide side, CampaignRow row) {
    Map<String, String> values =
        RecordedSettings.flattenSettings(
            RecordedSettings.findSettings(row, side.settingsByDigest()));
    if (FaultReader.isPreset(row.fault())) {
      values.remove("fault.steps");
    }
    return values;
  }

  /** The digest of the user's options is listed only if no named value explains it. */
  private void compareServers() {
    if (Stream.of(a, b)
        .anyMatch(
            side -> side.views().stream().allMatch(view -> view.getProfile().servers() == null))) {
      return;
    }
    compareVariants(Kind.SERVER, ValueChanges::listReported);
    compareVariants(
        Kind.CLIENTS,
        view ->
            view.getServers().commitContracts().isEmpty()
                ? Map.of()
                : Map.of(
                    "commit contract",
                    view.getServers().commitContracts().stream()
                        .map(contract -> '"' + Phrases.describeContract(contract) + '"')
                        .collect(Collectors.joining(" or "))));
    List<String> linesA = listConfigurationLines(a);
    List<String> linesB = listConfigurationLines(b);
    Map<String, String> removed = indexOptions(linesA, linesB);
    Map<String, String> added = indexOptions(linesB, linesA);
    // Recordings of earlier formats have a digest and no lines.
    boolean legacy =
        Stream.of(a, b)
            .flatMap(side -> side.views().stream())
            .anyMatch(view -> view.getProfile().hasLegacyFormat());
    if (legacy || (removed.isEmpty() && added.isEmpty())) {
      return;
    }
    changes.removeIf(change -> change.name().startsWith(ConfigurationObservation.DIGEST_SETTING));
    Set<String> reportedNames =
        changes.stream()
            .filter(change -> change.kind() == Kind.SERVER)
            .map(change -> normalizeName(change.name()))
            .collect(Collectors.toSet());
    Stream.of(removed, added)
        .forEach(
            options ->
                options.keySet().removeIf(name -> reportedNames.contains(normalizeName(name))));
    compareValues(Kind.SERVER_FILE, removed, added);
  }

  private static Map<String, String> listReported(ProfileView view) {
    ServerSummary servers = view.getProfile().servers();
    Map<String, String> values = new TreeMap<>();
    if (servers != null) {
      values.put(ServerSummary.VERSION_KEY, String.join(" or ", servers.versions()));
      servers.settings().forEach((name, value) -> values.put(name, String.join(" or ", value)));
      if (servers.distributions() != null) {
        servers.distributions().forEach((name, text) -> values.put(name + " by node", text));
      }
      servers
          .commitOverrides()
          .forEach(
              override ->
                  values.put(override.name() + " of " + override.scope(), override.value()));
    }
    return values;
  }

  private static List<String> listConfigurationLines(ComparisonSide side) {
    return side.views().stream()
        .flatMap(view -> Stream.ofNullable(view.findObservedSetup()))
        .flatMap(setup -> setup.configurationLines().stream())
        .distinct()
        .toList();
  }

  /** Returns the options of {@code lines} that {@code otherLines} lacks, by name. */
  private static Map<String, String> indexOptions(List<String> lines, List<String> otherLines) {
    Map<String, String> options = new TreeMap<>();
    for (String line : lines) {
      if (!otherLines.contains(line)) {
        Matcher option = OPTION.matcher(line);
        boolean hasValue = option.matches();
        options.merge(
            hasValue ? option.group(1) : line,
            hasValue ? option.group(2) : "set",
            (first, second) -> first + "; " + second);
      }
    }
    return options;
  }

  private static String normalizeName(String name) {
    return name.replace('-', '_').toLowerCase(Locale.ROOT);
  }

  private void compareVariants(Kind kind, Function<ProfileView, Map<String, String>> reader) {
    compareValues(kind, mergeVariants(a, reader), mergeVariants(b, reader));
  }

  /** Lists the values of the variants in turn. */
  private static Map<String, String> mergeVariants(
      ComparisonSide side, Function<ProfileView, Map<String, String>> reader) {
    Map<String, Set<String>> values = new TreeMap<>();
    side.views()
        .forEach(
            view ->
                reader
                    .apply(view)
                    .forEach(
                        (name, value) ->
                            values
                                .computeIfAbsent(name, absent -> new LinkedHashSet<>())
                                .add(value)));
    return values.entrySet().stream()
        .collect(
            Collectors.toMap(Map.Entry::getKey, entry -> String.join(", then ", entry.getValue())));
  }

  private void compareValues(Kind kind, Map<String, String> before, Map<String, String> after) {
    Set<String> names = new TreeSet<>(before.keySet());
    names.addAll(after.keySet());
    for (String name : names) {
      if (!Objects.equals(before.get(name), after.get(name))) {
        changes.add(new ValueChange(kind, name, before.get(name), after.get(name)));
      }
    }
  }
}
