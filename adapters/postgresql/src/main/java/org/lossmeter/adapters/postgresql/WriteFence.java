package org.lossmeter.adapters.postgresql;

import org.lossmeter.settings.TrialSettings;

/**
 * Makes a server that is not in recovery refuse the writes of {@code load.application}, as a
 * standby does. Any client can override {@link ServerParameters#READ_ONLY}, which is only a
 * default. Refusing logins would miss those in progress, and would keep libpq from trying its next
 * host. So each table that is created gets a trigger, which fails while {@link #PARAMETER} is on.
 */
final class WriteFence {
  static final String PARAMETER = "lossmeter.fenced";

  private static final String SETUP_SCRIPT =
      """
      CREATE SCHEMA lossmeter_fence
      GRANT USAGE ON SCHEMA lossmeter_fence TO lossmeter
      CREATE FUNCTION lossmeter_fence.refuse_write() RETURNS trigger LANGUAGE plpgsql AS $body$ BEGIN \
      RAISE read_only_sql_transaction USING MESSAGE = 'cannot execute ' || TG_OP || ' on a fenced server'; \
      END $body$
      CREATE FUNCTION lossmeter_fence.guard_tables() RETURNS event_trigger LANGUAGE plpgsql \
      SET search_path = pg_catalog, pg_temp AS $body$ DECLARE table_name text; BEGIN \
      IF current_setting('%1$s') = 'on' THEN \
      RAISE read_only_sql_transaction USING MESSAGE = 'cannot execute ' || TG_TAG || ' on a fenced server'; \
      END IF; \
      FOR table_name IN SELECT object_identity FROM pg_event_trigger_ddl_commands() \
      WHERE object_type = 'table' AND command_tag ~ '^(CREATE TABLE|SELECT INTO)' LOOP \
      EXECUTE 'CREATE OR REPLACE TRIGGER lossmeter_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON ' \
      || table_name || $sql$ WHEN (current_setting('%1$s') = 'on') \
      EXECUTE FUNCTION lossmeter_fence.refuse_write()$sql$; \
      END LOOP; END $body$
      CREATE EVENT TRIGGER lossmeter_fence ON ddl_command_end EXECUTE FUNCTION lossmeter_fence.guard_tables()
      """
          .formatted(PARAMETER);

  private WriteFence() {}

  /** Only an application chooses the mode of its transactions. Other managers fence themselves. */
  static boolean isNeeded(TrialSettings settings) {
    return settings.failover().hasBuiltinManager() && settings.load().application() != null;
  }

  /** Returns the superuser's statements, one per line. */
  static String formatSetupScript(TrialSettings settings) {
    return isNeeded(settings) ? SETUP_SCRIPT : "";
  }
}
