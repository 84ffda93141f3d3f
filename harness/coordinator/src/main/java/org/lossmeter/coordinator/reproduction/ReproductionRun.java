package org.lossmeter.coordinator.reproduction;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.coordinator.attempt.AttemptPlans;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.coordinator.campaign.CampaignLimits;
import org.lossmeter.coordinator.campaign.OutputLock;
import org.lossmeter.coordinator.fleet.ClaimCheck;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Preflight;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.reproduction.Reproduction.Sample;
import org.lossmeter.coordinator.reproduction.TrialPool.Outcome;
import org.lossmeter.report.comparison.FixComparison;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.FixDecision;
import org.lossmeter.rules.campaign.FixRules;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.StepList;
import org.lossmeter.settings.TrialSettings;

/** Reduces a losing round, measures the result, and tests a fix against it. Used once. */
public final class ReproductionRun {
  private static final int MIN_SAMPLE_TRIAL_COUNT = 4;

  /** Five trials on each side, and half as many of the original steps with the fix. */
  private static final int FIX_TRIAL_COUNT = 5;

  private static final int MAX_FIX_BATCH_COUNT = 4;

  private final ReproductionRequest request;
  private final RunOptions options;
  private final CampaignLimits limits;
  private final Optional<Reproduction> earlier;
  private final LosingRound source;
  private final SettingsVariant unchanged;
  private final SettingsVariant changed;

  /**
   * @throws UsageException if {@code request} names no round that can run again
   */
  public ReproductionRun(
      ReproductionRequest request,
      RunOptions options,
      CampaignLimits limits,
      int sizingCores,
      ReplicationResolver resolver)
      throws IOException {
    this.request = request;
    this.options = options;
    this.limits = limits;
    this.earlier =
        JsonFiles.readIfExists(
            request.directory().resolve(Reproduction.FILE_NAME), Reproduction.class);
    if (earlier.isPresent() && request.roundNumber() != null) {
      throw new UsageException(
          "--round needs the directory of a trial, but "
              + request.directory()
              + " is a reproduction");
    }
    this.source =
        earlier.isPresent()
            ? earlier.get().source()
            : LosingRound.readRound(request.directory(), request.roundNumber());
    if (source.localPrograms()
        && options.fleet().isLocal()
        && options.fleet().localConfigurationFile() == null) {
      throw new UsageException(
          request.directory()
              + " ran the programs of a local configuration; pass it as --local-config");
    }
    this.unchanged = new SettingsVariant(source.template(), List.of(), sizingCores, resolver);
    this.changed =
        new SettingsVariant(
            source.template().removeSettings(request.unsetNames()),
            request.overrides(),
            sizingCores,
            resolver);
  }

  /**
   * Blocks until the trials have ended, and writes the result's files.
   *
   * @throws UsageException if the run is refused; no trial has started then
   */
  public Reproduction runReproduction() throws IOException, InterruptedException {
    Path directory = options.outputDirectory();
    OutputLock.requireEmpty(directory, "choose another --output");
    List<TrialSettings> trials =
        List.of(
                unchanged.resolveSettings(source.steps()).withSeed(0),
                changed.resolveSettings(source.steps()).withSeed(0))
            .stream()
            .distinct()
            .toList();
    request.requireStatedLoad(source, changed);
    Preflight.checkSettings(trials, options.fleet());
    Preflight.checkLocalCapacity(trials, options.fleet(), directory);
    OutputLock lock = OutputLock.acquire(directory);
    try (lock;
        Fleet fleet = options.openFleet();
        TrialPool pool = new TrialPool(fleet, options, limits.maxParallel())) {
      List<MachineLoad> machines = fleet.listAvailableMachines();
      Preflight.checkDiskFaults(trials, fleet);
      Preflight.checkMachines(trials, machines, options.log());
      StoredAttempt.requireInactive(StoredAttempt.listAttempts(fleet).values().stream());
      String runId = AttemptPlans.generateId();
      ClaimCheck.requireUnclaimed(fleet, runId);
      fleet.claimAgents(runId);
      Reproduction reproduction = runTrials(pool);
      DurableFiles.replace(
          directory.resolve(Reproduction.TRIAL_FILE_NAME),
          reproduction.formatTrialFile().getBytes(UTF_8));
      DurableFiles.replace(
          directory.resolve(Reproduction.FILE_NAME), Json.toIndentedBytes(reproduction));
      if (options.cancellation().isCancelled()) {
        options.log().accept("Stopped early by " + options.cancellation().getCause() + ".");
      }
      return reproduction;
    }
  }

