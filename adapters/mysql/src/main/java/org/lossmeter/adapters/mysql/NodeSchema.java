package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlWorkload;
import org.lossmeter.common.Sha256;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.TrialSettings;

/** The accounts and tables of a node. Each node creates its own, outside the binary log. */
final class NodeSchema {
  static final String DATABASE = "lossmeter";
  static final String ADMIN_USER = "lossmeter";

  /** Has no privilege to write while the node is {@code read_only}. */
  static final String LOAD_USER = "lossmeter_load";

  /** The probe table is partitioned by a checksum byte, so that it can be read in parallel. */
  static final int PARTITION_COUNT = 8;

  /** Without it, a replica uses its own {@code default_storage_engine}. */
  static final String TABLE_OPTIONS = "ENGINE = InnoDB";

  /** Both servers log this statement although it changes nothing. */
  static final String EMPTY_COMMIT = "DROP TABLE IF EXISTS replication_check";

  /** MySQL's limit for a replication password. */
  private static final int MAX_PASSWORD_LENGTH = 32;

  private NodeSchema() {}

  /** Returns the password of {@link #ADMIN_USER}. */
  static String derivePassword(AttemptPlan plan) {
    String token = plan.token();
    if (!token.matches("[\\w-]*")) {
      throw new IllegalArgumentException(
          "the attempt's token has characters outside [A-Za-z0-9_-]");
    }
    return token.substring(0, Math.min(token.length(), MAX_PASSWORD_LENGTH));
  }

  /**
   * Returns the password of {@link #LOAD_USER}. Routers and applications get it, so it does not
   * reveal the administrator's.
   */
  static String deriveLoadPassword(AttemptPlan plan) {
    return Sha256.computeHex((LOAD_USER + ":" + plan.token()).getBytes(UTF_8))
        .substring(0, MAX_PASSWORD_LENGTH);
  }

  /** Creates what the workload needs on {@code primary}, in the binary log. */
  static void prepareWorkload(AdapterContext context, Flavor flavor, String primary)
      throws IOException {
    SqlWorkload.of(context, new MysqlDialect(flavor, context.plan()))
        .prepareDatabase(
            MysqlConnector.forAdmin(context), MysqlConnector.forLoad(context), primary);
  }

  /**
   * With {@code load.retries}, a write's identity is the primary key. Otherwise {@code keyRequired}
   * adds a key with the statement's time, under which a write can still be stored twice.
   */
  static String formatProbeTable(AttemptPlan plan, boolean keyRequired, String tableOptions) {
    String identity = ProbeTable.VALUE_COLUMN + "(12)";
    String key = "";
    if (plan.settings().load().retries() > 0) {
      key = ", PRIMARY KEY (" + identity + ", shard)";
    } else if (keyRequired) {
      key =
          ", insert_time DATETIME(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6), PRIMARY KEY ("
              + identity
              + ", shard, insert_time)";
    } else if (plan.settings().fault().count() > 1) {
      key = ", KEY (" + identity + ")";
    }
    return """
        CREATE TABLE IF NOT EXISTS %1$s (
          %2$s BLOB NOT NULL,
          %3$s MEDIUMBLOB NOT NULL,
          shard TINYINT UNSIGNED NOT NULL DEFAULT (ASCII(SUBSTRING(%3$s, 13, 1)))%5$s
        ) ENGINE = InnoDB %6$s PARTITION BY HASH (shard) PARTITIONS %4$s\
        """
        .formatted(
            ProbeTable.forAttempt(plan.attemptId()).name(),
            ProbeTable.KEY_COLUMN,
            ProbeTable.VALUE_COLUMN,
            PARTITION_COUNT,
            key,
            tableOptions);
  }

