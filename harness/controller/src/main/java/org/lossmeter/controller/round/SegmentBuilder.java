package org.lossmeter.controller.round;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.TrialRecords;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/** Collects the observations of one round into a {@link HistorySegment}. */
record SegmentBuilder(
    TrialContext context,
    TrialRecords records,
    LedgerEvidence evidence,
    HarnessFaults harnessFaults) {
  /**
   * What the sequence of rounds knows of one of them.
   *
   * @param report has only reads that the ledger has decided, and the restore before the round
   * @param previousRead the read that ended the previous round
   * @param events the controller's own events
   * @param end null while the rounds continue
   */
  record Input(
      RoundReport report,
      @Nullable RoundRead previousRead,
      List<Event> events,
      RoundSequence.@Nullable End end) {}

  /** Takes the observations at once, and then loads the writes and rows from the ledger. */
  CompletableFuture<HistorySegment> buildSegment(SegmentId id, Input input) {
    RoundReport report = input.report();
    long startMillis =
        input.previousRead() == null
            ? Long.MIN_VALUE
            : input.previousRead().observation().endMillis();
    long endMillis = report.observation().findEndMillis();
    TrialRecord trial =
        records.createRecord(
            context.plan().settings(),
            records.createObservations(
                selectRoles(startMillis, endMillis),
                List.of(report),
                harnessFaults.listStepsSoFar(),
                context.workers().getKnownCounters(),
                input.end()));
    List<Event> events = new ArrayList<>(selectEvents(startMillis, endMillis));
    events.addAll(input.events());
    Recording observed =
        new Recording(
            trial, events, new Outcomes(), new Markers(), RowScan.empty(), RowScan.empty());
    if (report.reads().isEmpty()) {
      return CompletableFuture.completedFuture(new HistorySegment(id, observed));
    }
    return evidence.computeFromReads(
        report.reads(),
        (writes, rows) ->
            new HistorySegment(
                id,
                addWrites(observed, input, writes, rows)
                    .withMarkers(selectMarkers(id.round(), report, writes))));
  }

  /** Keeps each node's last earlier observation too, which is in force at {@code startMillis}. */
  private List<RoleObservation> selectRoles(long startMillis, long endMillis) {
    List<RoleObservation> roles = context.monitor().listObservations();
    Set<String> nodesWithEarlierRole = new HashSet<>();
    List<RoleObservation> selected = new ArrayList<>();
    for (int index = roles.size() - 1; index >= 0; index--) {
      RoleObservation role = roles.get(index);
      if (role.millis() < startMillis
          ? nodesWithEarlierRole.add(role.node())
          : role.millis() <= endMillis) {
        selected.add(0, role);
      }
    }
    return selected;
  }

  private List<Event> selectEvents(long startMillis, long endMillis) {
    long untilMillis = Math.min(endMillis, context.clock().getMillis());
    return Stream.concat(
            context.events().listWorkerEvents(untilMillis).stream(),
            context.events().listOtherEvents(untilMillis).stream())
        .map(
            event ->
                event.kind().equals(EventKinds.EVENTS_MISSING)
                    ? event.withMillis(Math.max(startMillis, event.readNumber(Event.MILLIS, 0)))
                    : event)
        .filter(event -> event.readNumber(Event.MILLIS, 0) >= startMillis)
        .filter(event -> event.readStartMillis() <= endMillis)
        .toList();
  }

  /**
   * A write after the last cut may have no outcome yet, so it and its row are omitted. A row that
   * no client can have sent stays.
   */
  private Recording addWrites(
      Recording observed, Input input, CommittedWrites writes, List<ReadRows> rows) {
    List<RoundRead> reads = input.report().reads();
    IdentitySet cut = evidence.findCut(writes, input.report().getLastRead());
    IdentitySet selection =
        input.previousRead() == null
            ? cut
            : cut.subtract(evidence.findCut(writes, input.previousRead()));
    Map<String, ReadRows> rowsByRead = new HashMap<>();
    for (int index = 0; index < reads.size(); index++) {
      ReadRows selected =
          rows.get(index)
              .selectRows(
                  cut.union(findUnreservedRows(reads.get(index), rows.get(index), cut, writes)));
      rowsByRead.put(reads.get(index).getName(), selected);
      selection =
          IdentitySet.unionAll(
              List.of(
                  selection, selected.state().valid(), selected.log().valid(), selected.missing()));
    }
    return observed
        .withOutcomes(writes.selectOutcomes(selection).selectWrites(selection))
        .withReads(rowsByRead);
  }

  private static IdentitySet findUnreservedRows(
      RoundRead read, ReadRows rows, IdentitySet cut, CommittedWrites writes) {
    if (read.reservations().isEmpty()) {
      return new IdentitySet();
    }
    IdentitySet later = rows.state().valid().union(rows.log().valid()).subtract(cut);
    return later.subtract(writes.selectOutcomes(later).getIssued());
  }

  private static Markers selectMarkers(int number, RoundReport report, CommittedWrites writes) {
    Stream<String> steps =
        Stream.concat(
            Stream.of(Marker.WINDOW_STEP),
            report.observation().steps().stream().map(StepObservation::name));
    return Markers.of(
        Stream.concat(
                steps.map(step -> Marker.qualifyStep(number, step)),
                report.reads().stream().map(RoundRead::getName))
            .distinct()
            .flatMap(name -> writes.listMarkers(name).stream())
            .toList());
  }
}
