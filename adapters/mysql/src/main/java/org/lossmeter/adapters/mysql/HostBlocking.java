package org.lossmeter.adapters.mysql;

import java.math.BigInteger;
import java.sql.SQLException;
import org.apache.commons.lang3.StringUtils;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * Decides whether the handshakes that a paused node leaves unanswered could get lossmeter's host
 * blocked. They end with a reset, which the server counts against no host, but a TCP proxy turns
 * that into an orderly close.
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

  /** Returns {@link #isPossible} for the server of {@code session}. */
  static boolean queryPossible(SqlSession session) throws SQLException {
    SqlRow row =
        session.queryRow(
            "SELECT IF(@@skip_name_resolve, 'ON', 'OFF') AS skip_name_resolve,"
                + " @@host_cache_size AS host_cache_size, @@max_connect_errors AS max_connect_errors");
    return new HostBlocking("", ServerVariables.normalizeNames(row.values()), queryPeer(session))
        .isPossible();
  }

  /**
   * Returns the decision for an endpoint that another node sees as {@code endpointPeer}. A proxy on
   * that node's machine has a loopback address only for a node on the {@code sameHost}.
   */
  HostBlocking withEndpointPeer(String endpointPeer, boolean sameHost) {
    return new HostBlocking(
        node,
        variables,
        sameHost ? endpointPeer : "endpoint:" + StringUtils.substringAfterLast(endpointPeer, ":"));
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
      throw new PermanentSetupException(
          "%s has max_connect_errors=%s and is reached through a proxy, so a pause of that node could block this host; set max_connect_errors to at least %s, or host_cache_size to 0"
              .formatted(node, variables.getText("max_connect_errors"), MIN_SAFE_ERROR_LIMIT));
    }
  }
}
