package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.AttemptPlans;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.coordinator.fleet.StoredAttempt;

/**
 * What distinguishes one run of a campaign from another. Every attempt carries it as labels, so
 * that a coordinator with an empty disk can recover it from the agents.
 *
 * @param startedAt an ISO 8601 instant, in whole seconds
 * @param planDigest see {@link CampaignPlan#computeDigest()}
 * @param sizingCores the cores that the default load was sized for; null with an inventory, whose
 *     loads depend on no machine
 */
public record CampaignIdentity(
    String campaignId,
    String startedAt,
    String planDigest,
    long seed,
    CampaignGoal goal,
    @Nullable Integer sizingCores) {
  static final String FILE_NAME = "identity.json";
  private static final String ID_LABEL = CampaignManifest.ID_LABEL;
  private static final String STARTED_AT_LABEL = "campaign_started_at";
  private static final String PLAN_LABEL = "campaign_plan";
  private static final String SEED_LABEL = "campaign_seed";

  /** Precedes the suffix of an ID that another fleet's campaign already had. */
  private static final String SUFFIX_SEPARATOR = "@";

  public CampaignIdentity {
    goal = Objects.requireNonNullElse(goal, CampaignGoal.DEFAULT);
  }

  public CampaignIdentity(
      String campaignId, String startedAt, String planDigest, long seed, CampaignGoal goal) {
    this(campaignId, startedAt, planDigest, seed, goal, null);
  }

  /** Returns whether {@code --id requestedId} may mean the campaign {@code campaignId}. */
  public static boolean matchesRequest(String campaignId, String requestedId) {
    return campaignId.equals(requestedId) || campaignId.startsWith(requestedId + SUFFIX_SEPARATOR);
  }

  public static CampaignIdentity generate(String planDigest, long seed) {
    return create(AttemptPlans.generateId(), planDigest, seed);
  }

  public static CampaignIdentity create(String campaignId, String planDigest, long seed) {
    return new CampaignIdentity(
        campaignId,
        Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
        planDigest,
        seed,
        CampaignGoal.DEFAULT);
  }

  public static Optional<CampaignIdentity> readFrom(Path campaignDirectory) throws IOException {
    return JsonFiles.readIfExists(campaignDirectory.resolve(FILE_NAME), CampaignIdentity.class);
  }

  public void writeTo(Path campaignDirectory) throws IOException {
    JsonFiles.writeDurably(campaignDirectory.resolve(FILE_NAME), this);
  }

  public boolean ownsAttempt(StoredAttempt attempt) {
    return matchesLabels(attempt.plan().labels());
  }

  /** Ignores the start and the seed, which differ if two coordinators each created the campaign. */
  boolean matchesLabels(Map<String, String> labels) {
    return campaignId.equals(labels.get(ID_LABEL)) && planDigest.equals(labels.get(PLAN_LABEL));
  }

  /** Returns false for an ID in the form of a generated one, which no user need have chosen. */
  boolean hasChosenId() {
    return !campaignId.matches("[0-9a-f]{16}");
  }

  /** Returns whether the ID has no random part, so that another fleet may use it too. */
  boolean hasReusableId() {
    return hasChosenId() && !campaignId.contains(SUFFIX_SEPARATOR);
  }

  CampaignIdentity withRandomSuffix() {
    return withCampaignId(
        campaignId + SUFFIX_SEPARATOR + AttemptPlans.generateId().substring(0, 8));
  }

  CampaignIdentity withCampaignId(String otherId) {
    return new CampaignIdentity(otherId, startedAt, planDigest, seed, goal, sizingCores);
  }

  public CampaignIdentity withSizingCores(@Nullable Integer cores) {
    return new CampaignIdentity(campaignId, startedAt, planDigest, seed, goal, cores);
  }

  public CampaignIdentity withGoal(CampaignGoal otherGoal) {
    return new CampaignIdentity(campaignId, startedAt, planDigest, seed, otherGoal, sizingCores);
  }

  CampaignManifest createManifest() {
    return CampaignManifest.createInitial(campaignId, planDigest, toLabels());
  }

  Map<String, String> toLabels() {
    Map<String, String> labels = new HashMap<>(goal.toLabels());
    labels.put(ID_LABEL, campaignId);
    labels.put(STARTED_AT_LABEL, startedAt);
    labels.put(PLAN_LABEL, planDigest);
    labels.put(SEED_LABEL, Long.toString(seed));
    return labels;
  }

  public static CampaignIdentity parseLabels(Map<String, String> labels) {
    return new CampaignIdentity(
        labels.getOrDefault(ID_LABEL, ""),
        labels.getOrDefault(STARTED_AT_LABEL, ""),
        labels.getOrDefault(PLAN_LABEL, ""),
        Long.parseLong(labels.getOrDefault(SEED_LABEL, "0")),
        CampaignGoal.parseLabels(labels));
  }
}
