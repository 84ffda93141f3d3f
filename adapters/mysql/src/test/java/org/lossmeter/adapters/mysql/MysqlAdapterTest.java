package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.topology.DatabaseType;

class MysqlAdapterTest {
  @ParameterizedTest
  @CsvSource({"mysql, false", "mariadb, true"})
  void onlyMariadbAcknowledgesACancelledCommit(String type, boolean expected) {
    assertThat(DatabaseType.resolveType(type).mayAcknowledgeCancelledCommit()).isEqualTo(expected);
  }
}
