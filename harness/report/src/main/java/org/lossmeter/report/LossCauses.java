package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.TrialRecord;

/**
 * States what a trial's settings and events show about the cause of its loss. Events are the
 * database's own account: one with missing or malformed details is skipped, and none changes a
 * count.
 */
public final class LossCauses {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

  private final TrialRecord trial;
  private final List<Event> events;
  private final Set<String> causes = new LinkedHashSet<>();

  private LossCauses(TrialRecord trial, List<Event> events) {
    this.trial = trial;
    this.events = events;
  }

  /**
   * Returns one sentence for each mechanism found, the most direct first; empty if none is found.
   *
   * @param ackingNodes the nodes that acknowledged a lost write; another node's fallback is no
   *     cause
   */
  public static List<String> describeCauses(
      TrialRecord trial, List<Event> events, Set<String> ackingNodes) {
    LossCauses finder = new LossCauses(trial, events);
    finder.describeAcks(ackingNodes);
    finder.findEvents(EventKinds.PROMOTION).forEach(finder::describePromotion);
    finder.describeDiscardedData();
    return List.copyOf(finder.causes);
  }

  private void describeAcks(Set<String> ackingNodes) {
    JsonNode settings = trial.settings();
    if (settings.at("/database/calibration_loss").asDouble() > 0) {
      causes.add(
          "Calibration: the database was set to acknowledge some writes without storing them.");
    }
    if (settings.at("/replication/mode").asText().equalsIgnoreCase("async")) {
      causes.add(
          "Replication is async: the primary acknowledged writes without waiting for a replica.");
    } else if (settings.at("/replication/ack_point").asText().equalsIgnoreCase("receive")
        && findDatabasePowerCuts().size() > 1) {
      causes.add("Replicas confirmed writes on receipt, before fsync, and then lost power.");
    }
    for (Event event : findEvents(EventKinds.FALLBACK_TO_ASYNC)) {
      if (ackingNodes.contains(event.node())) {
        causes.add("The primary " + event.node() + " fell back to async replication.");
      }
    }
    for (Event event : findEvents(EventKinds.RESUMED_AS_PRIMARY)) {
      causes.add(
          event.node()
              + " restarted and resumed as primary without comparing its log with the replicas'.");
    }
  }

  private void describePromotion(Event promotion) {
    String oldPrimary = trial.failover() == null ? "" : trial.failover().oldPrimary();
    List<Event> candidates = findEventsOfTerm(EventKinds.CANDIDATE_POSITION, promotion);
    Map<String, Long> receivedByNode = new HashMap<>();
    candidates.forEach(
        candidate ->
            readNumber(candidate, "received")
                .ifPresent(received -> receivedByNode.put(candidate.node(), received)));
    Long promotedPosition = receivedByNode.get(promotion.node());
    for (Event candidate : candidates) {
      Long position = receivedByNode.get(candidate.node());
      if (promotedPosition != null && position != null && position > promotedPosition) {
        causes.add(
            String.format(
                Locale.ROOT,
                "%s was promoted %,d %s behind %s.",
                promotion.node(),
                position - promotedPosition,
                candidate.details().getOrDefault("unit", "positions"),
                candidate.node()));
      }
    }
    for (Event unreachable : findEventsOfTerm(EventKinds.CANDIDATE_UNREACHABLE, promotion)) {
      if (!unreachable.node().equals(oldPrimary)
          && !receivedByNode.containsKey(unreachable.node())) {
        causes.add(
            promotion.node() + " was promoted while " + unreachable.node() + " was unreachable.");
      }
    }
  }

  private void describeDiscardedData() {
    describeAmounts(
        findEvents(EventKinds.BACKLOG_DISCARDED),
        "records",
        "%s discarded a backlog of %,d received but unapplied records at its promotion.");
    describeAmounts(
        findDatabasePowerCuts(), "discarded_bytes", "%s lost %,d unsynced bytes in a power cut.");
    describeAmounts(
        findEvents(EventKinds.LOG_TRUNCATED),
        "records",
        "%s truncated %,d records, acknowledged or not, that the new primary does not have.");
  }

  private void describeAmounts(List<Event> selectedEvents, String key, String format) {
    for (Event event : selectedEvents) {
      long amount = readNumber(event, key).orElse(0);
      if (amount > 0) {
        causes.add(String.format(Locale.ROOT, format, event.node(), amount));
      }
    }
  }

  private List<Event> findDatabasePowerCuts() {
    return findEvents(EventKinds.POWER_CUT).stream()
        .filter(event -> event.node().startsWith("database-"))
        .toList();
  }

  private List<Event> findEventsOfTerm(String kind, Event promotion) {
    return findEvents(kind).stream()
        .filter(
            event -> Objects.equals(event.details().get("term"), promotion.details().get("term")))
        .toList();
  }

  private List<Event> findEvents(String kind) {
    return events.stream().filter(event -> event.kind().equals(kind)).toList();
  }

  private static OptionalLong readNumber(Event event, String key) {
    String text = event.details().getOrDefault(key, "");
    return NUMBER.matcher(text).matches()
        ? OptionalLong.of(Long.parseLong(text))
        : OptionalLong.empty();
  }
}
