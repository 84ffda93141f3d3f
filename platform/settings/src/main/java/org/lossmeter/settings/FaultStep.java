package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.settings.action.ControlActions;
import org.lossmeter.settings.action.FaultAction;
import org.lossmeter.settings.action.HookedAction;
import org.lossmeter.settings.action.ProcessActions;

/**
 * One primitive of a fault, with its targets still unbound. Its JSON is one flat object.
 *
 * @param parameters the action with its own fields
 * @param unless the step is skipped if the latest wait for this condition saw it
 * @param offset the time between the {@code trigger} and the injection
 * @param durationFrom the condition from which {@code duration} counts, instead of from the
 *     injection
 */
public record FaultStep(
    FaultAction parameters,
    String name,
    List<String> targets,
    List<String> peers,
    @Nullable Duration duration,
    @Nullable WaitCondition unless,
    @Nullable Trigger trigger,
    @Nullable Duration offset,
    @Nullable WaitCondition durationFrom) {
  /** The limit of a duration or delay. Presets outlast a fallback timeout of up to a day. */
  public static final Duration MAX_DURATION = Duration.ofDays(2);

  /**
   * The order and the defaults of the fields in a recording, for every action. Must not be
   * modified.
   */
  public static final ObjectNode DEFAULT_FIELDS =
      Json.fromBytes(
          """
      {"action": null, "name": null, "targets": [], "peers": [], "direction": "both", "signal": null,
       "delay": null, "duration": null, "until": null, "auto_restart": true, "wipe": "empty",
       "hook": null, "unless": null, "trigger": null, "offset": null, "bandwidth": null,
       "factor": null, "bytes": null, "setting": null, "value": null, "duration_from": null,
       "torn_writes": null}
      """
              .getBytes(StandardCharsets.UTF_8),
          ObjectNode.class);

  @JsonIgnoreProperties(ignoreUnknown = true)
  record CommonFields(
      Action action,
      String name,
      List<String> targets,
      List<String> peers,
      @Nullable Duration duration,
      @Nullable WaitCondition unless,
      @Nullable Trigger trigger,
      @Nullable Duration offset,
      @Nullable WaitCondition durationFrom) {}

  /** Returns a step without targets, whose effect has no {@code duration}. */
  public static FaultStep of(FaultAction parameters) {
    return of(parameters, null);
  }

  public static FaultStep of(FaultAction parameters, @Nullable Duration duration) {
    return new FaultStep(
        parameters,
        Action.of(parameters).getLabel(),
        List.of(),
        List.of(),
        duration,
        null,
        null,
        null,
        null);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static FaultStep fromJson(JsonNode json) {
    CommonFields step = Json.getMapper().convertValue(json, CommonFields.class);
    FaultAction parameters = step.action.decodeParameters(json);
    return new FaultStep(
        json.path(HookedAction.JSON_FIELD).asBoolean() ? new HookedAction(parameters) : parameters,
        step.name,
        step.targets,
        step.peers,
        step.duration,
        step.unless,
        step.trigger,
        step.offset,
        step.durationFrom);
  }

  @JsonValue
  ObjectNode toJson() {
    ObjectNode json = DEFAULT_FIELDS.deepCopy();
    CommonFields common =
        new CommonFields(
            action(), name, targets, peers, duration, unless, trigger, offset, durationFrom);
    Stream.of(common, parameters)
        .forEach(part -> json.setAll(Json.getMapper().<ObjectNode>valueToTree(part)));
    json.properties().removeIf(field -> field.getValue().isNull());
    return isHooked() ? json.put(HookedAction.JSON_FIELD, true) : json;
  }

  public Action action() {
    return Action.of(parameters);
  }

  public <T extends FaultAction> Optional<T> findParameters(Class<T> type) {
    return Optional.of(parameters).filter(type::isInstance).map(type::cast);
  }

  public ActionProperties describeAction() {
    return parameters.describeProperties();
  }

  public boolean hasImpact(Impact impact) {
    return describeAction().impact() == impact;
  }

  /** Returns false for a step that only ends a failure. */
  public boolean canCauseFailure() {
    return !hasImpact(Impact.RESUMPTION);
  }

  public boolean affectsLinks() {
    return describeAction().affectsLinks();
  }

  /** Returns whether the hook of an existing cluster applies the step's action. */
  public boolean isHooked() {
    return parameters instanceof HookedAction;
  }

  /** Returns whether the step is meant to pause its targets, by an agent or a hook. */
  public boolean pausesTargets() {
    FaultAction action = parameters instanceof HookedAction hooked ? hooked.action() : parameters;
    return action.describeProperties().impact() == Impact.PAUSE;
  }

  public boolean awaitsCondition() {
    return parameters instanceof ControlActions.Wait wait && wait.until() != null;
  }

  public @Nullable String findHook() {
    return parameters instanceof ControlActions.External external ? external.hook() : null;
  }

  /** Returns a name such as {@code kill-primary} or {@code link-stall-primary-to-replicas}. */
  String formatDescription() {
    Labeled verb = parameters instanceof ProcessActions.SendSignal send ? send.signal() : action();
    return Stream.of(
            List.of(verb.getLabel()), targets, peers.isEmpty() ? peers : List.of("to"), peers)
        .flatMap(List::stream)
        .collect(Collectors.joining("-"))
        .replace(':', '-');
  }

  FaultStep withName(String newName) {
    return new FaultStep(
        parameters, newName, targets, peers, duration, unless, trigger, offset, durationFrom);
  }
}
