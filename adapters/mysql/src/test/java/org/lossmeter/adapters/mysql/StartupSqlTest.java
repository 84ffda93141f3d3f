package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.UsageException;

class StartupSqlTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET NAMES utf8mb4 COLLATE utf8mb4_bin; SET collation_connection = utf8mb4_bin, autocommit=0",
        "SET SESSION sql_mode = CONCAT(@@sql_mode, ',ANSI'), @@session.time_zone = '+00:00'",
        "-- SET GLOBAL sync_binlog = 0;\nALTER USER root IDENTIFIED BY 'a;b'; FLUSH PRIVILEGES;",
        "SET SESSION max_execution_time = 1000, innodb_lock_wait_timeout = 5",
        "INSERT INTO `audit`.`logins` VALUES (CONNECTION_ID(), NOW())",
        "insert into auditlog.accesslog(id,time,name) values(connection_id(),now(),substring_index(user(),'@',1));",
        "SELECT COUNT(*) FROM shop.orders FORCE INDEX (PRIMARY); SELECT * FROM shop.items ORDER BY id",
        "SET default_collation_for_utf8mb4 = utf8mb4_general_ci, sql_big_selects = 1",
        "SELECT 1; LOAD INDEX INTO CACHE shop.items",
        "UPDATE performance_schema.setup_instruments SET enabled = 'YES'",
        "SET sql_mode = (SELECT REPLACE(@@sql_mode, 'ONLY_FULL_GROUP_BY', ''))"
      })
  void statementsThatCannotAffectReplicationAreAccepted(String sql) {
    assertThatCode(() -> checkSql(sql)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET GLOBAL replicate_ignore_db = 'hunter2'",
        "SET GLOBAL relay_log_purge = 0",
        "SET SESSION skip_replication = 1",
        "SET NAMES utf8mb4, GLOBAL slave_exec_mode = IDEMPOTENT",
        "SET @x = 1, GLOBAL time_zone = 'UTC'",
        "/*!50700 STOP SLAVE */",
        "CHANGE MASTER TO MASTER_DELAY = 60",
        "UNINSTALL SONAME 'semisync_slave'",
        "CALL admin.configure()",
        "SELECT admin.configure()",
        "DO configure()",
        "SET ROLE writer, sql_log_bin = 0",
        "CREATE TABLE shop.orders (id INT) ENGINE = MEMORY",
        "INSERT INTO audit.logins (id) VALUES (configure())",
        "INSERT INTO audit.logins SELECT admin.now()",
        "INSERT `mysql` . `plugin` VALUES ('a', 'b')",
        "SELECT `configure`()",
        "SELECT * FROM shop.orders INTO OUTFILE '/etc/mysql/conf.d/a.cnf'",
        "SET @result = `admin`.`replace` ()",
        "SET @result = (SELECT result FROM admin.configuring_view)",
        "UPDATE performance_schema.setup_actors SET enabled = configure()",
        "UPDATE performance_schema.setup_actors, shop.orders SET total = 0",
        "INSERT INTO mysql.gtid_slave_pos VALUES (0, 1, 1, 1000)"
      })
  void anyOtherStatementIsRefusedByItsNumberAlone(String sql) {
    assertThatThrownBy(() -> checkSql("SET NAMES utf8mb4;\n" + sql))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("my.cnf: init_connect changes")
        .hasMessageContaining("statement 2")
        .hasMessageNotContaining("hunter2");
  }

  /** A replica would run it despite read_only, and its applier can then stop at a duplicate key. */
  @Test
  void initFileMayReadButNotInsert(@TempDir Path directory) throws IOException {
    Path script =
        Files.writeString(
            directory.resolve("start.sql"),
            "SELECT COUNT(*) FROM shop.orders;\nINSERT INTO audit.starts VALUES (NULL);");
    List<ServerOption> options =
        List.of(new ServerOption("init_file", script.toString(), "my.cnf"));

    assertThatThrownBy(() -> StartupSql.requireIsolated(options))
        .hasMessageContaining("statement 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET GLOBAL sync_binlog = 0",
        "SET GLOBAL rpl_semi_sync_slave_enabled = 1",
        "SET GLOBAL SLAVE_EXEC_MODE = IDEMPOTENT",
        "SET GLOBAL replicate_ignore_db = 'shop'",
        "SET GLOBAL rbr_exec_mode = IDEMPOTENT",
        "SET GLOBAL sql_notes = 0, GLOBAL sql_log_bin = 0",
        "SET GLOBAL read_only = OFF",
        "SET GLOBAL init_connect = 'COMMIT'",
        "SET GLOBAL max_connections = DEFAULT",
        "SET GLOBAL max_connections = configure()",
        "SET GLOBAL max_connections = 500, sync_binlog = 0",
        "CREATE TABLE IF NOT EXISTS shop.copy AS SELECT configure()",
        "CREATE TABLE IF NOT EXISTS mysql.gtid_slave_pos_aria (id INT)",
        "CALL sys.execute_prepared_stmt('STOP REPLICA')"
      })
  void initFileStatementWithoutAnEquivalentOptionIsRefused(String sql, @TempDir Path directory)
      throws IOException {
    Path script = Files.writeString(directory.resolve("start.sql"), sql);
    List<ServerOption> options =
        List.of(new ServerOption("init_file", script.toString(), "my.cnf"));

    assertThatThrownBy(() -> StartupSql.requireIsolated(options))
        .hasMessageContaining("statement 1");
  }

  private static void checkSql(String sql) {
    StartupSql.requireIsolated(List.of(new ServerOption("init_connect", sql, "my.cnf")));
  }
}
