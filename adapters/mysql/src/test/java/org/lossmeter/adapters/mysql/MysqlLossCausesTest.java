package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.cause.LossMechanism;

class MysqlLossCausesTest {
  /** MySQL 8.0.22 logs the first line, and MySQL 9 the second. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "[Repl] Recovery from master pos 1204 and file binlog.000002 for channel ''.",
        "[Repl] Recovery from source pos 1204 and file binlog.000002 for channel ''."
      })
  void relayLogRecoveryIsRecognizedInBothSpellings(String line) {
    assertThat(MysqlLossCauses.LOG_TEXTS)
        .anySatisfy(
            (text, mechanism) -> {
              assertThat(line).contains(text);
              assertThat(mechanism).isEqualTo(LossMechanism.BACKLOG_LOST_AT_RESTART);
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rpl_semi_sync_source_enabled",
        "rpl_semi_sync_master_enabled",
        "loose-rpl-semi-sync-master-enabled"
      })
  void fixEnablesTheSourceFlagLastAndOnlyOnThePrimary(String name) {
    String text =
        new MysqlAdapter()
            .describeFix(new TreeMap<>(Map.of(name, "ON", "rpl_semi_sync_replica_enabled", "ON")));

    assertThat(text)
        .containsSubsequence(
            name + " is OFF on every replica",
            "turn it on at a promotion, and off at a demotion",
            "On every server, set rpl_semi_sync_replica_enabled=ON.",
            "I/O thread")
        .endsWith("on the primary only, set " + name + "=ON.");
  }

  @Test
  void fixClearsTheSourceFlagOfReplicasBeforeItRaisesTheTimeout() {
    assertThat(new MariadbAdapter().describeFix(Map.of("rpl_semi_sync_master_timeout", "9")))
        .containsSubsequence(
            "rpl_semi_sync_master_enabled is OFF on every replica",
            "On every server, set rpl_semi_sync_master_timeout=9.");
    assertThat(new MariadbAdapter().describeFix(Map.of("sync_binlog", "1")))
        .isEqualTo("On every server, set sync_binlog=1.");
  }

  /** Each makes an applier wait that the source flag had not affected before. */
  @ParameterizedTest
  @CsvSource({
    "rpl_semi_sync_source_wait_no_replica, rpl_semi_sync_source_enabled",
    "rpl_semi_sync_master_wait_no_slave, rpl_semi_sync_master_enabled",
    "log_slave_updates, the semi-sync source flag",
    "log_bin, the semi-sync source flag"
  })
  void fixClearsTheSourceFlagOfReplicasBeforeTheirAppliersCanWait(
      String name, String expectedFlag) {
    assertThat(new MysqlAdapter().describeFix(Map.of(name, "ON")))
        .startsWith("First make sure that " + expectedFlag + " is OFF on every replica");
  }
}
