package org.lossmeter.coordinator.campaign;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Lists;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.recording.Reason;
import org.lossmeter.report.CampaignBuilder;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptChain;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.Fingerprints;
import org.lossmeter.rules.campaign.ShortfallRules;
import org.lossmeter.settings.CampaignLoader;

/**
 * Derives which trials still need an attempt from the attempts that have started and finished. A
 * restarted coordinator that replays them gets the same queue. No I/O; not thread-safe.
 */
final class TrialQueue {
  /**
   * How often a trial that was degraded or lost its ledger before its fault queues again without
   * using a rerun.
   */
  static final int MAX_REQUEUE_COUNT = 3;

  /** Bounds the work of each listing. Later ones return the further trials that a row lacks. */
  private static final int MAX_LISTED_REPEAT_COUNT = 100;

  private static final class Entry {
    final CampaignTrial trial;
    final Set<AttemptKey> running = new HashSet<>();
    final Set<AttemptKey> unobserved = new HashSet<>();
    final NavigableMap<AttemptKey, AttemptSummary> finished = new TreeMap<>(AttemptKey.ORDER);
    boolean needsAttempt = true;

    /** The attempts whose remaining rounds the next one runs; null if it runs all rounds. */
    @Nullable AttemptChain openChain;

    Entry(CampaignTrial trial) {
      this.trial = trial;
    }
  }

  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final Map<AttemptKey, String> runningProfiles = new HashMap<>();
  private final MeasuredRates rates = new MeasuredRates();
  private final KnownFindings findings = new KnownFindings();
  private final Set<Fingerprint> testedFingerprints = new HashSet<>();
  private final CampaignPlan plan;

  /** By the ID of each row's first trial; null if a result has arrived since they were computed. */
  private @Nullable Map<String, Long> shortfalls;

  private List<Endpoint> unlistedAgents = List.of();

  TrialQueue(CampaignPlan plan) {
    plan.trials().forEach(trial -> entries.put(trial.id(), new Entry(trial)));
    this.plan = plan;
  }

  CampaignTrial getTrial(String trialId) {
    return getEntry(trialId).trial;
  }

  /**
   * Returns the trials that may start, in plan order, each with only its remaining rounds. Until a
   * profile with {@code load.rate: auto} has its rate, only one of its trials runs at a time.
   */
  List<CampaignTrial> listQueuedTrials() {
    Set<String> busyProfiles = new HashSet<>(runningProfiles.values());
    List<CampaignTrial> trials = new ArrayList<>();
    for (CampaignTrial queued : listQueuedTrials(MAX_LISTED_REPEAT_COUNT)) {
      CampaignTrial trial = rates.applyRate(queued);
      if (!trial.settings().load().autoRate() || busyProfiles.add(trial.profile())) {
        trials.add(selectRemainingRounds(trial));
      }
    }
    return trials;
  }

  /** Returns the attempts whose remaining rounds the trial's next attempt runs, if any. */
  Optional<AttemptChain> findOpenChain(String trialId) {
    Entry entry = getEntry(trialId);
    return isFinished(entry, listStoppedProfiles())
        ? Optional.empty()
        : Optional.ofNullable(entry.openChain);
  }

  /** Returns every trial that is expected to start, with its planned rate. */
  List<CampaignTrial> listUnfinishedTrials() {
    return listQueuedTrials(Integer.MAX_VALUE);
  }

