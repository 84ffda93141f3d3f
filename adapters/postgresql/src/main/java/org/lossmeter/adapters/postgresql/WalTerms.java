package org.lossmeter.adapters.postgresql;

import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * The terms whose promotions a server has replayed, in order. Each promotion appends its term to
 * the database's comment. Timeline IDs cannot order the terms: a re-elected primary keeps its
 * timeline, and two standbys that do not know of each other's promotion choose the same ID.
 *
 * @param unrecordedTimeline whether the server died between its timeline switch and the comment
 */
record WalTerms(List<Long> terms, boolean unrecordedTimeline) {
  private static final Pattern TERM = Pattern.compile("[0-9]+");

  static WalTerms queryTerms(SqlSession session) throws SQLException {
    String comment =
        session.queryText(
            "SELECT coalesce(substring(shobj_description(oid, 'pg_database') FROM '^terms (.*)'), '') FROM pg_database WHERE datname = current_database()");
    String promotedFrom = queryPromotedFrom(session);
    return new WalTerms(
        TERM.matcher(comment).results().map(term -> Long.valueOf(term.group())).toList(),
        !promotedFrom.isEmpty() && queryTimeline(session) > Long.parseLong(promotedFrom));
  }

  /** Call it before the timeline switch. A repeated call keeps the first timeline ID. */
  static void beginPromotion(ServerSession server) throws SQLException {
    if (queryPromotedFrom(server.session()).isEmpty()) {
      server.storeParameter(
          ServerParameters.PROMOTED_FROM, Long.toString(queryTimeline(server.session())));
    }
  }

  static void endPromotion(ServerSession server) throws SQLException {
    if (!queryPromotedFrom(server.session()).isEmpty()) {
      server.storeParameter(ServerParameters.PROMOTED_FROM, "");
    }
  }

  private static String queryPromotedFrom(SqlSession session) throws SQLException {
    return session.queryText(
        "SELECT coalesce(current_setting(?, true), '')", ServerParameters.PROMOTED_FROM);
  }

  private static long queryTimeline(SqlSession session) throws SQLException {
    return WalState.queryState(session).applied().term();
  }

  /** Call it before the new primary accepts writes. It waits for no standby. */
  static void appendTerm(ServerSession server, long term) throws SQLException {
    SqlSession session = server.session();
    List<Long> terms =
        Stream.concat(queryTerms(session).terms().stream(), Stream.of(term)).distinct().toList();
    session.executeStatement(
        "BEGIN READ WRITE; SET LOCAL synchronous_commit = local; COMMENT ON DATABASE %s IS 'terms %s'; COMMIT"
            .formatted(PostgresqlConnector.USER, terms));
    endPromotion(server);
  }

  long getLastTerm() {
    return terms.isEmpty() ? 0 : terms.get(terms.size() - 1);
  }

  /** Returns whether the WAL ends in a term that the WAL of {@code primary} does not contain. */
  boolean isAbandonedBy(WalTerms primary) {
    return unrecordedTimeline || !primary.terms.containsAll(terms);
  }
}
