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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.report.CampaignBuilder;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.Fingerprints;

/**
 * Derives which trials still need an attempt from the attempts that have started and finished. A
 * restarted coordinator that replays them gets the same queue. No I/O; not thread-safe.
 */
final class TrialQueue {
  /** How often a trial that was degraded before its fault queues again without using a rerun. */
  static final int MAX_REQUEUE_COUNT = 3;

  private static final class Entry {
    final CampaignTrial trial;
    final Set<AttemptKey> running = new HashSet<>();
    final Set<AttemptKey> unobserved = new HashSet<>();
    final NavigableMap<AttemptKey, AttemptSummary> finished = new TreeMap<>(AttemptKey.ORDER);
    boolean needsAttempt = true;

    Entry(CampaignTrial trial) {
      this.trial = trial;
    }
  }

  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final Map<AttemptKey, String> runningProfiles = new HashMap<>();
  private final MeasuredRates rates = new MeasuredRates();
  private final KnownFindings findings = new KnownFindings();
  private final Set<Fingerprint> testedFingerprints = new HashSet<>();
  private final int maxReruns;

  private List<Endpoint> unlistedAgents = List.of();

  TrialQueue(CampaignPlan plan) {
    plan.trials().forEach(trial -> entries.put(trial.id(), new Entry(trial)));
    this.maxReruns = plan.maxReruns();
  }

  CampaignTrial getTrial(String trialId) {
    return getEntry(trialId).trial;
  }

  /**
   * Returns the trials that may start, in plan order. Until a profile with {@code load.rate: auto}
   * has its rate, only one of its trials runs at a time.
   */
  List<CampaignTrial> listQueuedTrials() {
    Set<String> busyProfiles = new HashSet<>(runningProfiles.values());
    List<CampaignTrial> trials = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (isQueued(entry)) {
        CampaignTrial trial = rates.applyRate(entry.trial);
        if (!trial.settings().load().autoRate() || busyProfiles.add(trial.profile())) {
          trials.add(trial);
        }
      }
    }
    return trials;
  }

  int countQueuedTrials() {
    return (int) entries.values().stream().filter(TrialQueue::isQueued).count();
  }

  int countPlannedTrials() {
    return entries.size();
  }

  int countFinishedTrials() {
    return (int) entries.values().stream().filter(entry -> !entry.needsAttempt).count();
  }

  int getNextAttemptNumber(String trialId) {
    NavigableMap<AttemptKey, AttemptSummary> finished = getEntry(trialId).finished;
    return finished.isEmpty() ? 1 : finished.lastKey().number() + 1;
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
    entry.needsAttempt = needsAttempt(entry.finished.values(), entry.trial);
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
    CampaignBuilder builder = new CampaignBuilder(campaign);
    for (Entry entry : entries.values()) {
      CampaignTrial trial = entry.trial;
      builder.addTrial(trial.id(), trial.profile(), trial.expectation(), trial.settings());
      entry.finished.values().forEach(summary -> builder.addAttempt(trial.id(), summary));
      if (pending.test(entry) || !entry.unobserved.isEmpty() || !unlistedAgents.isEmpty()) {
        builder.markPending(trial.id());
      }
    }
    listOmittedFindings().values().forEach(finding -> builder.markPending(finding.trialId()));
    return builder.build();
  }

  /** Returns whether the fault was withheld because the load or the cluster was unhealthy. */
  static boolean isDegradedBeforeFault(CampaignTrial trial, AttemptSummary attempt) {
    return !trial.settings().fault().steps().isEmpty()
        && attempt.verdict() == Verdict.INCONCLUSIVE
        && !attempt.evidence().faultBegan()
        && AttemptRules.isReplaceable(attempt);
  }

  private static boolean isQueued(Entry entry) {
    return entry.needsAttempt && entry.running.isEmpty();
  }

  private boolean needsAttempt(Collection<AttemptSummary> attempts, CampaignTrial trial) {
    long endedCount =
        attempts.stream().filter(attempt -> !attempt.evidence().interrupted()).count();
    long degradedCount =
        attempts.stream().filter(attempt -> isDegradedBeforeFault(trial, attempt)).count();
    return attempts.stream()
            .noneMatch(attempt -> AttemptRules.completesTrial(attempt, trial.expectation()))
        && endedCount - Math.min(degradedCount, MAX_REQUEUE_COUNT) <= maxReruns;
  }

  private Entry getEntry(String trialId) {
    return Objects.requireNonNull(entries.get(trialId), () -> trialId + " is not planned");
  }
}
