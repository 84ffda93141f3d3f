package org.lossmeter.report.comparison;

import java.util.HashMap;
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
import org.lossmeter.report.comparison.ValueChange.Kind;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;

/** Names each setting, version and assumption that differs between two profiles. */
final class ValueChanges {
  /**
   * Splits an option in any server's syntax into its name and its value. A word or a file's name
   * that precedes the name of a failover tool's option is part of it.
   */
  private static final Pattern OPTION =
      Pattern.compile(
          "((?:\\S+\\.conf: |[a-z]+ (?=[a-z-]+ \\d+$))?\\S+?)(?: = |: | )(.*)", Pattern.DOTALL);

  /** An adapter's remark on an option, followed by the option's name. */
  private static final Pattern REMARK = Pattern.compile("^# ([^:]+): (\\S+)");

  private final ComparisonSide a;
  private final ComparisonSide b;
  private final Set<ValueChange> changes = new LinkedHashSet<>();

  /** The first spelling of each option of both sides, by its normalized name. */
  private final Map<String, String> spellingsByOption = new HashMap<>();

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
    boolean paired = false;
    for (FaultPair pair : FaultPair.pairFaults(a, b)) {
      if (pair.a() != null && pair.b() != null && !pair.b().unplannedDatabaseFault()) {
        paired = true;
        compareValues(Kind.SETTING, a.readSettings(pair.a()), b.readSettings(pair.b()));
        compareValues(
            Kind.CAMPAIGN,
            Map.of("repeats", describeRepeats(a, pair.a())),
            Map.of("repeats", describeRepeats(b, pair.b())));
      }
    }
    if (!paired) {
      Map<String, String> before = a.readSettings(a.listFaults().get(0));
      Map<String, String> after = b.readSettings(b.listFaults().get(0));
      Stream.of(before, after)
          .forEach(values -> values.keySet().removeIf(key -> key.startsWith("fault.")));
      compareValues(Kind.SETTING, before, after);
    }
  }

  private static String describeRepeats(ComparisonSide side, CampaignRow fault) {
    return side.untilAnswer()
        ? "--until-answer"
        : Long.toString(
            side.listTrials(fault).stream().map(TrialSummary::trialId).distinct().count());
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
    // Recordings of earlier formats have no commit contract.
    changes.removeIf(
        change -> change.kind() == Kind.CLIENTS && (change.a() == null || change.b() == null));
    Map<String, String> optionsA = indexOptions(a);
    Map<String, String> optionsB = indexOptions(b);
    // Recordings of earlier formats have a digest and no lines.
    boolean legacy =
        Stream.of(a, b)
            .flatMap(side -> side.views().stream())
            .anyMatch(view -> view.getProfile().hasLegacyFormat());
    if (legacy || optionsA.equals(optionsB)) {
      return;
    }
    changes.removeIf(change -> change.name().startsWith(ConfigurationObservation.DIGEST_SETTING));
    Set<String> reportedNames =
        changes.stream()
            .filter(change -> change.kind() == Kind.SERVER)
            .map(change -> normalizeName(change.name()))
            .collect(Collectors.toSet());
    Stream.of(optionsA, optionsB)
        .forEach(
            options ->
                options.keySet().removeIf(name -> reportedNames.contains(normalizeName(name))));
    compareValues(Kind.SERVER_FILE, optionsA, optionsB);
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

  /** Returns all values of each option in their order, because a later one may override. */
  private Map<String, String> indexOptions(ComparisonSide side) {
    Map<String, String> options = new TreeMap<>();
    for (String line : listConfigurationLines(side)) {
      Matcher option = OPTION.matcher(REMARK.matcher(line).replaceFirst("$2 = $1"));
      boolean hasValue = option.matches();
      String name = hasValue ? option.group(1) : line;
      options.merge(
          spellingsByOption.computeIfAbsent(normalizeName(name), absent -> name),
          hasValue ? option.group(2) : "set",
          (first, second) -> first + "; " + second);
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
