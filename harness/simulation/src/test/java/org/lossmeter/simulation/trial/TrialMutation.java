package org.lossmeter.simulation.trial;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.Json;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.VerdictRules;
import org.lossmeter.settings.TrialSettings;

/**
 * Defects that the simulation must detect. Each changes the harness's settings, requests or
 * observations, or removes a rule's reason from the result. The ground truth keeps the scenario's
 * settings.
 */
enum TrialMutation {
  NONE,
  /** One ack at any time before the fault counts as load. */
  ACCEPT_IDLE_PRIMARY(Reason.INSUFFICIENT_ACKS),
  /**
   * The read follows the last step at once, while the failure that it caused is still undetected.
   */
  READ_BEFORE_REACTION,
  /** A primary that restarted or kept its role counts as a failover. */
  ACCEPT_RECOVERY_AS_FAILOVER,
  /** Every effect ends with the step list. */
  LIFT_EFFECTS_AFTER_LAST_STEP,
  /** Only the last primary matters, even if a former one returned. */
  IGNORE_FAILBACK(Reason.UNREAD_PRIMARY),
  /** The cursor follows the checkpoint, so the next read skips writes of its round. */
  TAKE_CURSOR_LATE,
  /**
   * The ack of a primary that no poll saw is taken for one of its node's first observed promotion.
   */
  IGNORE_ACK_ORIGINS;

  private final Reason ignoredReason;

  TrialMutation() {
    this(null);
  }

  TrialMutation(Reason ignoredReason) {
    this.ignoredReason = ignoredReason;
  }

  TrialSettings alterSettings(Scenario scenario) {
    List<String> overrides = new ArrayList<>(scenario.overrides());
    switch (this) {
      case READ_BEFORE_REACTION -> {
        overrides.replaceAll(TrialMutation::appendHeal);
        ObjectNode settings = Json.getMapper().valueToTree(Scenario.loadSettings(overrides));
        settings.withObject("/failover").put("settle_time", "100ms");
        return Json.getMapper().convertValue(settings, TrialSettings.class);
      }
      case ACCEPT_RECOVERY_AS_FAILOVER -> overrides.add("fault.requires_failover=false");
      case LIFT_EFFECTS_AFTER_LAST_STEP -> overrides.replaceAll(TrialMutation::appendHeal);
      default -> {
        return scenario.settings();
      }
    }
    return Scenario.loadSettings(overrides);
  }

  /** Returns how many writes after its cursor a read neither returns nor counts. */
  int countOmittedWrites() {
    return this == TAKE_CURSOR_LATE ? 10 : 0;
  }

  /** Returns a server for the controller's requests to {@code agent}. */
  AgentPort alterAgent(AgentPort agent) {
    if (this != READ_BEFORE_REACTION) {
      return agent;
    }
    return (AgentPort)
        Proxy.newProxyInstance(
            AgentPort.class.getClassLoader(),
            new Class<?>[] {AgentPort.class},
            (proxy, method, arguments) -> {
              return method.getName().equals("revertFaults")
                      && arguments[0].toString().startsWith("fault/")
                  ? CompletableFuture.completedFuture(null)
                  : method.invoke(agent, arguments);
            });
  }

  Recording alterRecording(Recording recording) {
    return switch (this) {
      case ACCEPT_IDLE_PRIMARY ->
          copyRecording(recording, removeHarnessSteps(recording.trial()), recording.outcomes());
      case IGNORE_ACK_ORIGINS ->
          copyRecording(recording, recording.trial(), replaceUnobservedOrigins(recording));
      default -> recording;
    };
  }

  /** Hides that a harness fault cut the clients off, so that their skipped writes count as load. */
  private static TrialRecord removeHarnessSteps(TrialRecord trial) {
    ObjectNode observations = Json.getMapper().valueToTree(trial.observations());
    observations.putArray("harness_steps");
    return trial.withObservations(Json.getMapper().convertValue(observations, Observations.class));
  }

  private static Outcomes replaceUnobservedOrigins(Recording recording) {
    List<RoleObservation> roles = recording.trial().observations().roles();
    Map<AckOrigin, IdentitySet> acksByOrigin = new HashMap<>();
    recording
        .outcomes()
        .getAcksByOrigin()
        .forEach(
            (origin, acks) -> {
              AckOrigin replacement =
                  roles.stream()
                      .filter(
                          role ->
                              role.role() == NodeRole.PRIMARY && role.node().equals(origin.node()))
                      .filter(role -> roles.stream().noneMatch(other -> other.isPrimaryOf(origin)))
                      .map(
                          role ->
                              new AckOrigin(
                                  role.node(), role.processIdentity(), Long.toString(role.term())))
                      .findFirst()
                      .orElse(origin);
              acksByOrigin.merge(replacement, acks, IdentitySet::union);
            });
    Outcomes outcomes = new Outcomes();
    recording
        .outcomes()
        .streamRanges()
        .forEach(
            range ->
                outcomes.add(
                    range.clientId(),
                    range.firstSequence(),
                    range.lastSequence(),
                    range.outcome(),
                    range.node()));
    outcomes.assignOrigins(acksByOrigin);
    return outcomes;
  }

  private static Recording copyRecording(
      Recording recording, TrialRecord trial, Outcomes outcomes) {
    return new Recording(
            trial,
            recording.events(),
            outcomes,
            recording.markers(),
            recording.state(),
            recording.log())
        .withReads(recording.reads());
  }

  Verdict alterVerdict(TrialResult.Round result) {
    if (ignoredReason == null || result.counts() == null) {
      return result.verdict();
    }
    Set<Reason> reasons = new HashSet<>(result.reasons());
    reasons.remove(ignoredReason);
    return VerdictRules.decideVerdict(result.counts(), reasons);
  }

  private static String appendHeal(String override) {
    return override.replaceFirst("^(fault\\.steps=.*)]$", "$1, {action: heal}]");
  }
}
