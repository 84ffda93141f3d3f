package org.lossmeter.rules.trial;

import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Recording;

/**
 * The rows of the final state that no log has shown. Both sets are empty without a readable log.
 *
 * @param stateOnly those that a read of the log had to return
 * @param unchecked the others, whose part of the log may have been purged before any read
 */
record UnloggedRows(IdentitySet stateOnly, IdentitySet unchecked) {
  /** {@code state} holds the rows of the final read that have a log check. */
  static UnloggedRows findRows(Rounds rounds, IdentitySet state) {
    Recording recording = rounds.recording;
    if (!recording.trial().logReadable()) {
      return new UnloggedRows(new IdentitySet(), new IdentitySet());
    }
    if (recording.trial().hasCompleteLog()) {
      return new UnloggedRows(state.subtract(recording.log().valid()), new IdentitySet());
    }
    IdentitySet unlogged = state.subtract(recording.unionRows(rows -> rows.log().valid()));
    IdentitySet stateOnly = new IdentitySet();
    if (recording.trial().roundLogsComplete() && !unlogged.isEmpty()) {
      Set<@Nullable String> readsWithoutCursor =
          recording.events().stream()
              .filter(event -> event.kind().equals(EventKinds.COMPLETE_READ))
              .map(event -> event.details().get("read"))
              .collect(Collectors.toSet());
      for (Rounds.Read read : rounds.reads) {
        if (read.settled()
            && read.observation().since() != null
            && !readsWithoutCursor.contains(read.observation().name())) {
          stateOnly.addRanges(
              unlogged
                  .intersect(read.rows().state().valid())
                  .intersect(read.covered())
                  .subtract(read.rows().missing()));
        }
      }
    }
    return new UnloggedRows(stateOnly, unlogged.subtract(stateOnly));
  }
}
