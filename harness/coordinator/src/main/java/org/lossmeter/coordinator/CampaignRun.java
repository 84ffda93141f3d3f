package org.lossmeter.coordinator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.AttemptContext;
import org.lossmeter.coordinator.attempt.DataRetention;
import org.lossmeter.coordinator.campaign.CampaignContext;
import org.lossmeter.coordinator.campaign.CampaignEstimate;
import org.lossmeter.coordinator.campaign.CampaignGoal;
import org.lossmeter.coordinator.campaign.CampaignIdentity;
import org.lossmeter.coordinator.campaign.CampaignLimits;
import org.lossmeter.coordinator.campaign.CampaignLookup;
import org.lossmeter.coordinator.campaign.CampaignPlan;
import org.lossmeter.coordinator.campaign.CampaignRequest;
import org.lossmeter.coordinator.campaign.CampaignScheduler;
import org.lossmeter.coordinator.campaign.OutputLock;
import org.lossmeter.coordinator.fleet.ClaimCheck;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Preflight;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.settings.CampaignSettings;
import org.lossmeter.settings.LocalConfiguration;

/** Starts, resumes or estimates a campaign. */
public final class CampaignRun {
  private final CampaignSettings settings;

  /** Lacks the trials' seeds if the campaign draws its own. */
  private final CampaignPlan plan;

  private final RunOptions options;
  private final CampaignLimits limits;
  private final CampaignGoal goal;
  private final Path directory;

  public CampaignRun(
      CampaignSettings settings, RunOptions options, CampaignLimits limits, CampaignGoal goal) {
    this.goal = goal;
    this.settings = settings;
    this.plan = CampaignPlan.of(settings);
    this.options = options;
    // Concurrent trials on an attached cluster would suffer each other's faults.
    boolean attached =
        plan.trials().stream().anyMatch(trial -> trial.settings().database().cluster() != null);
    this.limits = attached ? new CampaignLimits(1, limits.deadline()) : limits;
    this.directory = options.outputDirectory();
  }

  /** Describes the cores, disk and time needed. Starts no server and keeps no file. */
  public List<String> estimateCampaign() throws IOException {
    return new CampaignEstimate(
            plan.withGoal(goal).addLackingTrials(),
            DryRun.checkSettings(plan.listRowSettings(), options),
            limits)
        .formatLines();
  }

  /**
   * Blocks until the campaign ends.
   *
   * @throws UsageException if the campaign is refused
   */
  public CampaignResult runCampaign(CampaignRequest request)
      throws IOException, InterruptedException {
    String planDigest = plan.computeDigest();
    Preflight.checkSettings(plan.withGoal(goal).listRowSettings(), options.fleet());
    checkOutputDirectory(request, planDigest);
    OutputLock lock = OutputLock.acquire(directory);
    try (lock) {
      CampaignIdentity fresh =
          (request.campaignId() == null
                  ? CampaignIdentity.generate(planDigest, settings.chooseSeed())
                  : CampaignIdentity.create(
                      request.campaignId(), planDigest, settings.chooseSeed()))
              .withGoal(goal)
              .withSizingCores(request.sizingCores());
      Optional<CampaignIdentity> known = CampaignIdentity.readFrom(directory);
      CampaignManifest initialManifest = null;
      if (known.isEmpty() && options.fleet().isLocal()) {
        initialManifest = CampaignLookup.createLocalCampaign(fresh);
        // Precedes the agent's files, so that the directory is resumable whenever it is not empty.
        fresh.writeTo(directory);
      }
      try (Fleet fleet = options.openFleet()) {
        // A failed listing makes its machine unavailable for some seconds.
        List<MachineLoad> machines = fleet.listAvailableMachines();
        Collection<StoredAttempt> stored = StoredAttempt.listAttempts(fleet).values();
        if (known.isEmpty() && !fleet.isLocal() && request.campaignId() != null) {
          known = CampaignLookup.findCampaign(fleet, fresh, stored);
        }
        CampaignIdentity identity = fresh;
        if (known.isPresent()) {
          identity = CampaignLookup.updateGoal(fleet, directory, known.get());
          identity = identity.withGoal(identity.goal().applyRequest(goal));
        }
        StoredAttempt.requireInactive(stored.stream().filter(Predicate.not(identity::ownsAttempt)));
        ClaimCheck.requireUnclaimed(fleet, identity.campaignId());
        if (known.isPresent()) {
          options
              .log()
              .accept(
                  "Resuming the campaign %s of %s."
                      .formatted(identity.campaignId(), identity.startedAt()));
        } else {
          Preflight.checkDiskFaults(plan.listRowSettings(), fleet);
          Preflight.checkMachines(plan.listRowSettings(), machines, options.log());
          plan.listRowSettings().forEach(fleet.getClusterOwners()::requireOwner);
          if (!fleet.isLocal()) {
            initialManifest =
                CampaignLookup.createRemoteCampaign(fleet, fresh, request.campaignId() != null);
            identity = CampaignIdentity.parseLabels(initialManifest.labels());
            if (!identity.equals(fresh)) {
              options
                  .log()
                  .accept(
                      "Campaign %s belongs to an inventory that shares no agent with this one, so this campaign is %s."
                          .formatted(fresh.campaignId(), identity.campaignId()));
            }
          }
          options
              .log()
              .accept(
                  "Starting campaign %s with seed %s."
                      .formatted(identity.campaignId(), identity.seed()));
        }
        return scheduleTrials(fleet, identity, initialManifest, request.excludedIds());
      }
    } catch (IOException | UncheckedIOException e) {
      options
          .log()
          .accept(
              "An I/O error stopped the campaign in "
                  + directory
                  + ". Fix its cause, then continue with --resume.");
      throw e;
    }
  }