  /** Returns the queued entries, and then up to {@code maxRepeatCount} new trials for each row. */
  private List<CampaignTrial> listQueuedTrials(int maxRepeatCount) {
    List<CampaignTrial> trials = new ArrayList<>();
    listQueuedEntries().forEach(entry -> trials.add(entry.trial));
    // The rows take turns, so that a campaign that is cut short has evidence for each.
    NavigableMap<Integer, List<CampaignTrial>> repeatsByNumber = new TreeMap<>();
    countLackingRepeats()
        .forEach(
            (firstId, count) -> {
              CampaignTrial first = getTrial(firstId);
              IntStream.iterate(2, number -> number + 1)
                  .filter(number -> !entries.containsKey(first.formatRepeatId(number)))
                  .limit(Math.min(count, maxRepeatCount))
                  .forEach(
                      number ->
                          repeatsByNumber
                              .computeIfAbsent(number, absent -> new ArrayList<>())
                              .add(first.createRepeat(first.formatRepeatId(number))));
            });
    repeatsByNumber.values().forEach(trials::addAll);
    return trials;
  }

  int countQueuedTrials() {
    return listQueuedEntries().size()
        + countLackingRepeats().values().stream().mapToInt(Integer::intValue).sum();
  }

  /** With {@code --until-answer}, the count follows the evidence. */
  int countPlannedTrials() {
    Set<String> stoppedProfiles = listStoppedProfiles();
    return countQueuedTrials()
        + (int)
            entries.values().stream()
                .filter(entry -> !isQueued(entry) || isFinished(entry, stoppedProfiles))
                .count();
  }

  /**
   * Returns the profiles that {@code --until-answer} runs no further, because they lost a write.
   */
  Set<String> listStoppedProfiles() {
    if (!plan.goal().untilAnswer()) {
      return Set.of();
    }
    return findings.getFindings().values().stream()
        .filter(finding -> finding.severity() == CampaignManifest.Severity.MISSING_ACK)
        .map(finding -> getTrial(finding.trialId()))
        .filter(trial -> trial.expectation() == Expectation.ZERO_LOSS)
        .map(CampaignTrial::profile)
        .collect(Collectors.toSet());
  }

  private List<Entry> listQueuedEntries() {
    Set<String> stoppedProfiles = listStoppedProfiles();
    return entries.values().stream()
        .filter(entry -> isQueued(entry) && !stoppedProfiles.contains(entry.trial.profile()))
        .toList();
  }

  /** Returns how many trials each row lacks beyond its entries, by the ID of its first trial. */
  private Map<String, Integer> countLackingRepeats() {
    if (!plan.goal().untilAnswer()) {
      return Map.of();
    }
    if (shortfalls == null) {
      shortfalls =
          ShortfallRules.countLackingTrials(
              addEntries(plan.createDraftBuilder(), entry -> entry.needsAttempt).buildInput());
    }
    Set<String> stoppedProfiles = listStoppedProfiles();
    Map<String, List<Entry>> rows =
        Lists.groupBy(
            List.copyOf(entries.values()), entry -> CampaignTrial.parseFirstId(entry.trial.id()));
    Map<String, Integer> counts = new LinkedHashMap<>();
    for (CampaignTrial first : plan.trials()) {
      List<Entry> row = rows.getOrDefault(first.id(), List.of());
      long count =
          Math.min(
              shortfalls.getOrDefault(first.id(), 0L)
                  - Lists.countMatches(row, entry -> entry.needsAttempt),
              CampaignLoader.MAX_TRIALS / plan.trials().size() - row.size());
      if (count > 0 && !stoppedProfiles.contains(first.profile())) {
        counts.put(first.id(), (int) count);
      }
    }
    return counts;
  }

  int countFinishedTrials() {
    Set<String> stoppedProfiles = listStoppedProfiles();
    return (int)
        entries.values().stream().filter(entry -> isFinished(entry, stoppedProfiles)).count();
  }

  /** A stopped profile's trial ends with its current attempt, whatever rounds remain. */
  private static boolean isFinished(Entry entry, Set<String> stoppedProfiles) {
    return !entry.needsAttempt
        || (stoppedProfiles.contains(entry.trial.profile())
            && entry.running.isEmpty()
            && !entry.finished.isEmpty());
  }

