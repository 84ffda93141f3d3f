package org.lossmeter.report.html;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.report.diagnosis.AckHistory;
import org.lossmeter.report.diagnosis.RoundFacts;

/**
 * The geometry of one round's timeline: milestones and each node's role, over the ack rate.
 *
 * @param rate null without samples of the load
 * @param outages the times without any ack
 * @param markers the milestones' numbers; neighbors share a label
 */
public record Timeline(
    long faultMillis,
    @Nullable LoadPlot rate,
    List<Span> outages,
    List<Lane> lanes,
    List<Milestone> milestones,
    List<AxisTick> markers,
    List<AxisTick> ticks) {
  static final long MARGIN_MILLIS = 1_500;
  private static final int MIN_MARKER_DISTANCE = 36;
  private static final int MAX_ACK_SPANS = 60;

  /** A bar with the CSS class {@code style}. */
  public record Span(int x, int width, String style) {
    static Span of(TimeAxis axis, long startMillis, long endMillis, String style) {
      return new Span(
          axis.toX(startMillis), Math.max(1, axis.toX(endMillis) - axis.toX(startMillis)), style);
    }
  }

  /** One node's roles, and the times at which clients received its acks. */
  public record Lane(String node, long lostCount, List<Span> roles, List<Span> acks) {}

  static Timeline of(
      RoundFacts round, Map<String, Long> lostByNode, NavigableMap<Long, JsonNode> samples) {
    List<Milestone> milestones = Milestone.listMilestones(round);
    List<AckHistory.Interval> outages = round.findOutages().orElse(List.of());
    long lastMillis =
        outages.stream()
            .mapToLong(
                gap -> Math.min(gap.endMillis(), round.getObservations().totalLoad().millis()))
            .reduce(findLastMillis(round, milestones), Math::max);
    TimeAxis axis = new TimeAxis(round.faultMillis() - MARGIN_MILLIS, lastMillis + MARGIN_MILLIS);
    return new Timeline(
        round.faultMillis(),
        LoadPlot.of(samples, axis),
        createSpans(outages, axis, "outage"),
        round.history().listNodes().stream()
            .sorted()
            .map(node -> createLane(round, node, lostByNode.getOrDefault(node, 0L), axis))
            .toList(),
        milestones,
        listMarkers(milestones, axis),
        axis.listTicks(round.faultMillis()));
  }

  /** A harness fault can last for many rounds, which the axis does not cover. */
  private static long findLastMillis(RoundFacts round, List<Milestone> milestones) {
    return Math.min(round.nextMillis(), milestones.get(milestones.size() - 1).millis());
  }

  /** Returns the seconds from the fault's first step to {@code milestone}. */
  public String formatOffset(Milestone milestone) {
    return String.format(Locale.ROOT, "%.2f s", (milestone.millis() - faultMillis) / 1000.0);
  }

  private static Lane createLane(RoundFacts round, String node, long lostCount, TimeAxis axis) {
    List<Span> roles = new ArrayList<>();
    NodeRole previous = null;
    for (RoleObservation role : round.listRoles(node)) {
      // Each span reaches the end of the axis, and the next one is drawn over it.
      if (role.role() != previous && role.millis() < axis.endMillis()) {
        roles.add(
            Span.of(
                axis,
                role.millis(),
                axis.endMillis(),
                role.role().name().toLowerCase(Locale.ROOT)));
      }
      previous = role.role();
    }
    return new Lane(
        node,
        lostCount,
        roles,
        createSpans(
            round.acks().listIntervals(node::equals, axis.startMillis(), axis.endMillis()),
            axis,
            "acks"));
  }

  private static List<Span> createSpans(
      List<AckHistory.Interval> intervals, TimeAxis axis, String style) {
    return intervals.stream()
        .sorted(Comparator.comparingLong(AckHistory.Interval::computeMillis).reversed())
        .limit(MAX_ACK_SPANS)
        .map(interval -> Span.of(axis, interval.startMillis(), interval.endMillis(), style))
        .toList();
  }

  private static List<AxisTick> listMarkers(List<Milestone> milestones, TimeAxis axis) {
    List<AxisTick> markers = new ArrayList<>();
    int first = 0;
    for (int next = 1; next <= milestones.size(); next++) {
      int x = axis.toX(milestones.get(first).millis());
      if (next == milestones.size()
          || axis.toX(milestones.get(next).millis()) - x
              >= MIN_MARKER_DISTANCE * (next > 9 ? 1.5 : 1)) {
        markers.add(new AxisTick(x, (first + 1) + (next > first + 1 ? "-" + next : "")));
        first = next;
      }
    }
    return markers;
  }
}
