package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.FailoverEvidence;
import org.lossmeter.recording.LoadEvidence;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.ApplicationResult;
import org.lossmeter.result.Counts;
import org.lossmeter.result.TrialResult;

/** The sentences that say what a trial tested and how it ran. */
record EvidenceView(TrialResult result, TrialRecord trial) {
  /** A primary that acknowledges this share of {@code load.max_rate} could have taken more. */
  private static final double LIMIT_SHARE = 0.95;

  /** Returns the facts that limit what the verdict shows. */
  List<String> listCaveats() {
    List<String> lines = new ArrayList<>();
    if (result.legacy() != null) {
      lines.add(LegacyText.describeOrigin(result.legacy()));
    }
    if (isRecovery()) {
      lines.add("This was a recovery, not a failover: the same node became primary again.");
    }
    Observations observations = trial.observations();
    if (observations != null) {
      describeShortfall(observations).ifPresent(lines::add);
      lines.addAll(describeRestores(observations, /* damage= */ true));
    }
    if (result.application() != null) {
      result
          .application()
          .problems()
          .forEach(problem -> lines.add(StringUtils.capitalize(problem) + "."));
    }
    return lines;
  }

  boolean isRecovery() {
    FailoverEvidence failover = trial.failover();
    return failover != null
        && failover.oldPrimary().equals(failover.newPrimary())
        && result.counts() != null
        && !result.reasons().contains(Reason.NO_FAILOVER);
  }