  int getNextAttemptNumber(String trialId) {
    NavigableMap<AttemptKey, AttemptSummary> finished = getEntry(trialId).finished;
    return finished.isEmpty() ? 1 : finished.lastKey().number() + 1;
  }

  /**
   * Returns whether the scheduler may end the trial's running attempt early. An interrupted attempt
   * uses no rerun, so only {@link #MAX_REQUEUE_COUNT} bounds those that are not continued.
   */
  boolean mayInterruptTrial(String trialId) {
    Entry entry = getEntry(trialId);
    return entry.finished.values().stream()
            .filter(attempt -> attempt.evidence().interrupted())
            .filter(attempt -> !AttemptChain.leavesRounds(attempt, entry.trial.expectation()))
            .count()
        < MAX_REQUEUE_COUNT;
  }

  @Nullable AttemptSummary findResult(AttemptKey key) {
    return getEntry(key.trialId()).finished.get(key);
  }

  void recordStart(AttemptKey key) {
    getEntry(key.trialId()).running.add(key);
    runningProfiles.put(key, getTrial(key.trialId()).profile());
  }

  /** Records the result of an attempt whose findings have no revision. */
  void recordResult(AttemptKey key, AttemptSummary summary) {
    recordResult(key, summary, 0);
  }

  /** Records an attempt's result, or replaces it. */
  void recordResult(AttemptKey key, AttemptSummary summary, long revision) {
    Entry entry = getEntry(key.trialId());
    entry.running.remove(key);
    runningProfiles.remove(key);
    entry.finished.put(key, summary);
    shortfalls = null;
    entry.openChain =
        AttemptChain.findOpenChain(entry.finished.values(), entry.trial.expectation()).orElse(null);
    entry.needsAttempt = needsAttempt(entry);
    rates.recordAttempt(entry.trial, summary);
    findings.addAttempt(entry.trial, summary, revision);
    if (entry.trial.expectation() == Expectation.ZERO_LOSS) {
      testedFingerprints.add(entry.trial.computeFingerprint(summary));
    }
  }

  /** Returns whether a finished attempt under test may have run on the system {@code other}. */
  boolean mayHaveTested(Fingerprint other) {
    return testedFingerprints.stream().anyMatch(own -> Fingerprints.mayMatch(own, other));
  }

  /** See {@link UnobservedAttempts}. */
  void setUnobserved(AttemptKey key, boolean unobserved) {
    if (unobserved) {
      getEntry(key.trialId()).unobserved.add(key);
    } else {
      getEntry(key.trialId()).unobserved.remove(key);
    }
  }

  List<Endpoint> getUnlistedAgents() {
    return unlistedAgents;
  }

  /** Every trial is pending unless {@code agents}, which may hold an unknown attempt, is empty. */
  void setUnlistedAgents(List<Endpoint> agents) {
    unlistedAgents = List.copyOf(agents);
  }

  boolean hasObservedResult(AttemptKey key) {
    return findResult(key) != null && !getEntry(key.trialId()).unobserved.contains(key);
  }

  KnownFindings getFindings() {
    return findings;
  }

  List<AttemptSummary> listResults() {
    return entries.values().stream().flatMap(entry -> entry.finished.values().stream()).toList();
  }

  /** Returns the known findings that the finished attempts do not show, by attempt ID. */
  Map<String, CampaignManifest.Finding> listOmittedFindings() {
    return findings.listOmitted(listResults());
  }

  /** Returns whether an attempt may have found more than {@link #listResults} shows. */
  boolean hasUncollectedAttempt() {
    return !unlistedAgents.isEmpty()
        || !listOmittedFindings().isEmpty()
        || entries.values().stream()
            .anyMatch(entry -> !entry.unobserved.isEmpty() || !entry.running.isEmpty());
  }

  /** Returns the result of a run that has ended. */
  CampaignResult buildResult(CampaignInfo campaign) {
    return summarizeEntries(campaign, entry -> false);
  }

