package org.lossmeter.adapters.resp;

import java.util.Map;
import org.lossmeter.recording.observation.RoleObservation;

/** Derives a primary's term, or its equivalent, from the fields of its reply to {@code INFO}. */
public final class RespTerms {
  private RespTerms() {}

  /**
   * Returns the field {@code term}, or else the replication ID and offset at which the server was
   * promoted. {@code master_replid} does not qualify, because it also changes when the first
   * replica connects. Returns an empty text if the server reports neither.
   *
   * <p>A server without a backlog has not copied another node. It clears both fields when its first
   * replica connects, so they are ignored, or an earlier connection's term would match no poll.
   */
  public static String findOriginTerm(Map<String, String> infoFields) {
    String offset = infoFields.get("second_repl_offset");
    if (offset == null) {
      return infoFields.getOrDefault("term", "");
    }
    return offset.equals("-1") || "0".equals(infoFields.get("repl_backlog_active"))
        ? RoleObservation.INITIAL_ORIGIN_TERM
        : infoFields.get("master_replid2") + ":" + offset;
  }
}
