package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;

/**
 * States that every attempt that a campaign started was collected or is gone. It never changes.
 * Whatever the campaign's directory gains later is a follow-up campaign with a seal of its own.
 *
 * @param campaignId the ID of the campaign, or of one of its follow-ups
 * @param sealedAt an ISO 8601 instant
 * @param digest identifies the attempts under this seal and all earlier ones of the directory
 * @param recordingCount how many of those attempts have counts
 * @param remainingTrialCount the trials that the deadline left for a follow-up
 * @param attemptsWithKeptRounds the IDs of the attempts without counts whose rounds are evidence,
 *     sorted; empty in a seal of 0.4.0
 */
public record CampaignSeal(
    String campaignId,
    String sealedAt,
    String digest,
    int recordingCount,
    int remainingTrialCount,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> attemptsWithKeptRounds) {
  private static final char FOLLOW_UP_SEPARATOR = '/';

  public CampaignSeal(
      String campaignId,
      String sealedAt,
      String digest,
      int recordingCount,
      int remainingTrialCount) {
    this(campaignId, sealedAt, digest, recordingCount, remainingTrialCount, List.of());
  }

  public static List<String> listAttemptsWithKeptRounds(List<AttemptSummary> attempts) {
    return attempts.stream()
        .filter(attempt -> attempt.counts() == null && attempt.evidence().finishedPart() != null)
        .flatMap(attempt -> Stream.ofNullable(attempt.attemptId()))
        .sorted()
        .toList();
  }

  /**
   * Returns the ID of what follows {@code seals}: {@code firstId}, then {@code firstId/2} and so
   * on.
   */
  public static String formatNextId(String firstId, List<CampaignSeal> seals) {
    return seals.isEmpty() ? firstId : firstId + FOLLOW_UP_SEPARATOR + (seals.size() + 1);
  }

  /** Returns the ID of the campaign that {@code campaignId} follows, or else {@code campaignId}. */
  public static String parseFirstId(String campaignId) {
    return campaignId.replaceFirst(FOLLOW_UP_SEPARATOR + "[0-9]+$", "");
  }

  /** Returns 1 for the first campaign of a directory, 2 for its first follow-up, and so on. */
  public static int parseNumber(String campaignId) {
    int prefixLength = parseFirstId(campaignId).length() + 1;
    return prefixLength > campaignId.length()
        ? 1
        : Integer.parseInt(campaignId.substring(prefixLength));
  }

  /** Returns the seal after which no trial was left, or else the latest one. */
  public static Optional<CampaignSeal> findFinalSeal(List<CampaignSeal> seals) {
    return seals.stream()
        .reduce((earlier, later) -> earlier.remainingTrialCount == 0 ? earlier : later);
  }

  /** Depends on no rule's result, so that a later release computes the same digest. */
  public static String computeDigest(List<AttemptSummary> attempts) {
    return Sha256.computeHex(
        Json.toBytes(
            attempts.stream()
                .map(
                    attempt ->
                        attempt.attemptId()
                            + " "
                            + (attempt.counts() == null ? "" : attempt.recordingDigest()))
                .sorted()
                .toList()));
  }
}
