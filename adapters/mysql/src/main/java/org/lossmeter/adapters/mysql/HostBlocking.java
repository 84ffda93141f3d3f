package org.lossmeter.adapters.mysql;

import java.math.BigInteger;
import java.sql.SQLException;
import java.util.List;
import org.apache.commons.lang3.StringUtils;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.settings.FaultStep;

/**
 * Decides whether the handshakes that a paused node leaves unanswered could get lossmeter's host
 * blocked. They end with a reset, which the server charges to no host, but a TCP proxy turns that
 * into an orderly close.
 *
 * @param peer the client's {@code host:port}, as the server sees it
 */
record HostBlocking(String node, ServerVariables variables, String peer) {
  /** Each process abandons at most one handshake per second and node. */
  private static final BigInteger MIN_SAFE_ERROR_LIMIT = BigInteger.valueOf(100_000);

  static String queryPeer(SqlSession session) throws SQLException {
    return session.queryText(
        "SELECT host FROM information_schema.processlist WHERE id = CONNECTION_ID()");
  }

  /** The server counts errors only in its host cache, which omits the loopback address. */
  boolean isPossible() {
    return !variables.isEnabled("skip_name_resolve")
        && variables.getCount("host_cache_size") > 0
        && new BigInteger(variables.getText("max_connect_errors")).compareTo(MIN_SAFE_ERROR_LIMIT)
            < 0
        && !StringUtils.substringBeforeLast(peer, ":").matches("localhost|127\\.0\\.0\\.1|::1");
  }

  /**
   * Throws if the host can be blocked and a proxy carries its connections.
   *
   * @param localPort the client's own port of the connection from {@code peer}
   */
  void refuseProxy(int localPort) throws PermanentSetupException {
    if (isPossible() && !peer.endsWith(":" + localPort)) {
      throw createRefusal("is reached through a proxy, so a pause of that node");
    }
  }

  /**
   * Throws if the host can be blocked and a step slows the clients' links. A running server has the
   * address of each handshake that then times out, so a reset does not keep it from counting.
   */
  void refuseSlowLinks(List<FaultStep> steps) throws PermanentSetupException {
    for (FaultStep step : steps) {
      if (isPossible() && step.affectsLinks() && step.hasImpact(Impact.SLOWDOWN)) {
        throw createRefusal(
            "counts handshakes that time out, so %s on the clients' links"
                .formatted(step.action().getLabel()));
      }
    }
  }

  private PermanentSetupException createRefusal(String cause) {
    return new PermanentSetupException(
        "%s has max_connect_errors=%s and %s could block this host; set max_connect_errors to at least %s, or host_cache_size to 0"
            .formatted(node, variables.getText("max_connect_errors"), cause, MIN_SAFE_ERROR_LIMIT));
  }
}
