package org.lossmeter.rules.legacy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialResult.ClientCounts;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;

/** Extracts what a campaign takes from an attempt of formats 1 to 7, besides its result. */
final class LegacyEvidence {
  /** Format 2 recorded a failed read, restore or replication only in {@code early_end}. */
  private static final Pattern FAILED_END_OF_FORMAT_2 =
      Pattern.compile(
          "the read of round (?!.*the workers .* are not ready).*|the restore after round .*"
              + "|the cluster was degraded .* did not replicate .*",
          Pattern.DOTALL);

  private LegacyEvidence() {}

  /** {@code observations} is that property of {@code trial.json}, which may be missing. */
  static AttemptEvidence assessAttempt(
      TrialResult result, LegacyTrial trial, JsonNode observations) {
    // Without observations, the rules take only the rounds' conclusions and the invalidity.
    AttemptEvidence evidence = AttemptRules.assessAttempt(addWorkerFailures(result), null);
    boolean hasInvalidity = Objects.requireNonNull(result.trial()).invalidity() != null;
    boolean hasInjection =
        trial.getHistory().rounds().stream().anyMatch(round -> round.findFaultMillis().isPresent());
    JsonNode load = observations.path("total_load");
    JsonNode loadAtFault = observations.at("/rounds/0/fault_start");
    long scheduledCount = load.path("scheduled").asLong();
    long droppedCount =
        Math.max(0, scheduledCount - load.path("sent").asLong() - load.path("skipped").asLong());
    List<ServerObservation> servers = parseServers(observations.path("servers"));
    return evidence
        .withRounds(evidence.rounds().withUnresolvedAtLeast(hasFailed(trial, observations) ? 1 : 0))
        .withLegacyFormat(true)
        .withFaultBegan(
            hasInjection
                || (evidence.faultBegan() && (hasInvalidity || observations.isMissingNode())))
        .withInterrupted(evidence.interrupted() || observations.path("interrupted").asBoolean())
        .withScheduledWrites(scheduledCount)
        .withUnsentWrites(
            droppedCount
                + (loadAtFault.isMissingNode() ? load : loadAtFault).path("skipped").asLong())
        .withServers(servers.isEmpty() ? null : ServerSummary.of(servers))
        .withServersChanged(!servers.containsAll(parseServers(observations.path("final_servers"))));
  }

  /** Unlike the stored reasons, the recording's failure is covered by a checksum. */
  private static boolean hasFailed(LegacyTrial trial, JsonNode observations) {
    return trial.formatVersion() == 2
        ? FAILED_END_OF_FORMAT_2.matcher(observations.path("early_end").asText()).matches()
        : !observations.at("/rounds_failure/kind").asText("checkpoint").equals("checkpoint");
  }

  /**
   * These formats are not judged again, so the client IDs decide for the whole attempt: each client
   * with an absent uncovered write must have a successor. An invalid attempt lists no clients.
   */
  private static TrialResult addWorkerFailures(TrialResult result) {
    TrialRecord trial = Objects.requireNonNull(result.trial());
    int slotCount = ClientSlots.of(trial.settings()).countSlots();
    Map<Integer, Integer> latestIdBySlot = new HashMap<>();
    for (ClientCounts client : result.clients()) {
      latestIdBySlot.merge(client.clientId() % slotCount, client.clientId(), Math::max);
    }
    boolean workerFailed =
        result.verdict() == Verdict.INVALID
            ? AttemptRules.wasStoppedByHarness(result)
            : result.clients().stream()
                .filter(client -> client.counts().uncoveredAbsent() > 0)
                .noneMatch(client -> latestIdBySlot.containsValue(client.clientId()));
    return result.withWorkerFailureRounds(
        IntStream.rangeClosed(1, workerFailed ? trial.countPlannedRounds() + 1 : 0)
            .boxed()
            .toList());
  }

  private static List<ServerObservation> parseServers(JsonNode servers) {
    return servers
        .valueStream()
        .map(server -> LegacyTrial.convertJson(server, ServerObservation.class))
        .toList();
  }
}
