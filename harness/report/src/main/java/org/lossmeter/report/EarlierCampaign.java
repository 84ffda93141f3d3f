package org.lossmeter.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.KnownLoss;
import org.lossmeter.result.UnresolvedFinding;

/**
 * Another campaign that the agents or the state directory knew as unsealed, uncollected, losing or
 * unresolved.
 *
 * @param collected whether no answer must wait for its remaining attempts
 * @param excluded whether the user named it in {@code --exclude}
 * @param unresolved one element for each system that had an unresolved round
 */
public record EarlierCampaign(
    String campaignId,
    boolean collected,
    boolean excluded,
    List<KnownLoss> losses,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<UnresolvedFinding> unresolved) {
  public EarlierCampaign {
    losses = List.copyOf(losses);
    unresolved =
        Objects.requireNonNullElse(unresolved, List.<UnresolvedFinding>of()).stream()
            .map(
                finding ->
                    new UnresolvedFinding(
                        finding.campaignId(), finding.fingerprint(), excluded, finding.loss()))
            .distinct()
            .toList();
  }

  /** Returns a campaign of which nothing but the ID is known. */
  public static EarlierCampaign createUncollected(String campaignId) {
    return new EarlierCampaign(
        campaignId, /* collected= */ false, /* excluded= */ false, List.of(), List.of());
  }

  /** A campaign and its follow-ups are excluded together. */
  public EarlierCampaign applyExclusions(Collection<String> excludedIds) {
    return new EarlierCampaign(
        campaignId,
        collected,
        excluded
            || excludedIds.stream()
                .map(CampaignSeal::parseFirstId)
                .anyMatch(CampaignSeal.parseFirstId(campaignId)::equals),
        losses,
        unresolved);
  }

  /** Returns this campaign as one that withholds a yes only by its findings. */
  public EarlierCampaign markCollected() {
    return new EarlierCampaign(campaignId, /* collected= */ true, excluded, losses, unresolved);
  }

  /** Returns {@code update}, except where it knows of fewer follow-ups or findings. */
  public EarlierCampaign mergeWith(EarlierCampaign update) {
    boolean stale =
        CampaignSeal.parseNumber(update.campaignId) < CampaignSeal.parseNumber(campaignId);
    EarlierCampaign latest = stale ? this : update;
    // Only a sealed campaign can have withdrawn a finding.
    boolean complete = !stale && update.collected;
    return new EarlierCampaign(
        latest.campaignId,
        latest.collected,
        excluded || update.excluded,
        complete ? update.losses : selectLargestLosses(List.of(update, this)),
        complete
            ? update.unresolved
            : Stream.concat(update.unresolved.stream(), unresolved.stream()).toList());
  }

  public EarlierCampaign filterLosses(Predicate<KnownLoss> predicate) {
    return new EarlierCampaign(
        campaignId, collected, excluded, losses.stream().filter(predicate).toList(), unresolved);
  }

  /** Omits the findings whose fingerprints fail {@code mayMatch}. */
  public EarlierCampaign filterFindings(Predicate<Fingerprint> mayMatch) {
    return new EarlierCampaign(
        campaignId,
        collected,
        excluded,
        losses.stream().filter(loss -> mayMatch.test(loss.fingerprint())).toList(),
        unresolved.stream()
            .filter(
                finding -> finding.fingerprint() == null || mayMatch.test(finding.fingerprint()))
            .toList());
  }

  public boolean mayWithholdYes() {
    return !collected || !losses.isEmpty() || !unresolved.isEmpty();
  }

  /**
   * Returns each profile's losses from the first of one campaign's {@code copies} that has the
   * most. Across profiles, a control's count could hide the loss of another profile.
   */
  static List<KnownLoss> selectLargestLosses(List<EarlierCampaign> copies) {
    Map<String, List<KnownLoss>> largest = new TreeMap<>();
    for (EarlierCampaign copy : copies) {
      Lists.groupBy(copy.losses, loss -> loss.fingerprint().profile())
          .forEach(
              (profile, losses) ->
                  largest.merge(
                      profile,
                      losses,
                      BinaryOperator.maxBy(Comparator.comparingLong(EarlierCampaign::countLost))));
    }
    return largest.values().stream().flatMap(List::stream).toList();
  }

  static long countLost(List<KnownLoss> losses) {
    return losses.stream().mapToLong(KnownLoss::lostCount).sum();
  }
}
