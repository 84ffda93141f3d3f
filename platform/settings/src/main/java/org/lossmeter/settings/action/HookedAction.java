package org.lossmeter.settings.action;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.Json;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.ExpectedEffect;
import org.lossmeter.settings.Signal;

/**
 * An action on an existing cluster, which the hook in {@code clusters.NAME.actions} applies. The
 * hook's exit code is no evidence, so the action's effect must show in the nodes' replies.
 */
public record HookedAction(@JsonValue FaultAction action) implements FaultAction {
  /** The field that marks a hooked step in a recorded draw. */
  public static final String JSON_FIELD = "hooked";

  /** The entry of {@code actions} that ends the lasting effect of one step. */
  public static final String HEAL = "heal";

  /** The entry that makes every other node a replica of the primary again, between two rounds. */
  public static final String RESTORE = "restore";

  /** The actions whose effect lossmeter can observe from outside. */
  public static final List<Action> ACTIONS =
      List.of(
          Action.SIGNAL,
          Action.POWER_CUT,
          Action.RESTART,
          Action.LINK_STALL,
          Action.LINK_RESET,
          Action.LINK_DELAY,
          Action.LINK_LIMIT,
          Action.LINK_LOSS,
          Action.APPLY_STALL,
          Action.DISK_STALL,
          Action.SWITCHOVER);

  /** A hook may do more than its action says, so the rules assume no more than for any hook. */
  @Override
  public ActionProperties describeProperties() {
    ActionProperties own = action.describeProperties();
    return switch (own.evidence()) {
      case PROCESSES ->
          new ActionProperties(
              own.impact() == Impact.RESUMPTION ? Impact.RESUMPTION : Impact.UNKNOWN,
              Evidence.PROCESS_CHANGES,
              /* external= */ true,
              own.impact() == Impact.EXIT && !isGracefulStop());
      case HELD_BYTES, RESET_CONNECTIONS, BACKLOG -> ExpectedEffect.LAG.describeAction();
      case PROMOTIONS -> ExpectedEffect.PROMOTION.describeAction();
      default -> ExpectedEffect.CHANGE.describeAction();
    };
  }

  /** A server may still reply for some time after SIGTERM. */
  private boolean isGracefulStop() {
    return action instanceof ProcessActions.SendSignal send && send.signal() == Signal.TERM;
  }

  @Override
  public CompletableFuture<Void> injectFault(StepDriver driver) {
    driver.setRemark("the hook succeeded");
    return driver.runActionHook();
  }

  /** Returns the action's own fields as the hook's variables. */
  public Map<String, String> listVariables() {
    Map<String, String> variables = new TreeMap<>();
    JsonNode fields = Json.getMapper().valueToTree(action);
    for (String name : List.of("signal", "direction", "bandwidth", "share")) {
      if (fields.hasNonNull(name)) {
        variables.put(name, fields.path(name).asText());
      }
    }
    if (action instanceof LinkActions.Delay delay) {
      variables.put("delay_millis", Long.toString(Math.max(1, delay.delay().toMillis())));
    }
    return variables;
  }

  @Override
  public boolean hasTargets() {
    return action.hasTargets();
  }

  @Override
  public boolean hasLastingEffect() {
    return action.hasLastingEffect();
  }

  @Override
  public boolean endsPause() {
    return action.endsPause();
  }

  @Override
  public boolean mayBlock() {
    return true;
  }

  /** Returns the step name that the {@link #RESTORE} hook gets after {@code round}. */
  public static String formatRestoreStep(int round) {
    return RESTORE + "-" + round;
  }
}
