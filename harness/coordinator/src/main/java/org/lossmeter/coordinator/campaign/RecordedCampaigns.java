package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignPool;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.EarlierCampaign;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignSeal;

/** What the manifests on this machine add to the campaigns that a command reads without agents. */
public final class RecordedCampaigns {
  private RecordedCampaigns() {}

  /**
   * Returns the findings in the manifests of the state directory and of {@code directories}, and
   * the campaigns whose findings those cannot rule out.
   *
   * @param results those of {@code directories}
   */
  public static List<EarlierCampaign> listCampaigns(
      List<Path> directories, List<CampaignResult> results) throws IOException {
    Map<String, CampaignManifest> manifests = new TreeMap<>();
    for (CampaignManifest manifest : StateDirectory.listManifests()) {
      manifests.merge(manifest.campaignId(), manifest, CampaignManifest::mergeWith);
    }
    List<EarlierCampaign> campaigns = new ArrayList<>(listPossibleFollowUps(results, manifests));
    StateDirectory.listDamagedIds()
        .forEach(campaignId -> campaigns.add(EarlierCampaign.createUncollected(campaignId)));
    for (Path directory : directories) {
      readManifest(directory)
          .ifPresent(copy -> manifests.merge(copy.campaignId(), copy, CampaignManifest::mergeWith));
    }
    manifests.values().forEach(copy -> campaigns.add(describeManifest(copy).markCollected()));
    return campaigns;
  }

  /**
   * Returns the latest {@code --bound} of the campaign in {@code directory}, which may be a backup.
   */
  public static double findLatestBound(Path directory, CampaignResult result) throws IOException {
    Optional<CampaignIdentity> identity = CampaignIdentity.readFrom(directory);
    if (identity.isEmpty() || result.campaigns().get(0).planDigest() == null) {
      return result.targetBound();
    }
    return findLatestGoal(
            directory,
            identity.get(),
            StateDirectory.findManifest(identity.get().campaignId()).stream().toList())
        .resolveTargetBound();
  }

  /**
   * Returns {@code result} as {@code report} would give it, if a yes in it may be outdated by a
   * finding or a bound that the manifests state.
   */
  public static CampaignResult reviseAnswers(Path directory, CampaignResult result)
      throws IOException {
    if (result.profiles().stream().noneMatch(profile -> profile.answer() == Answer.YES)) {
      return result;
    }
    CampaignPool pool = new CampaignPool(directory);
    pool.addCampaign(directory, result);
    listCampaigns(List.of(directory), List.of(result)).forEach(pool::addKnownCampaign);
    return pool.buildReport(findLatestBound(directory, result)).result();
  }

  /**
   * Returns the goal of the newest of {@code copies}, or that of {@code identity} if its {@code
   * directory} is as new.
   */
  static CampaignGoal findLatestGoal(
      Path directory, CampaignIdentity identity, List<CampaignManifest> copies) throws IOException {
    CampaignManifest own = readManifest(directory).orElseGet(identity::createManifest);
    return copies.stream()
        .filter(copy -> identity.matchesLabels(copy.labels()) && copy.isNewerThan(own))
        .reduce(CampaignManifest::mergeWith)
        .map(latest -> CampaignGoal.parseLabels(latest.labels()))
        .orElse(identity.goal());
  }

  static EarlierCampaign describeManifest(CampaignManifest manifest) {
    KnownFindings findings = new KnownFindings();
    findings.addManifest(manifest);
    return findings.describeCampaign(manifest, /* collected= */ !manifest.open());
  }

  /**
   * A seal that left trials over may have a follow-up, unless the state directory has seen that
   * seal. It would then know the follow-up's findings too.
   */
  private static List<EarlierCampaign> listPossibleFollowUps(
      List<CampaignResult> results, Map<String, CampaignManifest> stateManifests) {
    Map<String, List<CampaignSeal>> sealsById = new HashMap<>();
    for (CampaignResult result : results) {
      for (CampaignInfo campaign : result.campaigns()) {
        sealsById.merge(
            campaign.campaignId(),
            campaign.seals(),
            (first, second) -> first.size() < second.size() ? second : first);
      }
    }
    List<EarlierCampaign> followUps = new ArrayList<>();
    sealsById.forEach(
        (firstId, seals) -> {
          CampaignManifest recorded = stateManifests.get(firstId);
          if (CampaignSeal.findFinalSeal(seals)
                  .filter(seal -> seal.remainingTrialCount() > 0)
                  .isPresent()
              && (recorded == null || !recorded.seals().containsAll(seals))) {
            followUps.add(
                EarlierCampaign.createUncollected(CampaignSeal.formatNextId(firstId, seals)));
          }
        });
    return followUps;
  }

  private static Optional<CampaignManifest> readManifest(Path directory) throws IOException {
    return JsonFiles.readIfExists(
        directory.resolve(CampaignManifests.FILE_NAME), CampaignManifest.class);
  }
}