  private CampaignResult scheduleTrials(
      Fleet fleet,
      CampaignIdentity identity,
      @Nullable CampaignManifest initialManifest,
      List<String> excludedIds)
      throws IOException, InterruptedException {
    identity.writeTo(directory);
    fleet.claimAgents(identity.campaignId());
    CampaignContext context =
        new CampaignContext(
            directory,
            identity,
            initialManifest,
            excludedIds,
            options.fleet().createAttemptLabels(),
            new AttemptContext(
                fleet,
                LocalConfiguration.load(options.fleet().localConfigurationFile()),
                options.cancellation(),
                options.log()),
            new DataRetention(options.keepData(), options.dataBudgetBytes()));
    return new CampaignScheduler(
            context,
            CampaignPlan.of(settings.withSeed(identity.seed())).withGoal(identity.goal()),
            limits)
        .runTrials();
  }

  private void checkOutputDirectory(CampaignRequest request, String planDigest) throws IOException {
    OutputLock.requireUnlocked(directory);
    Optional<CampaignIdentity> identity = CampaignIdentity.readFrom(directory);
    if (!request.mayContinue()) {
      OutputLock.requireEmpty(
          directory, "choose another --output, or continue its campaign with --resume");
    } else if (identity.isEmpty()) {
      OutputLock.requireEmpty(directory, "it holds no campaign to resume");
    } else if (request.campaignId() != null
        && !CampaignIdentity.matchesRequest(identity.get().campaignId(), request.campaignId())) {
      throw new UsageException(
          "%s holds campaign %s, but --id is %s; choose another --output"
              .formatted(directory, identity.get().campaignId(), request.campaignId()));
    } else if (!identity.get().planDigest().equals(planDigest)) {
      throw new UsageException(
          "cannot resume %s: it was started with %s".formatted(directory, describeOtherPlan()));
    }
    // An interrupted campaign's own data may fill the disk until the resumed one deletes it.
    if (identity.isEmpty()) {
      Preflight.checkLocalCapacity(plan.listRowSettings(), options.fleet(), directory);
    }
  }

  private String describeOtherPlan() throws IOException {
    if (!Files.exists(directory.resolve(CampaignFiles.CAMPAIGN_JSON))) {
      return "other settings or another build of lossmeter";
    }
    return CampaignFiles.read(directory).trials().stream()
        .map(TrialSummary::buildVersion)
        .filter(version -> !version.equals(BuildInfo.getVersion()))
        .findFirst()
        .map(version -> "lossmeter " + version + "; resume it with that build, also on its agents")
        .orElse("other settings");
  }
}
