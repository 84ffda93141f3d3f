package org.lossmeter.adapters.postgresql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.recording.observation.CommitOverride;

/** Finds the roles and databases whose sessions commit with a weaker {@code synchronous_commit}. */
final class CommitOverrides {
  /** {@code remote_apply} adds visibility to {@code on}, and no durability. */
  private static final List<String> WEAK_LEVELS = List.of("off", "local", "remote_write");

  /** Only a login applies a role's settings. Every account can read these catalogs. */
  private static final String QUERY =
      """
      SELECT coalesce(concat_ws(' in ', 'role ' || role.rolname, 'database ' || base.datname), '') AS scope,
        split_part(setting, '=', 2) AS level
      FROM pg_db_role_setting
        CROSS JOIN unnest(setconfig) AS setting
        LEFT JOIN pg_roles AS role ON role.oid = setrole
        LEFT JOIN pg_database AS base ON base.oid = setdatabase
      WHERE setting ILIKE 'synchronous\\_commit=%' AND coalesce(role.rolcanlogin, true)
      ORDER BY 1
      """;

  /** A setting for all roles replaces the server's value in every session. */
  private static final String HIDDEN_DEFAULT_QUERY =
      """
      SELECT source FROM pg_settings
      WHERE name = 'synchronous_commit' AND source IN ('user', 'database', 'database user', 'client')
        AND NOT EXISTS (SELECT FROM pg_db_role_setting CROSS JOIN unnest(setconfig) AS entry
          WHERE setrole = 0 AND setdatabase = 0 AND entry ILIKE 'synchronous\\_commit=%')
      """;

  private CommitOverrides() {}

  /**
   * Returns the overrides that are weaker than the level of {@code session}, and the server's own
   * value if an override of {@code session} hides it.
   */
  static List<CommitOverride> queryOverrides(SqlSession session) throws SQLException {
    return queryOverrides(session, rankLevel(session.queryText("SHOW synchronous_commit")));
  }

  /** A trial may raise the server's level, so a capture keeps every weak override. */
  static List<CommitOverride> queryWeakOverrides(SqlSession session) throws SQLException {
    return queryOverrides(session, WEAK_LEVELS.size());
  }

  private static List<CommitOverride> queryOverrides(SqlSession session, int ownRank)
      throws SQLException {
    List<CommitOverride> overrides = new ArrayList<>();
    for (SqlRow row : session.queryRows(QUERY)) {
      String scope = row.getText("scope");
      String level = row.getText("level");
      if (rankLevel(level) < ownRank) {
        overrides.add(
            new CommitOverride(
                scope.isEmpty() ? "every role" : scope,
                ServerParameters.SYNCHRONOUS_COMMIT,
                level));
      }
    }
    for (SqlRow row : session.queryRows(HIDDEN_DEFAULT_QUERY)) {
      overrides.add(
          new CommitOverride(
              "a role without an override (reset the %s setting of lossmeter's account, which hides the server's value)"
                  .formatted(row.getText("source")),
              ServerParameters.SYNCHRONOUS_COMMIT,
              ClusterObserver.UNKNOWN_VALUE));
    }
    return overrides;
  }

  private static int rankLevel(String level) {
    String name = level.toLowerCase(Locale.ROOT).replaceFirst("^(false|no|0)$", "off");
    return WEAK_LEVELS.contains(name) ? WEAK_LEVELS.indexOf(name) : WEAK_LEVELS.size();
  }
}
