package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.UsageException;

class ReplicationFiltersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
               | binlog_ignore_db=mysql replicate_wild_ignore_table=performance\\_schema.%
          shop | binlog-do-db=billing binlog-do-db=shop
          shop | replicate_wild_do_table=sh_%.% replicate_do_table=billing.orders
          shop | replicate_wild_ignore_table=shop\\_%.% replicate_ignore_db=shop2
          shop | replicate_do_db=:shop replicate_ignore_db=main:scratch replicate_ignore_db=SHOP
          """)
  void filtersThatReplicateTheWholeSchemaAreAccepted(String schema, String lines) {
    assertThatCode(() -> parseFilters(lines).requireReplicated(schema)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
               | replicate_ignore_db=scratch | set schema
               | binlog_do_db=mysql | set schema
          shop | binlog_do_db=shop,billing | commas as one name
          shop | binlog_do_db=shop loose-replicate-do-db=shpo | loose-replicate-do-db keeps
          shop | replicate_do_table=shop.orders | every failover loses them
          shop | replicate_wild_do_table=shop.order% | every failover loses them
          shop | replicate_wild_ignore_table=%.tmp% | every failover loses them
          shop | replicate_rewrite_db=shop->archive | every failover loses them
          shop | replicate_ignore_db=:shop | every failover loses them
          shop | replicate_wild_ignore_table=main:sh%.% | every failover loses them
          shop | replicate_do_db=shop replicate_do_db=main:billing | every failover loses them
          shop | main.replicate_ignore_db=shop | main.replicate_ignore_db keeps
               | main.replicate_ignore_db=shop | set schema
          """)
  void filtersThatMayExcludeWritesAreRefused(String schema, String lines, String expectedMessage) {
    assertThatThrownBy(() -> parseFilters(lines).requireReplicated(schema))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static ReplicationFilters parseFilters(String lines) {
    return new ReplicationFilters(
        Stream.of(lines.split(" ", -1))
            .map(line -> line.split("=", 2))
            .map(parts -> new ServerOption(parts[0], parts[1], "my.cnf"))
            .toList(),
        new MysqlFlavor(),
        /* lowerCaseNames= */ false);
  }
}
