package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedisFormatTest {
  /** Redis 6.2 accepts the first two directives, and lists neither name in CONFIG GET. */
  @ParameterizedTest
  @CsvSource({"replicaof, true", "cluster-config-file, true", "cluster-enable, false"})
  void knowsTheDirectivesThatRedis6DoesNotList(String name, boolean expected) {
    Map<String, String> parameters = Map.of("slaveof", "", "cluster-enabled", "no");

    assertThat(RedisFormat.INSTANCE.isKnownToServer(name, parameters)).isEqualTo(expected);
  }
}
