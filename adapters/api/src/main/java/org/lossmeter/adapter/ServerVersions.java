package org.lossmeter.adapter;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.AdapterJars;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** The installations that the servers of a trial run on {@code machine}. */
record ServerVersions(TrialSettings settings, LocalConfiguration machine) {
  private static final Pattern VERSION = Pattern.compile("(?<=^|[ =v])\\d{1,9}(\\.\\d{1,9})+");

  /** Throws a {@link UsageException} unless each one works, and can replicate with the others. */
  void checkInstallations() {
    DatabaseAdapter adapter = Adapters.find(settings.database().type());
    Set<String> names = new LinkedHashSet<>(settings.database().binaries());
    settings.findUpgradeBinaries().ifPresent(names::add);
    if (names.isEmpty()) {
      adapter.checkMachine(settings, machine);
    }
    names.forEach(name -> adapter.checkMachine(settings, select(name)));
    if (names.size() > 1) {
      findCapturer(adapter.getType()).ifPresent(capturer -> checkReplication(adapter, capturer));
    }
  }

  /**
   * Returns the version of {@code database.upgrade_binaries}, or else their name. It does not
   * depend on the fault, so that a profile's trials pool.
   */
  @Nullable String queryUpgradeVersion() {
    return Optional.ofNullable(settings.database().upgradeBinaries())
        .map(
            name ->
                findCapturer(settings.database().type())
                    .map(capturer -> queryVersion(capturer, name, Integer.MAX_VALUE))
                    .orElse(name))
        .orElse(null);
  }

  private void checkReplication(DatabaseAdapter adapter, ClusterCapturer capturer) {
    int numberCount = capturer.countSeriesNumbers();
    List<String> nodeSeries = new ArrayList<>();
    settings
        .database()
        .binaries()
        .forEach(name -> nodeSeries.add(queryVersion(capturer, name, numberCount)));
    Optional<String> upgradeSeries =
        settings.findUpgradeBinaries().map(name -> queryVersion(capturer, name, numberCount));
    Set<String> allSeries = new LinkedHashSet<>(nodeSeries);
    upgradeSeries.ifPresent(allSeries::add);
    if (allSeries.size() == 1) {
      return;
    }
    String problem = null;
    if (allSeries.stream()
        .anyMatch(
            old ->
                allSeries.stream()
                    .anyMatch(next -> isOlder(old, next) && !adapter.canSucceed(old, next)))) {
      problem = "these versions cannot replicate with each other";
    } else if (nodeSeries.stream().anyMatch(series -> isOlder(series, nodeSeries.get(0)))) {
      problem = "a replica cannot follow a newer primary; give database-1 the oldest";
    } else if (upgradeSeries.isPresent()
        && nodeSeries.stream().anyMatch(series -> isOlder(upgradeSeries.get(), series))) {
      problem = "database.upgrade_binaries must be the newest";
    } else if (settings.fault().count() > 1) {
      problem =
          "an older node cannot follow its newer successor; set fault.count to 1, and raise repeats";
    }
    if (problem != null) {
      throw new UsageException(
          "the nodes would run %s %s, but %s"
              .formatted(adapter.getType(), String.join(" and ", allSeries), problem));
    }
  }

  private String queryVersion(ClusterCapturer capturer, String binaries, int numberCount) {
    try {
      return parseSeries(
          capturer.queryProgramVersion(settings.database().type(), select(binaries)), numberCount);
    } catch (IOException e) {
      throw new UsageException(
          "cannot read the version of the binaries " + binaries + ": " + e.getMessage(), e);
    }
  }

  private LocalConfiguration select(String binaries) {
    return machine.selectBinaries(settings, Optional.of(binaries));
  }

  private static boolean isOlder(String series, String otherSeries) {
    return Arrays.compare(parseNumbers(series), parseNumbers(otherSeries)) < 0;
  }

  private static int[] parseNumbers(String series) {
    return Arrays.stream(series.split("\\.", -1))
        .filter(part -> part.matches("\\d{1,9}"))
        .mapToInt(Integer::parseInt)
        .toArray();
  }

  /** Returns the first {@code numberCount} numbers of the version in {@code versionText}. */
  static String parseSeries(String versionText, int numberCount) {
    Matcher version = VERSION.matcher(versionText);
    return version.find()
        ? Arrays.stream(version.group().split("\\."))
            .limit(numberCount)
            .collect(Collectors.joining("."))
        : versionText.strip();
  }

  /** A capturer also knows how to read a program's version. */
  static Optional<ClusterCapturer> findCapturer(String type) {
    return ServiceLoader.load(ClusterCapturer.class, AdapterJars.getClassLoader()).stream()
        .map(ServiceLoader.Provider::get)
        .filter(capturer -> capturer.listTypes().contains(type))
        .findFirst();
  }
}