  /** Returns a result that stays true whichever attempts start, even if the coordinator dies. */
  CampaignResult buildInterimResult(CampaignInfo campaign) {
    return summarizeEntries(campaign, entry -> entry.needsAttempt || !entry.running.isEmpty());
  }

  private CampaignResult summarizeEntries(CampaignInfo campaign, Predicate<Entry> pending) {
    List<CampaignTrial> omitted =
        listOmittedFindings().values().stream()
            .map(finding -> getTrial(finding.trialId()))
            .toList();
    CampaignBuilder builder =
        addEntries(
            new CampaignBuilder(campaign, plan.goal().resolveTargetBound()),
            entry ->
                pending.test(entry) || !entry.unobserved.isEmpty() || !unlistedAgents.isEmpty());
    omitted.forEach(trial -> builder.markPending(trial.id()));
    return builder.build();
  }

  private CampaignBuilder addEntries(CampaignBuilder builder, Predicate<Entry> pending) {
    for (Entry entry : entries.values()) {
      CampaignTrial trial = entry.trial;
      builder.addTrial(trial.id(), trial.profile(), trial.expectation(), trial.settings());
      entry.finished.values().forEach(summary -> builder.addAttempt(trial.id(), summary));
      if (pending.test(entry)) {
        builder.markPending(trial.id());
      }
    }
    return builder;
  }

  /** Returns whether the fault was withheld because the load or the cluster was unhealthy. */
  static boolean isDegradedBeforeFault(CampaignTrial trial, AttemptSummary attempt) {
    return !trial.settings().fault().steps().isEmpty()
        && attempt.verdict() == Verdict.INCONCLUSIVE
        && !attempt.evidence().faultBegan()
        && AttemptRules.isReplaceable(attempt);
  }

  /** Returns whether the ledger lost its majority without a planned harness fault. */
  static boolean hasLostLedger(CampaignTrial trial, AttemptSummary attempt) {
    return attempt.reasons().contains(Reason.LEDGER_MAJORITY_LOST)
        && trial.settings().harnessFaults().isEmpty();
  }

  /** A trial that {@code --until-answer} is about to add has no entry yet. */
  private CampaignTrial selectRemainingRounds(CampaignTrial trial) {
    Entry entry = entries.get(trial.id());
    return entry == null || entry.openChain == null
        ? trial
        : trial.selectRemainingRounds(entry.openChain);
  }

  private static boolean isQueued(Entry entry) {
    return entry.needsAttempt && entry.running.isEmpty();
  }

  /**
   * An attempt that a failed machine or an interruption ended uses no rerun if it is continued. It
   * has finished a round, so the trial still ends.
   */
  private boolean needsAttempt(Entry entry) {
    Collection<AttemptSummary> attempts = entry.finished.values();
    CampaignTrial trial = entry.trial;
    long endedCount =
        attempts.stream()
            .filter(
                attempt ->
                    !attempt.evidence().interrupted()
                        && !AttemptChain.leavesRounds(attempt, trial.expectation()))
            .count();
    long degradedCount =
        attempts.stream()
            .filter(
                attempt ->
                    isDegradedBeforeFault(trial, attempt)
                        || (hasLostLedger(trial, attempt) && !attempt.evidence().faultBegan()))
            .count();
    return (entry.openChain != null || !AttemptChain.completesTrial(attempts, trial.expectation()))
        && endedCount - Math.min(degradedCount, MAX_REQUEUE_COUNT) <= plan.maxReruns();
  }

  /** A trial that {@code --until-answer} adds gets its entry when an attempt first refers to it. */
  private Entry getEntry(String trialId) {
    Entry first = entries.get(CampaignTrial.parseFirstId(trialId));
    if (first != null && !entries.containsKey(trialId)) {
      entries.put(trialId, new Entry(first.trial.createRepeat(trialId)));
    }
    return Objects.requireNonNull(entries.get(trialId), () -> trialId + " is not planned");
  }
}
