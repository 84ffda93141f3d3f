package org.lossmeter.recording.cause;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;

/**
 * One cause of a loss. Each text is one or more sentences, without secrets.
 *
 * @param observed facts from the servers' settings, state and logs
 * @param inferred how those facts lost the writes
 * @param remedy the setting or practice that prevents it
 * @param overrides the {@code KEY=VALUE} trial settings that apply the remedy; none for a practice
 */
public record LossCause(
    LossMechanism mechanism,
    String observed,
    String inferred,
    String remedy,
    List<String> overrides) {
  /** Starts an override of a server setting, which takes precedence over the user's files. */
  public static final String SERVER_SETTING_PREFIX = "database.settings.";

  public static LossCause of(
      LossMechanism mechanism,
      String observed,
      String inferred,
      String remedy,
      String... overrides) {
    return new LossCause(mechanism, observed, inferred, remedy, List.of(overrides));
  }

  /**
   * {@code safeValues} holds the server settings that must change for no ack to precede a replica's
   * fsync.
   */
  public static LossCause ofUnsafeSettings(Map<String, String> safeValues) {
    return new LossCause(
        LossMechanism.UNSAFE_SETTINGS,
        "",
        "",
        "",
        safeValues.entrySet().stream()
            .map(entry -> SERVER_SETTING_PREFIX + entry.getKey() + "=" + entry.getValue())
            .toList());
  }

  /** The inverse of {@link #toEvent}. */
  public static LossCause parseEvent(LossMechanism mechanism, Event event) {
    Map<String, String> details = event.details();
    return new LossCause(
        mechanism,
        details.getOrDefault("observed", ""),
        details.getOrDefault("inferred", ""),
        details.getOrDefault("remedy", ""),
        details.getOrDefault("overrides", "").lines().toList());
  }

  /** Returns the event that records this cause as possible on {@code node}. */
  public Event toEvent(String node) {
    return new Event(
        "adapter",
        EventKinds.POSSIBLE_CAUSE,
        node,
        Map.of(
            "mechanism", mechanism.getLabel(),
            "observed", observed,
            "inferred", inferred,
            "remedy", remedy,
            "overrides", String.join("\n", overrides)));
  }

  /** Appends the remedy and the overrides of {@code other}. */
  public LossCause addFix(LossCause other) {
    return new LossCause(
        mechanism,
        observed,
        inferred,
        remedy.contains(other.remedy) ? remedy : remedy + " " + other.remedy,
        Stream.concat(overrides.stream(), other.overrides.stream()).distinct().toList());
  }

  public LossCause addObservation(String sentence) {
    return new LossCause(
        mechanism, (observed + " " + sentence).strip(), inferred, remedy, overrides);
  }
}
