package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;

class RedisFixTest {
  /** A server ignores its snapshot if it restarts with {@code appendonly yes}. */
  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void fixWritesTheAppendOnlyFileBeforeItChangesTheConfiguration(String type) {
    assertThat(Adapters.find(type).describeFix(Map.of("appendonly", "yes")))
        .startsWith("First run CONFIG SET appendonly yes")
        .endsWith("On every server, set appendonly yes.");
    assertThat(Adapters.find(type).describeFix(Map.of("appendfsync", "always")))
        .isEqualTo("On every server, set appendfsync always.");
  }
}