  private Reproduction runTrials(TrialPool pool) throws IOException, InterruptedException {
    PoolExperiment experiment =
        new PoolExperiment(pool, unchanged, source.steps(), options, limits.deadline());
    int sampleTrialCount = experiment.fillSlots(MIN_SAMPLE_TRIAL_COUNT);
    options
        .log()
        .accept(
            "Reproducing round %s of attempt %s, in trials of %s."
                .formatted(
                    source.number(),
                    source.attemptId(),
                    Numbers.formatCount(
                        unchanged.resolveSettings(source.steps()).fault().count(), "round")));
    Sample original;
    Measurement searched;
    if (earlier.isPresent()) {
      original = earlier.get().original();
      searched = new Measurement(earlier.get().reduced().steps(), 0, List.of());
    } else {
      Measurement measurement =
          experiment
              .measureCandidates("the original", List.of(source.steps()), sampleTrialCount)
              .get(0);
      original = Sample.of(measurement);
      experiment.reserveTime(
          request.hasFix() ? listFixTrials(source.steps()).size() : sampleTrialCount);
      StepSearch search = new StepSearch(experiment, sampleTrialCount, measurement);
      search.reduceSteps();
      searched = search.getBestMeasurement();
      experiment.reserveTime(0);
    }
    if (request.hasFix()) {
      return testFix(pool, experiment, original, searched);
    }
    Measurement reduced =
        experiment
            .measureCandidates("the result", List.of(searched.steps()), sampleTrialCount)
            .get(0);
    return new Reproduction(
        Reproduction.FORMAT_VERSION, source, original, selectSample(searched, reduced), null);
  }

  /** After a signal, the last stage may have too few rounds to show what the search has seen. */
  private Sample selectSample(Measurement searched, Measurement lastStage) {
    return Sample.of(
        options.cancellation().isCancelled() ? searched.addRounds(lastStage) : lastStage);
  }

  private Reproduction testFix(
      TrialPool pool, PoolExperiment experiment, Sample original, Measurement searched)
      throws IOException, InterruptedException {
    StepList steps = searched.steps();
    List<Outcome> before = new ArrayList<>();
    List<Outcome> after = new ArrayList<>();
    List<Outcome> afterOriginal = new ArrayList<>();
    for (int batchNumber = 1; ; batchNumber++) {
      List<TrialSettings> trials = listFixTrials(steps);
      for (Outcome outcome : pool.runTrials(trials, null, ReproductionRun::rejectsFix)) {
        (outcome.index() >= 2 * FIX_TRIAL_COUNT
                ? afterOriginal
                : hasFix(outcome.index()) ? after : before)
            .add(outcome);
      }
      Measurement reduced = PoolExperiment.summarizeOutcomes(steps, before);
      experiment.logMeasurements(
          "the result, and then of the fix",
          List.of(
              reduced,
              PoolExperiment.summarizeOutcomes(steps, after),
              PoolExperiment.summarizeOutcomes(source.steps(), afterOriginal)));
      FixComparison fix =
          FixComparison.compareAttempts(
              request.overrides(),
              request.unsetNames(),
              listSummaries(before),
              listSummaries(after),
              listSummaries(afterOriginal));
      if (fix.decision() != FixDecision.UNDECIDED
          || batchNumber == MAX_FIX_BATCH_COUNT
          || !experiment.hasTimeFor(trials.size())) {
        return new Reproduction(
            Reproduction.FORMAT_VERSION, source, original, selectSample(searched, reduced), fix);
      }
    }
  }

  /** The two sides alternate, so that both meet the same load of the machines. */
  private List<TrialSettings> listFixTrials(StepList steps) {
    return IntStream.range(0, 2 * FIX_TRIAL_COUNT + FIX_TRIAL_COUNT / 2)
        .mapToObj(
            index ->
                index >= 2 * FIX_TRIAL_COUNT
                    ? changed.resolveSettings(source.steps())
                    : (hasFix(index) ? changed : unchanged).resolveSettings(steps))
        .toList();
  }

  /** {@code index} is a position in {@link #listFixTrials}. */
  private static boolean hasFix(int index) {
    return index >= 2 * FIX_TRIAL_COUNT || index % 2 == 1;
  }

  private static boolean rejectsFix(Outcome outcome) {
    return hasFix(outcome.index()) && FixRules.hasLostWrite(outcome.summary());
  }

  private static List<AttemptSummary> listSummaries(List<Outcome> outcomes) {
    return outcomes.stream().map(Outcome::summary).toList();
  }
}
