package org.lossmeter.simulation.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.lossmeter.controller.port.NewRows;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.history.AckOrigin;

/** The writes of client 1, which gets 100 acks before each read, and the primary's rows. */
final class FakeRows implements CommittedWrites {
  private static final int WRITES_PER_READ = 100;

  /** The writes that the primary lacks. */
  IdentitySet absent = new IdentitySet();

  /** The rows that every read also returns. */
  final IdentitySet extraRows = new IdentitySet();

  /** The writes of other clients that are reserved and have no outcome. */
  final IdentitySet reserved = new IdentitySet();

  /** How many of the first writes {@code database-1} acknowledged. */
  int firstNodeAckCount;

  /** The process of {@code database-1} that sent the last of those acks. */
  String lastAckProcess = "first";

  String firstNodeTerm = "1";

  /** The write that a process acknowledged which no poll saw, or 0. */
  long unobservedAckSequence;

  int readsPerPrimary = 1;

  private final int clientCount;
  private final List<String> readNames = new ArrayList<>();

  FakeRows(int clientCount) {
    this.clientCount = clientCount;
  }

  /** A cursor skips the writes before the previous read. */
  NewRows readRows(ReadRequest request) {
    if (!readNames.contains(request.name())) {
      readNames.add(request.name());
    }
    long lastSequence = findLastSequence(request.name());
    IdentitySet stored = createRange(1, lastSequence).subtract(absent);
    IdentitySet returned =
        request.cursor().isEmpty()
            ? stored
            : stored.intersect(createRange(lastSequence - WRITES_PER_READ + 1, lastSequence));
    return new NewRows(
        new ReadRows(RowScan.of(returned.union(extraRows)), RowScan.empty()),
        stored.getCardinality() - returned.getCardinality(),
        /* logComplete= */ false);
  }

  @Override
  public List<Marker> listMarkers(String step) {
    long lastSequence = findLastSequence(step);
    return IntStream.rangeClosed(1, clientCount)
        .mapToObj(
            id ->
                id == 1
                    ? new Marker(id, step, lastSequence, lastSequence)
                    : new Marker(id, step, 0, 0))
        .toList();
  }

  @Override
  public Markers buildMarkers() {
    return Markers.of(readNames.stream().flatMap(name -> listMarkers(name).stream()).toList());
  }

  /** The nodes take turns, from {@code database-2} on. */
  @Override
  public Outcomes selectOutcomes(IdentitySet selection) {
    Outcomes outcomes = new Outcomes();
    if (firstNodeAckCount > 0) {
      outcomes.addAcks(
          1, 1, firstNodeAckCount - 1, new AckOrigin("database-1", "first", firstNodeTerm));
      outcomes.addAcks(
          1,
          firstNodeAckCount,
          firstNodeAckCount,
          new AckOrigin("database-1", lastAckProcess, firstNodeTerm));
    }
    for (long number = 1; number <= readNames.size(); number++) {
      outcomes.add(
          1,
          Math.max(firstNodeAckCount, (number - 1) * WRITES_PER_READ) + 1,
          number * WRITES_PER_READ,
          Outcome.ACKNOWLEDGED,
          "database-" + (((number - 1) / readsPerPrimary + 1) % 3 + 1));
    }
    IdentitySet unobserved =
        unobservedAckSequence == 0
            ? new IdentitySet()
            : createRange(unobservedAckSequence, unobservedAckSequence);
    outcomes
        .streamRanges(unobserved)
        .toList()
        .forEach(
            range ->
                outcomes.assignOrigins(
                    Map.of(new AckOrigin(range.node(), "unobserved", ""), unobserved)));
    reserved
        .streamRanges()
        .forEach(
            range ->
                outcomes.add(
                    range.clientId(),
                    range.firstSequence(),
                    range.lastSequence(),
                    Outcome.UNCOVERED,
                    ""));
    return outcomes.selectWrites(selection);
  }

  IdentitySet getIssuedWrites() {
    return readNames.isEmpty()
        ? new IdentitySet()
        : createRange(1, (long) readNames.size() * WRITES_PER_READ);
  }

  private long findLastSequence(String readName) {
    return (readNames.indexOf(readName) + 1L) * WRITES_PER_READ;
  }

  private static IdentitySet createRange(long first, long last) {
    IdentitySet writes = new IdentitySet();
    writes.add(1, first, last);
    return writes;
  }
}
