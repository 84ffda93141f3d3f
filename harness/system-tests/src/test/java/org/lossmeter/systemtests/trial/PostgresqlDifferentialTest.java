package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;

/** Compares servers that were started directly with a trial's servers from the same files. */
@Tag("extended")
@Tag("postgresql")
class PostgresqlDifferentialTest {
  private static final String SETTINGS_QUERY =
      """
      SELECT name || '=' || setting FROM pg_settings UNION ALL
      SELECT 'connection.' || unnest(string_to_array(conninfo, ' ')) FROM pg_stat_wal_receiver
      """;

  /**
   * Addresses, paths, names and accounts; the role; what initdb detects; and the required changes.
   */
  private static final Pattern ALLOWED_DIFFERENCE =
      Pattern.compile(
          """
      (?x) ( port | listen_addresses | data_directory | (config|hba|ident)_file | cluster_name
      | primary_conninfo | primary_slot_name
      | connection\\.(host|port|user|passfile|service|(fallback_)?application_name)
      | default_transaction_read_only
      | lc_\\w+ | default_text_search_config | log_timezone | TimeZone
      | restart_after_crash | dynamic_shared_memory_type | min_dynamic_shared_memory | shared_memory_size\\w*
      )=.*""");

  @ParameterizedTest
  @ValueSource(strings = {"builtin", "patroni"})
  void serversRunWhatTheyRunWithoutLossmeter(
      String manager, @TempDir Path files, @TempDir Path output) throws Exception {
    AdapterContractTest.assumeRunnable(
        List.of("database.type=postgresql", "failover.manager=" + manager));
    try (DirectPostgresqlCluster direct =
            new DirectPostgresqlCluster(
                Path.of("src/test/resources/postgresql/differential"), files);
        RunningTrial trial =
            new RunningTrial(
                output,
                "--local-config=" + files.resolve("local.yaml"),
                "database.type=postgresql",
                "database.configuration=" + manager,
                "failover.manager=" + manager,
                "load.clients=2",
                "load.rate=20",
                "load.duration=300s",
                "fault.at=290s")) {
      if (manager.equals("patroni")) {
        direct.startPatroni();
      } else {
        direct.startServers();
      }
      trial.awaitLoad();

      for (int number : List.of(1, 2)) {
        assertThat(querySettings(direct, formatUrl(trial, number)))
            .hasSizeGreaterThan(300)
            .containsExactlyInAnyOrderElementsOf(querySettings(direct, direct.formatUrl(number)));
      }
      if (manager.equals("patroni")) {
        String sql = "SELECT pg_read_file('patroni.dynamic.json', 0, 65536, false)";
        assertThat(Json.getMapper().readTree(direct.runQuery(formatUrl(trial, 1), sql)))
            .isEqualTo(Json.getMapper().readTree(direct.runQuery(direct.formatUrl(1), sql)));
      }
    }
  }

  /** Patroni puts a member's name in {@code synchronous_standby_names}. */
  private static List<String> querySettings(DirectPostgresqlCluster client, String url)
      throws IOException {
    return client
        .runQuery(url, SETTINGS_QUERY)
        .replaceAll("node2|\"database-[23]\"", "member")
        .lines()
        .filter(ALLOWED_DIFFERENCE.asMatchPredicate().negate())
        .toList();
  }

  private static String formatUrl(RunningTrial trial, int number) throws IOException {
    JsonNode node =
        trial
            .readJson("processes.json")
            .get("processes")
            .valueStream()
            .filter(process -> process.get("name").asText().equals("database-" + number))
            .findFirst()
            .orElseThrow();
    return "postgresql://lossmeter:%s@%s"
        .formatted(
            Files.readString(trial.outputDirectory.resolve("database.token")).strip(),
            node.get("address").asText());
  }
}
