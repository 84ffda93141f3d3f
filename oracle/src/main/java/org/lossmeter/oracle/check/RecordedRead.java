package org.lossmeter.oracle.check;

/**
 * The position of a read that lossmeter made under load. The oracle takes no state row from it.
 *
 * @param cutMillis a time on the tap's clock that precedes the cut
 * @param beforeCut every issued write that precedes the cut
 * @param covered those of them that the read looked for
 * @param logOnly the writes that the read found in the log and not in the state
 */
record RecordedRead(
    String node,
    long cutMillis,
    long durationMillis,
    IdentitySet beforeCut,
    IdentitySet covered,
    IdentitySet logOnly) {}
