package org.lossmeter.rules.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ApplicationResult;
import org.lossmeter.result.Counts;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.TrialResult;

/** What the writes of {@code load.application} add to a result. */
final class ApplicationRules {
  private ApplicationRules() {}

  /**
   * The probes are the evidence of load. But a round says nothing about an application that had
   * stopped committing before its fault.
   */
  static void checkRound(RoundRules round, StepObservation firstStep, Reasons reasons) {
    Recording recording = round.rounds().recording;
    if (round.getSlots().applicationCount() == 0) {
      return;
    }
    IdentitySet acks =
        IdentitySet.unionAll(
            recording.outcomes().getIdentitiesByNode(Outcome.ACKNOWLEDGED).keySet().stream()
                .map(node -> round.rounds().getAcks(round.number(), node))
                .map(round.getSlots()::selectApplicationWrites)
                .toList());
    if (acks.subtract(new WriteOrder(round).selectWritesAfter(acks, firstStep)).isEmpty()) {
      reasons.add(
          ReasonDetail.APPLICATION_IDLE,
          recording.trial().settings().at("/load/application").asText());
    }
  }

  /** Returns {@code result} with its {@link ApplicationResult}, if the trial has an application. */
  static TrialResult addSummary(TrialResult result, Recording recording) {
    JsonNode settings = recording.trial().settings();
    ClientSlots slots = ClientSlots.of(settings);
    if (slots.applicationCount() == 0) {
      return result;
    }
    List<TrialResult.ClientCounts> clients =
        result.clients().stream()
            .filter(client -> slots.isApplicationClient(client.clientId()))
            .toList();
    return result.withApplication(
        new ApplicationResult(
            settings.at("/load/application").asText(),
            clients.stream().map(TrialResult.ClientCounts::clientId).toList(),
            result.counts() == null
                ? null
                : clients.stream()
                    .map(TrialResult.ClientCounts::counts)
                    .reduce(Counts.ZERO, Counts::add),
            slots
                .selectApplicationWrites(recording.unionRows(ReadRows::findDuplicates))
                .getCardinality(),
            recording.events().stream()
                .filter(event -> event.kind().equals(EventKinds.APPLICATION_PROBLEM))
                .map(event -> event.details().getOrDefault("message", ""))
                .distinct()
                .toList()));
  }
}
