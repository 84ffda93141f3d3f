package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;

/**
 * The term and role that an adapter stores on a node whose database has no terms. It must be stored
 * durably and must not be replicated. Each transition throws if it would undo a later decision.
 *
 * @param primary the term's primary, or null while the node is only fenced
 * @param replicaSet the term's replica set on its primary, and otherwise empty
 */
public record TermRecord(long term, @Nullable String primary, List<String> replicaSet) {
  public static final TermRecord INITIAL = new TermRecord(0, null, List.of());

  /** Parses the result of {@link #formatJson}. The empty string is {@link #INITIAL}. */
  public static TermRecord parseJson(String json) throws IOException {
    return json.isEmpty() ? INITIAL : Json.getMapper().readValue(json, TermRecord.class);
  }

  public String formatJson() {
    return new String(Json.toBytes(this), StandardCharsets.UTF_8);
  }

  /** Returns the record of a node that is fenced in {@code newTerm}. */
  public TermRecord adoptTerm(long newTerm) throws IOException {
    return checkTransition(new TermRecord(newTerm, null, List.of()));
  }

  /** Returns the record after a promotion, or after a repoint if {@code replicas} is empty. */
  public TermRecord adoptPrimary(long newTerm, String newPrimary, List<String> replicas)
      throws IOException {
    return checkTransition(new TermRecord(newTerm, newPrimary, List.copyOf(replicas)));
  }

  private TermRecord checkTransition(TermRecord next) throws IOException {
    if (next.term < term
        || (next.term == term && primary != null && !primary.equals(next.primary))) {
      throw new IOException(next + " conflicts with the node's " + this);
    }
    return next;
  }
}
