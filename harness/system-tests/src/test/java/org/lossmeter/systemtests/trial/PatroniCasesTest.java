package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Like {@link PostgresqlCasesTest}, for a user's patroni.yml. */
@Tag("extended")
@Tag("postgresql")
class PatroniCasesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      patroni-parameters-only   | 3 | do not set bootstrap.dcs.synchronous_mode
      patroni-altered           | 3 | postgresql.auto.conf, line 2
      patroni-own-standby-names | 0 | patroni-own-standby-names.yml, line 10
      """)
  void trialHasTheVerdictOfTheRealServers(
      String configuration, int expectedExitCode, String expectedOrigin, @TempDir Path directory)
      throws IOException {
    String manager = "failover.manager=patroni";
    String ttl = "failover.detection_timeout=6s";
    AdapterContractTest.assumeRunnable(List.of("database.type=postgresql", manager, ttl));

    assertThat(
            PostgresqlCasesTest.runCase(
                directory,
                "stall-then-kill.yaml",
                expectedExitCode,
                manager,
                ttl,
                "database.configuration=" + configuration))
        .content()
        .contains(expectedOrigin);
  }
}
