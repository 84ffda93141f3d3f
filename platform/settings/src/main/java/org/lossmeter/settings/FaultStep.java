package org.lossmeter.settings;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.recording.observation.ActionProperties;
import org.lossmeter.recording.observation.ActionProperties.Evidence;
import org.lossmeter.recording.observation.ActionProperties.Impact;

/**
 * One primitive of a fault, with its targets still unbound.
 *
 * @param unless the step is skipped if the latest wait for this condition saw it
 * @param offset the time between the {@code trigger} and the injection
 * @param bandwidth the bytes per second that each connection of a limited link carries
 * @param factor the multiple of the load's rate during a burst
 * @param bytes the distance of a log's damage from its end
 * @param setting the server setting that a change-setting step sets to {@code value}
 */
public record FaultStep(
    Action action,
    String name,
    List<String> targets,
    List<String> peers,
    Direction direction,
    @Nullable Signal signal,
    @Nullable Duration delay,
    @Nullable Duration duration,
    @Nullable WaitCondition until,
    boolean autoRestart,
    WipeMode wipe,
    @Nullable String hook,
    @Nullable WaitCondition unless,
    @Nullable Trigger trigger,
    @Nullable Duration offset,
    @Nullable Integer bandwidth,
    @Nullable Integer factor,
    @Nullable Integer bytes,
    @Nullable String setting,
    @Nullable String value,
    @Nullable ExpectedEffect expect) {
  /** Returns a step with default values and no targets. */
  public static FaultStep of(Action action) {
    return new FaultStep(
        action,
        action.getLabel(),
        List.of(),
        List.of(),
        Direction.BOTH,
        null,
        null,
        null,
        null,
        true,
        WipeMode.EMPTY,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public FaultStep withSignal(Signal newSignal) {
    return new FaultStep(
        action,
        name,
        targets,
        peers,
        direction,
        newSignal,
        delay,
        duration,
        until,
        autoRestart,
        wipe,
        hook,
        unless,
        trigger,
        offset,
        bandwidth,
        factor,
        bytes,
        setting,
        value,
        expect);
  }

  /** Returns false for a step that only ends a failure. */
  public boolean canCauseFailure() {
    return action != Action.RESTART && signal != Signal.CONT;
  }

  public String requireSetting() {
    return Objects.requireNonNull(setting, "setting");
  }

  public String requireValue() {
    return Objects.requireNonNull(value, "value");
  }

  public ActionProperties describeAction() {
    return switch (action) {
      case WAIT, HEAL -> new ActionProperties(Impact.NONE, Evidence.NONE);
      case SNAPSHOT -> new ActionProperties(Impact.NONE, Evidence.PROCESSES);
      case SIGNAL ->
          new ActionProperties(
              switch (Objects.requireNonNull(signal)) {
                case KILL, TERM -> Impact.EXIT;
                case STOP -> Impact.PAUSE;
                case CONT -> Impact.RESUMPTION;
              },
              Evidence.PROCESSES);
      case POWER_CUT -> new ActionProperties(Impact.EXIT, Evidence.PROCESSES);
      case RESTART -> new ActionProperties(Impact.RESUMPTION, Evidence.PROCESSES);
      case WIPE, PROMOTE, REPOINT, PURGE_RELAY_LOG, CHANGE_SETTING ->
          new ActionProperties(Impact.DISRUPTION, Evidence.PROCESSES);
      case LINK_STALL -> new ActionProperties(Impact.LINK_OUTAGE, Evidence.HELD_BYTES);
      case LINK_RESET -> new ActionProperties(Impact.LINK_OUTAGE, Evidence.RESET_CONNECTIONS);
      case LINK_DELAY, LINK_LIMIT -> new ActionProperties(Impact.SLOWDOWN, Evidence.HELD_BYTES);
      case DISK_STALL, DISK_FULL ->
          new ActionProperties(Impact.DISRUPTION, Evidence.DISK_OPERATIONS);
      case DISK_DELAY -> new ActionProperties(Impact.SLOWDOWN, Evidence.DISK_OPERATIONS);
      case APPLY_STALL -> new ActionProperties(Impact.SLOWDOWN, Evidence.BACKLOG);
      case LOAD_BURST -> new ActionProperties(Impact.SLOWDOWN, Evidence.EXTRA_WRITES);
      case SWITCHOVER -> new ActionProperties(Impact.DISRUPTION, Evidence.PROMOTIONS);
      case EXTERNAL -> Objects.requireNonNullElse(expect, ExpectedEffect.CHANGE).describeAction();
    };
  }

  /** Returns a name such as {@code kill-primary} or {@code link-stall-primary-to-replicas}. */
  String formatDescription() {
    List<String> words =
        new ArrayList<>(List.of(signal == null ? action.getLabel() : signal.getLabel()));
    words.addAll(targets);
    if (!peers.isEmpty()) {
      words.add("to");
      words.addAll(peers);
    }
    return String.join("-", words).replace(':', '-');
  }

  FaultStep withName(String newName) {
    return Json.getMapper()
        .convertValue(
            Json.getMapper().<ObjectNode>valueToTree(this).put("name", newName), FaultStep.class);
  }
}
