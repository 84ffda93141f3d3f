package org.lossmeter.controller.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.rules.trial.Cuts;

/** Loads the committed outcomes and rows that belong to reads under load. */
record LedgerEvidence(RecordingPort recording, int slotCount) {
  /**
   * Applies {@code computation} to the writes up to the checkpoints and reservations of {@code
   * reads}, and to the rows of each of them.
   */
  <T> CompletableFuture<T> computeFromReads(
      List<RoundRead> reads, BiFunction<CommittedWrites, List<ReadRows>, T> computation) {
    List<ReadRows> rows = new ArrayList<>();
    return recording
        .replayCommitted(
            reads.stream()
                .flatMap(
                    read ->
                        Stream.concat(read.checkpoints().stream(), read.reservations().stream()))
                .toList())
        .thenCombine(
            Futures.runInOrder(
                reads, read -> recording.loadRows(read.rows()).thenAccept(rows::add)),
            (writes, unused) -> recording.runComputation(() -> computation.apply(writes, rows)))
        .thenCompose(Function.identity());
  }

  IdentitySet findCut(CommittedWrites writes, RoundRead read) {
    return findWritesBefore(writes, read.getName())
        .orElseThrow(
            () -> new IllegalStateException("the ledger lacks a marker of " + read.getName()));
  }

  /** Returns the writes that were sent before the marker {@code name}, if every client has it. */
  Optional<IdentitySet> findWritesBefore(CommittedWrites writes, String name) {
    return Cuts.findCut(
        writes.listMarkers(name).stream()
            .collect(Collectors.toMap(Marker::clientId, Function.identity())),
        slotCount);
  }
}
