package org.lossmeter.recording.history;

import java.util.Comparator;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The server that acknowledged a write, as the client's connection identified it.
 *
 * @param processIdentity changes with every restart of the server; empty if it is unknown
 * @param term opaque text that changes with the server's term or its equivalent; empty if the
 *     server has none
 */
public record AckOrigin(String node, String processIdentity, String term)
    implements Comparable<AckOrigin> {
  private static final Pattern NUMERIC_TERM = Pattern.compile("[0-9]{1,18}");
  private static final Comparator<AckOrigin> ORDER =
      Comparator.comparing(AckOrigin::node)
          .thenComparing(AckOrigin::processIdentity)
          .thenComparing(AckOrigin::term);

  public AckOrigin {
    Objects.requireNonNull(node, "node");
    Objects.requireNonNull(processIdentity, "processIdentity");
    Objects.requireNonNull(term, "term");
  }

  /** Returns whether {@code term} is a number that a failover manager assigned. */
  public boolean hasNumericTerm() {
    return NUMERIC_TERM.matcher(term).matches();
  }

  /** The order is lexicographic and makes output deterministic. It is not an order in time. */
  @Override
  public int compareTo(AckOrigin other) {
    return ORDER.compare(this, other);
  }
}
