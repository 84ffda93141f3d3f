package org.lossmeter.report.html;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.report.diagnosis.RoundFacts;

/** One entry of a round's timeline. */
public record Milestone(long millis, String text) {
  /** A node may acknowledge before the controller's next poll sees its promotion. */
  private static final long ROLE_POLL_MILLIS = 300;

  /** Returns the steps, events, role changes and first acks of {@code round}, in order. */
  static List<Milestone> listMilestones(RoundFacts round) {
    List<Milestone> milestones = new ArrayList<>();
    round
        .streamSteps()
        .filter(StepObservation::injectsFault)
        .forEach(step -> addFaultStep(round, step, milestones));
    addOtherFaults(round, milestones);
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

  /** Adds the harness faults and the unplanned failures that overlap the round's fault. */
  private static void addOtherFaults(RoundFacts round, List<Milestone> milestones) {
    for (StepObservation step : round.getObservations().harnessSteps()) {
      boolean overlaps =
          step.startMillis() <= round.endMillis()
              && (step.startMillis() >= round.faultMillis() - Timeline.MARGIN_MILLIS
                  || (hasLastingEffect(step) && step.lastsBeyond(round.faultMillis())));
      if (step.injectsFault() && overlaps) {
        addStep("Harness fault", step, describeHarnessAction(step), "", milestones);
      }
    }
    for (UnplannedFault fault : round.getObservations().unplannedFaults()) {
      if (fault.startMillis() != null && fault.overlaps(round.faultMillis(), round.endMillis())) {
        milestones.add(new Milestone(fault.startMillis(), "Unplanned: " + fault.describeFault()));
      }
    }
  }

  private static String describeHarnessAction(StepObservation step) {
    return step.action().equals("signal")
        ? "signal (" + step.properties().impact().getLabel() + ")"
        : step.action();
  }

  private static void addFaultStep(
      RoundFacts round, StepObservation step, List<Milestone> milestones) {
    String delay = round.readStepField(step, "delay");
    String action =
        step.action()
            + " "
            + round.readStepField(step, "signal")
            + (delay.isEmpty()
                ? ""
                : Numbers.formatMicros(Durations.parse(delay).toNanos() / 1000));
    String links =
        step.properties().affectsLinks()
            ? " (%s) with %s"
                .formatted(round.readStepField(step, "direction"), String.join(", ", step.peers()))
            : "";
    addStep("Fault step", step, action.strip(), links, milestones);
  }

  private static void addStep(
      String kind, StepObservation step, String action, String links, List<Milestone> milestones) {
    String subject =
        action + (step.targets().isEmpty() ? "" : " on " + String.join(", ", step.targets()));
    boolean lasting = hasLastingEffect(step);
    milestones.add(
        new Milestone(
            step.startMillis(),
            kind
                + ": "
                + subject
                + links
                + (lasting && step.endMillis() == null ? "; its end was not observed" : "")));
    if (lasting && step.endMillis() != null) {
      milestones.add(new Milestone(step.endMillis(), "End of " + subject));
    }
  }

  /** Returns false for a step that changes a state once, such as a kill or a promotion. */
  private static boolean hasLastingEffect(StepObservation step) {
    return step.hasImpact(Impact.SLOWDOWN, Impact.LINK_OUTAGE, Impact.PAUSE)
        || Set.of(Evidence.DISK_OPERATIONS, Evidence.LAG).contains(step.properties().evidence());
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
