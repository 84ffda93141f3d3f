package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.UsageException;

class UserSqlTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ROLLBACK AND CHAIN",
        "COMMIT",
        "SELECT 1; ROLLBACK; BEGIN",
        "CREATE TABLE t (id INT)"
      })
  void refusesAStatementThatCanEndTheTransaction(String statement, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("local.yaml"), "sql: {audit: {transaction: ['" + statement + "']}}");
    assertThatThrownBy(() -> LocalConfiguration.load(file))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("must be one SELECT");
  }
}
