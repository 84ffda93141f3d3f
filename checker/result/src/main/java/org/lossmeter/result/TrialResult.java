package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * The content of {@code result.json}, a pure function of the recording.
 *
 * @param reasons why the trial is invalid or cannot support zero loss; a loss may also have reasons
 * @param fault null only if the recording is damaged
 * @param counts null if and only if the verdict is invalid; likewise {@code lossBounds}
 * @param roundLoss what the reads of an invalid trial had found, or null; its unread writes have no
 *     upper bound
 * @param roundFindings the parts of {@code roundLoss} and the other findings, by round
 * @param keptRounds the finished rounds of an invalid trial that keep their verdicts
 * @param workerFailureRounds the rounds whose absent uncovered writes are all those of a failed
 *     worker
 * @param reasonDetails one description for each element of {@code reasons}
 * @param causes what the settings and events say about the cause of a loss
 * @param lostByNode lost writes by the node that acknowledged them
 * @param rounds one for each injection of the fault
 * @param trial the recording's {@code trial.json}; null only if the recording is damaged
 * @param lossWindows one for each judged round and client that lost writes
 * @param logUnchecked the rows of the final state whose log was purged before any read; null unless
 *     the final log was purged
 * @param application null without {@code load.application}
 * @param legacy null unless the recording was imported
 */
