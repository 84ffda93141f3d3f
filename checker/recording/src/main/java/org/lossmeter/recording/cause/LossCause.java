package org.lossmeter.recording.cause;

import java.util.List;
import java.util.Map;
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
  public static LossCause of(
      LossMechanism mechanism,
      String observed,
      String inferred,
      String remedy,
      String... overrides) {
    return new LossCause(mechanism, observed, inferred, remedy, List.of(overrides));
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

  public LossCause addObservation(String sentence) {
    return new LossCause(
        mechanism, (observed + " " + sentence).strip(), inferred, remedy, overrides);
  }
}
