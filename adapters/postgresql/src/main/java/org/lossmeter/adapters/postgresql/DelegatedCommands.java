package org.lossmeter.adapters.postgresql;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.settings.TrialSettings;
import org.postgresql.PGConnection;

/**
 * Lets the attempt's role, which is no superuser, run ALTER SYSTEM for a few parameters, and
 * CHECKPOINT. PostgreSQL 14 can grant neither, so there the role calls functions of the superuser.
 */
final class DelegatedCommands {
  private static final int FIRST_VERSION_WITH_GRANTS = 15;
  private static final int VERSION_NUMBER_FACTOR = 10_000;

  private static final List<String> ROLE_PARAMETERS =
      List.of(
          ServerParameters.TERM_RECORD,
          ServerParameters.PROMOTED_FROM,
          ServerParameters.READ_ONLY,
          WriteFence.PARAMETER,
          ServerParameters.STANDBY_NAMES,
          "primary_conninfo",
          "recovery_min_apply_delay");

  private static final String GRANT_SCRIPT =
      """
      GRANT ALTER SYSTEM ON PARAMETER %s TO lossmeter
      GRANT pg_checkpoint TO lossmeter
      """;

  /**
   * No function can run ALTER SYSTEM, so this one replaces its file in the same durable way. The
   * program is constant, and gets the content on its standard input.
   */
  private static final String FUNCTION_SCRIPT =
      """
      CREATE SCHEMA delegated
      GRANT USAGE ON SCHEMA delegated TO lossmeter
      CREATE FUNCTION delegated.run_checkpoint() RETURNS void LANGUAGE plpgsql SECURITY DEFINER \
      SET search_path = pg_catalog, pg_temp AS 'BEGIN CHECKPOINT; END'
      CREATE FUNCTION delegated.alter_system(parameter_name text, new_value text) RETURNS void \
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp \
      SET standard_conforming_strings = on AS $body$ DECLARE content text; BEGIN \
      IF (parameter_name = ANY ('{%s}')) IS NOT TRUE OR new_value ~ '[[:cntrl:]]' THEN \
      RAISE insufficient_privilege USING MESSAGE = 'permission denied to set ' || parameter_name; \
      END IF; \
      PERFORM pg_advisory_xact_lock(1); \
      content := regexp_replace(pg_read_file('postgresql.auto.conf'), \
      '(?ni)^' || parameter_name || ' = .*\\n', '', 'g') || coalesce(parameter_name || ' = ''' \
      || regexp_replace(new_value, '[''\\\\]', '\\&\\&', 'g') || '''' || chr(10), ''); \
      EXECUTE format('COPY (SELECT %%L) TO PROGRAM %%L', \
      replace(encode(convert_to(content, 'UTF8'), 'base64'), chr(10), ''), \
      'base64 -d >auto.tmp && sync auto.tmp && mv auto.tmp postgresql.auto.conf && sync .'); \
      END $body$
      """;

  private DelegatedCommands() {}

  /**
   * Returns the superuser's statements, one per line, for a server's {@code server_version_num}.
   */
  static String formatSetupScript(TrialSettings settings, int versionNumber) {
    List<String> names =
        Stream.concat(
                ROLE_PARAMETERS.stream(),
                PostgresqlFormat.INSTANCE.listChangedNames(settings).stream())
            .distinct()
            .toList();
    return (versionNumber / VERSION_NUMBER_FACTOR >= FIRST_VERSION_WITH_GRANTS
            ? GRANT_SCRIPT
            : FUNCTION_SCRIPT)
        .formatted(String.join(", ", names));
  }

  /**
   * Stores {@code value} in postgresql.auto.conf, or removes {@code name} from it if that is null.
   */
  static void alterSystem(SqlSession session, String name, @Nullable String value)
      throws SQLException {
    String literal =
        value == null
            ? "NULL"
            : "'" + session.connection().unwrap(PGConnection.class).escapeLiteral(value) + "'";
    if (!hasGrants(session)) {
      session.executeStatement("SELECT delegated.alter_system('%s', %s)".formatted(name, literal));
    } else if (value == null) {
      session.executeStatement("ALTER SYSTEM RESET " + name);
    } else {
      session.executeStatement("ALTER SYSTEM SET " + name + " = " + literal);
    }
  }

  static void runCheckpoint(SqlSession session) throws SQLException {
    session.executeStatement(
        hasGrants(session) ? "CHECKPOINT" : "SELECT delegated.run_checkpoint()");
  }

  private static boolean hasGrants(SqlSession session) throws SQLException {
    return session.connection().getMetaData().getDatabaseMajorVersion()
        >= FIRST_VERSION_WITH_GRANTS;
  }
}