@RecordBuilder
public record TrialResult(
    Verdict verdict,
    List<Reason> reasons,
    @Nullable String fault,
    @Nullable Counts counts,
    @Nullable LossBounds lossBounds,
    @Nullable LossBounds roundLoss,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RoundFindings> roundFindings,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Round> keptRounds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> workerFailureRounds,
    List<String> reasonDetails,
    List<String> causes,
    Diagnosis diagnosis,
    Map<String, Long> lostByNode,
    List<Round> rounds,
    @Nullable TrialRecord trial,
    List<Anomaly> anomalies,
    List<LossWindow> lossWindows,
    LossWindow.@Nullable OmittedWindows omittedLossWindows,
    List<ClientCounts> clients,
    @Nullable Long logUnchecked,
    @Nullable ApplicationResult application,
    @Nullable LegacyOrigin legacy)
    implements TrialResultBuilder.With {

  /**
   * The most ranges that the loss windows together, or one anomaly, list. Every window lists at
   * least one.
   */
  public static final int MAX_LISTED_RANGES = 50_000;

  /** The most loss windows that the result of several rounds lists. */
  public static final int MAX_LISTED_WINDOWS = 10_000;

  public TrialResult {
    Observations observed = trial == null ? null : trial.observations();
    if (trial != null && observed != null) {
      trial = trial.withObservations(observed.removeSamples());
    }
  }

  /**
   * The result of one injection of the fault. The rounds' counts sum to the trial's.
   *
   * @param number the position in the trial, from 1
   * @param counts null if the verdict is invalid; likewise {@code lossBounds}
   * @param oldPrimary the primary at the fault, if observed
   * @param newPrimary the node that the round read, if any
   */
  public record Round(
      int number,
      Verdict verdict,
      List<Reason> reasons,
      List<String> reasonDetails,
      @Nullable Counts counts,
      @Nullable LossBounds lossBounds,
      @Nullable String oldPrimary,
      @Nullable String newPrimary,
      Map<String, Long> lostByNode) {
    /** {@link TrialResult#createValid} adds {@code lostByNode}. */
    public static Round of(
        int number,
        Verdict verdict,
        Reasons reasons,
        Counts counts,
        LossBounds lossBounds,
        Optional<RoleObservation> oldPrimary,
        @Nullable ReadObservation read) {
      return new Round(
          number,
          verdict,
          reasons.listReasons(),
          reasons.listDetails(),
          counts,
          lossBounds,
          oldPrimary.map(RoleObservation::node).orElse(null),
          read == null ? null : read.node(),
          Map.of());
    }

    public RoundFindings toFindings(boolean finished, List<IdentityRange> lostWrites) {
      Counts cells = Objects.requireNonNull(counts);
      return new RoundFindings(
          number,
          finished,
          cells.issued(),
          cells.countAcknowledged(),
          cells.acknowledgedLogOnly(),
          cells.uncoveredAbsent(),
          Objects.requireNonNull(lossBounds),
          reasons,
          reasonDetails,
          lostWrites);
    }

    private Round withLostByNode(Map<String, Long> newLostByNode) {
      return new Round(
          number,
          verdict,
          reasons,
          reasonDetails,
          counts,
          lossBounds,
          oldPrimary,
          newPrimary,
          newLostByNode);
    }
  }

  /** The accounting of one client's writes. */
  public record ClientCounts(int clientId, Counts counts) {}

  /** Returns the rounds that have a verdict of their own. */
  public List<Round> listJudgedRounds() {
    return verdict == Verdict.INVALID ? keptRounds : rounds;
  }

  public TrialResult withDiagnosis(List<String> newCauses, Diagnosis newDiagnosis) {
    return withCauses(newCauses).withDiagnosis(newDiagnosis);
  }

  public static TrialResult createInvalid(Invalidity invalidity, @Nullable TrialRecord trial) {
    return createInvalid(invalidity, trial, List.of());
  }

  public static TrialResult createInvalid(
      Invalidity invalidity, @Nullable TrialRecord trial, List<RoundFindings> roundFindings) {
    LossBounds roundLoss = RoundFindings.sumLossBounds(roundFindings);
    List<Reason> reasons = List.of(invalidity.reason());
    List<String> details = List.of(invalidity.detail());
    return new TrialResult(
        Verdict.INVALID,
        reasons,
        trial == null ? null : trial.fault(),
        null,
        null,
        LossBounds.ZERO.equals(roundLoss) ? null : roundLoss,
        roundFindings,
        List.of(),
        List.of(),
        details,
        List.of(),
        Diagnosis.NONE,
        Map.of(),
        List.of(new Round(1, Verdict.INVALID, reasons, details, null, null, null, null, Map.of())),
        trial,
        List.of(),
        List.of(),
        null,
        List.of(),
        null,
        null,
        null);
  }

  /** Adds the listings of {@code lostByRound} to the decisions about a valid trial. */
  public static TrialResult createValid(
      Recording recording,
      Verdict verdict,
      Reasons reasons,
      Counts counts,
      LossBounds lossBounds,
      List<Round> rounds,
      List<Anomaly> anomalies,
      List<IdentitySet> lostByRound,
      List<Counts> countsByClient) {
    int[] clientIds = recording.outcomes().getIssued().getClientIds();
    List<ClientCounts> clients =
        IntStream.range(0, clientIds.length)
            .mapToObj(index -> new ClientCounts(clientIds[index], countsByClient.get(index)))
            .toList();
    List<Round> completed = addLostByNode(recording, rounds, lostByRound);
    Map<String, Long> lostByNode = new TreeMap<>();
    completed.forEach(
        round ->
            round.lostByNode().forEach((node, count) -> lostByNode.merge(node, count, Long::sum)));
    List<LossWindow> windows =
        lostByNode.isEmpty()
            ? List.of()
            : LossWindow.listWindows(lostByRound, recording.indexMarkers());
    return new TrialResult(
        verdict,
        reasons.listReasons(),
        recording.trial().fault(),
        counts,
        lossBounds,
        null,
        List.of(),
        List.of(),
        List.of(),
        reasons.listDetails(),
        List.of(),
        Diagnosis.NONE,
        lostByNode,
        completed,
        recording.trial(),
        anomalies,
        windows,
        LossWindow.OmittedWindows.of(lostByRound, windows),
        clients,
        null,
        null,
        null);
  }

  /** Adds {@code kept} to an invalid result, with the listings of their lost writes. */
  public TrialResult keepRounds(
      Recording recording, List<Round> kept, List<IdentitySet> lostByRound) {
    Set<Integer> numbers = kept.stream().map(Round::number).collect(Collectors.toSet());
    List<IdentitySet> keptLoss =
        IntStream.range(0, lostByRound.size())
            .mapToObj(
                index -> numbers.contains(index + 1) ? lostByRound.get(index) : new IdentitySet())
            .toList();
    List<LossWindow> windows = LossWindow.listWindows(keptLoss, recording.indexMarkers());
    return withKeptRounds(addLostByNode(recording, kept, keptLoss))
        .withLossWindows(windows)
        .withOmittedLossWindows(LossWindow.OmittedWindows.of(keptLoss, windows));
  }

  private static List<Round> addLostByNode(
      Recording recording, List<Round> rounds, List<IdentitySet> lostByRound) {
    IdentitySet allLost = IdentitySet.unionAll(lostByRound);
    Map<String, IdentitySet> lostAcksByNode =
        recording.outcomes().getIdentitiesByNode(Outcome.ACKNOWLEDGED);
    lostAcksByNode.replaceAll((node, acks) -> allLost.intersect(acks));
    return rounds.stream()
        .map(
            round ->
                round.withLostByNode(
                    countLostByNode(lostAcksByNode, lostByRound.get(round.number() - 1))))
        .toList();
  }

  private static Map<String, Long> countLostByNode(
      Map<String, IdentitySet> acksByNode, IdentitySet lost) {
    Map<String, Long> lostByNode = new TreeMap<>();
    acksByNode.forEach((node, acks) -> lostByNode.put(node, lost.intersect(acks).getCardinality()));
    lostByNode.values().removeIf(count -> count == 0);
    return lostByNode;
  }

  /** Writes the bytes of {@code result.json}, and leaves {@code output} open. */
  public void writeJson(OutputStream output) throws IOException {
    Json.writeIndented(toDocument(), output);
  }

  /** Returns what {@code result.json} serializes. An imported result has its whole trial.json. */
  public Object toDocument() {
    return legacy == null
        ? this
        : Json.getMapper()
            .<ObjectNode>valueToTree(this)
            .set("trial", legacy.details().trialDocument());
  }
}