  /**
   * Returns the script that creates the tables. It is part of the installation, which the launcher
   * syncs, because MariaDB does not sync a partitioned table's definition.
   */
  static String formatInstallScript(AttemptPlan plan, Flavor flavor) {
    return """
        CREATE DATABASE %1$s;
        USE %1$s;
        %2$s;
        %3$s;
        CREATE TABLE node_control (
          id INT PRIMARY KEY, process_identity TEXT, term_record TEXT, term_history MEDIUMTEXT,
          apply_stalled INT NOT NULL DEFAULT 0, draining INT NOT NULL DEFAULT 1,
          restoring INT NOT NULL DEFAULT 0, log_identity TEXT, log_reset INT NOT NULL DEFAULT 0,
          suspended_source_flag VARCHAR(3) NOT NULL DEFAULT '', suspended_timeout TEXT, replica_progress TEXT
        ) ENGINE = %4$s;
        CREATE TABLE restored_rows (id INT PRIMARY KEY, index_cursor LONGTEXT) ENGINE = InnoDB;
        """
        .formatted(
            DATABASE,
            formatProbeTable(plan, false, ""),
            AccountTable.forAttempt(plan.attemptId()).formatCreateTable(TABLE_OPTIONS),
            flavor.getControlEngine());
  }

  /** Returns the script that the server runs at every start, before it serves connections. */
  static String formatInitScript(AttemptPlan plan) {
    return """
        SET SESSION sql_log_bin = 0, sql_mode = '', completion_type = 'NO_CHAIN';
        SET SESSION TRANSACTION READ WRITE;
        ALTER USER root@localhost ACCOUNT LOCK;
        CREATE USER IF NOT EXISTS %2$s IDENTIFIED BY '%4$s';
        CREATE USER IF NOT EXISTS %3$s IDENTIFIED BY '%5$s';
        ALTER USER %3$s ACCOUNT UNLOCK;
        GRANT ALL ON *.* TO %2$s;
        GRANT SELECT, INSERT, UPDATE, DELETE, EXECUTE, CREATE TEMPORARY TABLES ON *.* TO %3$s;
        INSERT INTO %1$s.node_control (id, process_identity, log_identity) VALUES (1, UUID(), UUID())
          ON DUPLICATE KEY UPDATE process_identity = UUID(), apply_stalled = 0;
        COMMIT;
        """
        .formatted(DATABASE, ADMIN_USER, LOAD_USER, derivePassword(plan), deriveLoadPassword(plan));
  }

  /** Returns false if the server confirms that {@code table} is missing. Needs SELECT on it. */
  static boolean hasTable(SqlSession session, String table) throws SQLException {
    try {
      session.queryRows("SELECT 1 FROM " + table + " WHERE FALSE");
      return true;
    } catch (SQLException e) {
      if (e.getErrorCode() == MysqlErrors.NO_SUCH_TABLE) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Returns the end of the init script. It suspends the {@link SourceFlag}, unless the node resumes
   * the primary's role.
   *
   * @param writable whether a node resumes that role if it had it and was not demoted
   */
  static String formatRoleScript(
      TrialSettings settings, Flavor flavor, ServerVariables configured, boolean writable) {
    if (settings.failover().hasCommandManager()) {
      return ToolManagedAdmin.formatRoleScript(settings, flavor, configured, writable);
    }
    String table = DATABASE + ".node_control";
    List<String> statements = new ArrayList<>();
    statements.add(
        "SELECT %s AND NOT draining, CAST(JSON_EXTRACT(term_record, '$.term') AS UNSIGNED) INTO @resumes, @term FROM %s LIMIT 1"
            .formatted(writable, table));
    if (configured.hasVariable(ServerVariables.SOURCE_ENABLED)) {
      statements.add(
          "UPDATE %s SET suspended_source_flag = IF(@resumes, '', '%s'), suspended_timeout = NULL, replica_progress = IF(@resumes, NULL, %s) WHERE id = 1"
              .formatted(
                  table,
                  configured.getText(ServerVariables.SOURCE_ENABLED),
                  flavor.getApplierProgressSql()));
      statements.add(
          "SET GLOBAL %1$s = (@resumes AND @@GLOBAL.%1$s)"
              .formatted(configured.getServerName(ServerVariables.SOURCE_ENABLED)));
    }
    statements.add("COMMIT");
    if (configured.hasVariable("gtid_domain_id")) {
      statements.add("SET GLOBAL gtid_domain_id = IF(@resumes, @term, 0)");
    }
    if (writable) {
      statements.add("SET GLOBAL read_only = (NOT @resumes)");
    }
    return String.join(";\n", statements) + ";\n";
  }
}
