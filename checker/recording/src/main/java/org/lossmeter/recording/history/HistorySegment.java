package org.lossmeter.recording.history;

import org.lossmeter.recording.Recording;

/**
 * What was observed from the previous round's read to this round's. It holds no conclusion and
 * never changes. Agents keep copies, so that a loss outlasts the ledger.
 *
 * <p>The content is an ordinary recording, so every optional field or table of the format applies
 * to segments too. Unless the segment is sealed, that recording has:
 *
 * <ul>
 *   <li>one round, whose {@code restore} is the one that preceded it;
 *   <li>the roles and events from the previous read on, after each node's last earlier role;
 *   <li>the round's markers, and its reads up to the last one's cut;
 *   <li>the outcomes of the round's writes, and of the older writes that its reads list.
 * </ul>
 */
public record HistorySegment(SegmentId id, Recording recording) {}
