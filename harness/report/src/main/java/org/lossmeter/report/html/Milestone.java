package org.lossmeter.report.html;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.report.diagnosis.RoundFacts;

/** One entry of a round's timeline. */
public record Milestone(long millis, String text) {
  /** A step whose effect is shorter gets no entry for its end. */
  private static final long MIN_EFFECT_MILLIS = 500;

  /** A node may acknowledge before the controller's next poll sees its promotion. */
  private static final long ROLE_POLL_MILLIS = 300;

  /** Returns the steps, events, role changes and first acks of {@code round}, in order. */
  static List<Milestone> listMilestones(RoundFacts round) {
    List<Milestone> milestones = new ArrayList<>();
    round
        .streamSteps()
        .filter(StepObservation::injectsFault)
        .forEach(step -> addStep(round, step, milestones));
    for (Event event : round.events()) {
      long millis = RoundFacts.getMillis(event);
      String text = describeEvent(event);
      if (millis >= round.faultMillis() && text != null) {
        milestones.add(new Milestone(millis, text));
      }
    }
    round.history().listNodes().forEach(node -> addRejoins(round.listRoles(node), milestones));
    if (round.streamEvents(EventKinds.FAILURE_DETECTED).findAny().isEmpty()) {
      round.getObservations().roles().stream()
          .filter(
              role ->
                  role.electing()
                      && role.millis() > round.faultMillis()
                      && role.millis() <= round.endMillis())
          .findFirst()
          .ifPresent(
              role ->
                  milestones.add(
                      new Milestone(role.millis(), "The failover tool began an election")));
    }
    for (RoleObservation promotion : round.listPromotions()) {
      milestones.add(new Milestone(promotion.millis(), promotion.node() + " was seen as primary"));
      round
          .acks()
          .listIntervals(
              promotion.node()::equals, promotion.millis() - ROLE_POLL_MILLIS, round.nextMillis())
          .stream()
          .findFirst()
          .ifPresent(
              acks ->
                  milestones.add(
                      new Milestone(acks.startMillis(), "First ack from " + promotion.node())));
    }
    milestones.sort(Comparator.comparingLong(Milestone::millis));
    return milestones;
  }

  private static void addStep(RoundFacts round, StepObservation step, List<Milestone> milestones) {
    String action =
        (step.action()
                + " "
                + round.readStepField(step, "signal")
                + round.readStepField(step, "delay"))
            .strip();
    boolean link = step.action().startsWith("link-");
    milestones.add(
        new Milestone(
            step.startMillis(),
            "Fault step: "
                + action
                + (step.targets().isEmpty() ? "" : " on " + String.join(", ", step.targets()))
                + (link
                    ? " ("
                        + round.readStepField(step, "direction")
                        + ") with "
                        + String.join(", ", step.peers())
                    : "")));
    boolean lasting = action.matches("(link|disk|apply|load)-.*|signal stop");
    if (lasting
        && step.endMillis() != null
        && step.endMillis() - step.startMillis() >= MIN_EFFECT_MILLIS) {
      milestones.add(new Milestone(step.endMillis(), "End of " + action));
    }
  }

  private static void addRejoins(List<RoleObservation> roles, List<Milestone> milestones) {
    NodeRole previous = NodeRole.REPLICA;
    for (RoleObservation role : roles) {
      if (role.role() == NodeRole.REPLICA && previous != NodeRole.REPLICA) {
        milestones.add(
            new Milestone(
                role.millis(),
                role.node()
                    + (previous == NodeRole.PRIMARY ? " was demoted" : " rejoined, read-only")));
      }
      previous = role.role() == NodeRole.UNOBSERVED ? previous : role.role();
    }
  }

  private static @Nullable String describeEvent(Event event) {
    String node = event.node();
    return switch (event.kind()) {
      case EventKinds.FAILURE_DETECTED ->
          "The failover tool began a failover"
              + (node.isEmpty() ? "" : " from " + node)
              + "; reason: "
              + event.details().getOrDefault("cause", "unknown").replace('_', ' ');
      case EventKinds.FALLBACK_TO_ASYNC -> node + " fell back to async replication";
      case EventKinds.SEMI_SYNC_RESUMED -> node + " resumed waiting for replicas";
      case EventKinds.SERVER_LOG -> node + " logged \"" + event.details().get("text") + "\"";
      case EventKinds.BACKLOG_DISCARDED ->
          node + " discarded " + formatRecords(event) + " that it had not applied";
      case EventKinds.LOG_TRUNCATED ->
          node
              + " truncated "
              + formatRecords(event)
              + " that the primary lacks; only the acknowledged ones count as lost";
      default -> null;
    };
  }

  private static String formatRecords(Event event) {
    return Numbers.formatCount(event.readNumber("records", 0), "log record");
  }
}