  List<String> listEvidence() {
    List<String> lines = new ArrayList<>();
    lines.add("Tested: " + RecordedSettings.describeDatabase(trial.settings()));
    Observations observations = trial.observations();
    if (observations != null && !observations.servers().isEmpty()) {
      lines.add(
          "Server versions: "
              + describeVersions(observations.servers())
              + Optional.ofNullable(
                      observations
                          .servers()
                          .get(0)
                          .settings()
                          .get(ServerObservation.UPGRADE_VERSION))
                  .map(version -> "; the upgrade is " + version)
                  .orElse(""));
    }
    Optional.ofNullable(result.legacy())
        .map(origin -> origin.details().evidence().servers())
        .ifPresent(
            servers -> lines.add("Server versions: " + String.join("; ", servers.versions())));
    lines.add("Fault: " + trial.fault() + describePrimaries());
    lines.add("Load: " + RecordedSettings.describeLoad(trial.settings()) + describeDelivery());
    if (result.application() != null) {
      lines.add(describeApplication(result.application()));
    }
    if (observations != null) {
      lines.addAll(describeRestores(observations, /* damage= */ false));
    }
    SealEvidence seal = trial.seal();
    LoadEvidence load = trial.load();
    if (seal != null && load != null) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Ledger: stalled clients for %,d ms; longest quorum gap %,d ms (limit %,d ms)",
              load.ledgerStallMillis(),
              seal.longestQuorumGapMillis(),
              seal.quorumTimeoutMillis()));
    }
    if (result.counts() != null && !trial.hasCompleteLog()) {
      lines.add(
          trial.logReadable()
              ? describePartialLog(result.logUnchecked())
              : "Final read: the log is not readable, so presence rests on the state");
    }
    return lines;
  }

  /** {@code uncheckedCount} is null for an imported recording. */
  private static String describePartialLog(@Nullable Long uncheckedCount) {
    String prefix = "Final read: only a part of the log was read";
    if (uncheckedCount == null) {
      return prefix + ", so presence also rests on the state";
    }
    return uncheckedCount == 0
        ? prefix + ", and the rounds' reads of the log covered the rest"
        : "%s. The log is unchecked for %s, whose presence rests on the state"
            .formatted(prefix, Numbers.formatCount(uncheckedCount, "row"));
  }

  private static String describeApplication(ApplicationResult application) {
    Counts counts = application.counts();
    String summary =
        counts == null
            ? ""
            : ": lost %s of %s, with %s uncovered and %s stored more than once"
                .formatted(
                    Numbers.formatCount(counts.lost()),
                    Numbers.formatCount(counts.countAcknowledged(), "acknowledged write"),
                    Numbers.formatCount(counts.uncoveredPresent() + counts.uncoveredAbsent()),
                    Numbers.formatCount(application.duplicates()));
    return "Application " + application.name() + summary + "; its writes have no log check";
  }

  /** Returns a line for each kind of damage that the restores found, or else of repair. */
  private static List<String> describeRestores(Observations observations, boolean damage) {
    return observations.rounds().stream()
        .flatMap(round -> round.restore().stream())
        .filter(restore -> restore.kind().isDamage() == damage)
        .collect(Collectors.groupingBy(RestoreObservation::kind, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(EvidenceView::describeRestoreKind)
        .toList();
  }

  private static String describeRestoreKind(List<RestoreObservation> restores) {
    RestoreObservation first = restores.get(0);
    long rowCount = restores.stream().mapToLong(RestoreObservation::rowCount).sum();
    String action =
        switch (first.kind()) {
          case MISSING_ROWS -> "a node lacked rows that its position includes";
          case UNREADABLE -> "a node did not start on its own files";
          case REWOUND -> "lossmeter rewound a node";
          case ROWS_CORRECTED -> "lossmeter corrected a node's rows";
          case REBUILT -> "lossmeter replaced a node's data with a full copy";
          case MANAGER_CORRECTED -> "lossmeter corrected the failover tool's state";
        };
    return "Restore: %s %s%s, first %s after round %s%s"
        .formatted(
            action,
            formatCount(restores.size(), "time"),
            rowCount == 0 ? "" : " (" + formatCount(rowCount, "row") + ")",
            first.node(),
            first.round(),
            first.detail().isEmpty() ? "" : ": " + first.detail());
  }

  private String describePrimaries() {
    if (trial.countPlannedRounds() > 1) {
      return ", " + formatCount(trial.countPlannedRounds(), "planned round");
    }
    FailoverEvidence failover = trial.failover();
    return failover == null
        ? ""
        : String.format(
            Locale.ROOT,
            "; primary %s in term %d, then %s in term %d",
            failover.oldPrimary(),
            failover.oldTerm(),
            failover.newPrimary(),
            failover.newTerm());
  }

  private String describeDelivery() {
    Observations observations = trial.observations();
    if (observations != null && trial.hasSaturatingLoad()) {
      return describeSaturation(observations);
    }
    if (observations != null) {
      return (observations.rateMeasured() ? ", chosen by load.rate: auto" : "")
          + "; sent "
          + formatCount(observations.totalLoad().sent())
          + " of "
          + formatCount(observations.totalLoad().scheduled(), "scheduled write");
    }
    LoadEvidence load = trial.load();
    return load == null
        ? ""
        : "; "
            + formatCount(load.skippedSlots(), "scheduled write")
            + " skipped without a connection";
  }

  private String describeSaturation(Observations observations) {
    LongSummaryStatistics rates = new LongSummaryStatistics();
    for (RoundObservation round : observations.rounds()) {
      if (round.windowStart() != null && round.faultStart() != null) {
        LoadInterval window = new LoadInterval(round.windowStart(), round.faultStart());
        rates.accept(
            1000
                * window.countIncrease(LoadObservation::countAcknowledged)
                / Math.max(1, window.countIncrease(LoadObservation::millis)));
      }
    }
    long maxRate = trial.settings().at("/load/max_rate").asLong();
    String limit = "; around each fault, up to " + formatCount(maxRate) + " writes/s";
    if (rates.getCount() == 0) {
      return limit;
    }
    return limit
        + ", of which the primary acknowledged "
        + (rates.getMin() == rates.getMax() ? "" : formatCount(rates.getMin()) + " to ")
        + formatCount(rates.getMax())
        + (rates.getMax() >= LIMIT_SHARE * (double) maxRate
            ? "; raise load.max_rate to saturate it"
            : "");
  }

  private static String describeVersions(List<ServerObservation> servers) {
    return servers.stream()
        .collect(
            Collectors.groupingBy(
                ServerObservation::version,
                TreeMap::new,
                Collectors.mapping(ServerObservation::node, Collectors.joining(", "))))
        .entrySet()
        .stream()
        .map(entry -> entry.getKey() + " (" + entry.getValue() + ")")
        .collect(Collectors.joining("; "));
  }

  private static Optional<String> describeShortfall(Observations observations) {
    LoadObservation total = observations.totalLoad();
    List<String> parts = new ArrayList<>();
    if (total.countDropped() > 0) {
      parts.add(formatCount(total.countDropped()) + " dropped by late, stalled or dead workers");
    }
    if (total.skipped() > 0) {
      parts.add(
          formatCount(total.skipped())
              + " skipped while the database was unreachable or accepted no more"
              + observations.rounds().stream()
                  .findFirst()
                  .map(RoundObservation::faultStart)
                  .map(load -> " (" + formatCount(load.skipped()) + " before the fault)")
                  .orElse(""));
    }
    if (total.stalled() > 0) {
      parts.add(formatCount(total.stalled()) + " stalled on purpose by conditions");
    }
    return parts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Load shortfall, of "
                + formatCount(total.scheduled(), "scheduled write")
                + ": "
                + String.join("; ", parts)
                + ".");
  }
}
