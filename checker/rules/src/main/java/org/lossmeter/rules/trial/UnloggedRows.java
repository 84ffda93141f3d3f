package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.ReadObservation;

/**
 * The probe rows that a primary had in its state and not in its log. An application's writes are
 * not read from the log.
 *
 * @param stateOnly those that a read of the log had to return
 * @param unchecked the other rows of the final state that no log has shown, because their part of
 *     the log may have been purged before any read
 */
record UnloggedRows(IdentitySet stateOnly, IdentitySet unchecked) {
  static UnloggedRows findRows(Rounds rounds) {
    Recording recording = rounds.recording;
    ClientSlots slots = ClientSlots.of(recording.trial().settings());
    List<Rounds.Read> reads = rounds.reads.stream().filter(Rounds.Read::settled).toList();
    IdentitySet stateOnly = new IdentitySet();
    for (Rounds.Read read : reads) {
      if (hasCompleteLog(recording, read.observation())) {
        stateOnly.addRanges(
            read.rows()
                .state()
                .valid()
                .subtract(read.rows().log().valid())
                .intersect(read.covered())
                .subtract(read.rows().missing()));
      }
    }
    IdentitySet unlogged = new IdentitySet();
    if (recording.trial().logReadable()) {
      IdentitySet lacking = recording.state().valid().subtract(recording.log().valid());
      if (recording.trial().hasCompleteLog()) {
        stateOnly.addRanges(lacking);
      } else {
        if (recording.trial().roundLogsComplete()) {
          stateOnly.addRanges(selectRetainedRows(rounds, reads, lacking));
        }
        unlogged = lacking.subtract(recording.unionRows(rows -> rows.log().valid()));
      }
    }
    return new UnloggedRows(
        slots.selectProbeWrites(stateOnly), slots.selectProbeWrites(unlogged.subtract(stateOnly)));
  }

  /**
   * Returns those of {@code rows} whose part of the final log cannot have expired. A log expires
   * from its start. If it still has a row that one read returned, it must therefore have each row
   * that was sent after the next read's cut.
   */
  private static IdentitySet selectRetainedRows(
      Rounds rounds, List<Rounds.Read> reads, IdentitySet rows) {
    for (int index = 1; index < reads.size(); index++) {
      IdentitySet earlierRows = reads.get(index - 1).rows().state().valid();
      if (!earlierRows.intersect(rounds.recording.log().valid()).isEmpty()) {
        List<IdentitySet> rowsByRound = rounds.splitBySendingRound(rows);
        return IdentitySet.unionAll(
            rowsByRound.subList(reads.get(index).round(), rowsByRound.size()));
      }
    }
    return new IdentitySet();
  }

  /** Version 0.4.0 stored this fact only with the final read and in an event. */
  private static boolean hasCompleteLog(Recording recording, ReadObservation read) {
    if (read.logComplete() != null) {
      return read.logComplete();
    }
    return recording.trial().roundLogsComplete()
        && read.since() != null
        && recording.events().stream()
            .filter(event -> event.kind().equals(EventKinds.COMPLETE_READ))
            .noneMatch(event -> Objects.equals(event.details().get("read"), read.name()));
  }
}
