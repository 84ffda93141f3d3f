package org.lossmeter.coordinator.fleet;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.settings.AttemptPlan;

/**
 * What the reachable agents together know about one attempt.
 *
 * @param plan the plan with the highest revision
 * @param active whether it still runs on any of {@code agents}
 * @param abort why the controller of {@code plan} or a coordinator ended it
 */
public record StoredAttempt(
    AttemptPlan plan,
    List<Endpoint> agents,
    boolean active,
    @Nullable String committedDigest,
    boolean hasSegments,
    @Nullable Invalidity abort) {

  private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(1);

  /**
   * Returns the started attempts of {@link AgentApi#listAttempts} on the agents that reply, by ID.
   * The result does not show that an attempt is absent.
   */
  public static Map<String, StoredAttempt> listAttempts(Fleet fleet) {
    return mergeListings(fetchAllListings(fleet).values());
  }

  public static Replies<List<AttemptListing>> fetchAllListings(Fleet fleet) {
    return fleet.callAgents(
        fleet.listAgents(), LISTING_TIMEOUT, (agent, client) -> client.getApi().listAttempts());
  }

  /** Returns the campaign's attempts on each agent that replies. */
  public static Map<Endpoint, List<AttemptListing>> fetchListings(
      Fleet fleet, Collection<Endpoint> agents, String campaignId) {
    return fleet
        .callAgents(
            agents,
            LISTING_TIMEOUT,
            (agent, client) -> client.getApi().listCampaignAttempts(campaignId))
        .values();
  }

  public static Map<String, StoredAttempt> mergeListings(
      Map<Endpoint, List<AttemptListing>> listingsByAgent) {
    Map<String, StoredAttempt> attempts = new HashMap<>();
    listingsByAgent.forEach(
        (agent, listings) -> {
          for (AttemptListing listing : listings) {
            if (listing.plan() != null) {
              attempts.merge(
                  listing.attemptId(),
                  new StoredAttempt(
                      listing.plan(),
                      List.of(agent),
                      listing.active(),
                      listing.committedDigest(),
                      listing.hasSegments(),
                      listing.abort()),
                  StoredAttempt::mergeWith);
            }
          }
        });
    return attempts;
  }

  /**
   * Refuses to take over agents from another run.
   *
   * @throws UsageException if one of {@code attempts} is active
   */
  public static void requireInactive(Stream<StoredAttempt> attempts) {
    Optional<StoredAttempt> active = attempts.filter(StoredAttempt::active).findFirst();
    if (active.isPresent()) {
      throw new UsageException(
          "agent %s is running attempt %s of another run; wait for it to end, %s"
              .formatted(
                  active.get().agents.get(0),
                  active.get().plan.attemptId(),
                  Optional.ofNullable(active.get().plan.labels().get(CampaignManifest.ID_LABEL))
                      .map("or continue its campaign with --id %s"::formatted)
                      .orElse("or stop its coordinator")));
    }
  }

  /** Returns whether the agents hold a recording that {@code summary} lacks. */
  public boolean hasRecordingBeyond(AttemptSummary summary) {
    return committedDigest != null && !committedDigest.equals(summary.recordingDigest());
  }

  /** Adds a {@code later} listing, which may lack some agents. */
  public StoredAttempt updateWith(StoredAttempt later) {
    return later.agents.containsAll(agents) ? later : later.mergeWith(this);
  }

  private StoredAttempt mergeWith(StoredAttempt other) {
    StoredAttempt latest =
        Collections.max(
            List.of(this, other),
            Comparator.comparingLong((StoredAttempt copy) -> copy.plan.controllerGeneration())
                .thenComparing(copy -> copy.abort != null)
                .thenComparing(copy -> copy.abort != null && copy.abort.cause() == null)
                .thenComparingInt(StoredAttempt::getCollectedRoundCount));
    return new StoredAttempt(
        other.plan.computeRevision() > plan.computeRevision() ? other.plan : plan,
        Stream.concat(agents.stream(), other.agents.stream()).distinct().toList(),
        active || other.active,
        committedDigest != null ? committedDigest : other.committedDigest,
        hasSegments || other.hasSegments,
        latest.abort);
  }

  /** The coordinator raises the limit on the kept rounds once it has collected the segments. */
  private int getCollectedRoundCount() {
    return abort == null ? -1 : Objects.requireNonNullElse(abort.collectedRounds(), -1);
  }
}
