package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterCapturer.Report;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;

/** Changes one fact in the replies of a healthy cluster, whose nodes are a, b and c. */
class CapturedFactsTest {
  private static final String FILE = "save \"\"\nappendonly yes\nappendfsync always\n";

  @TempDir Path directory;
  private final Map<String, String> parameters =
      new HashMap<>(Map.of("appendonly", "yes", "appendfsync", "always", "dir", "/var/lib/redis"));
  private final Map<String, String> replicaParameters = new HashMap<>();
  private String type = "redis";
  private String replicaFields = "";
  private @Nullable SentinelCapture sentinel;

  @Test
  void healthyClusterHasNoFinding() throws IOException {
    sentinel = createSentinel("slave");

    Report report = describeCluster("8.0.0");

    assertThat(
            List.of(
                report.unsupported(),
                report.unreproduced(),
                report.tmpfsSettings(),
                report.outsidePeers()))
        .allMatch(List::isEmpty);
  }

  @ParameterizedTest
  @CsvSource({
    "field_of_a_later_version:3, field_of_a_later_version",
    "master_failover_state:waiting-for-sync, master_failover_state",
    "master_host:outside, master_host",
    "aof_enabled:0, aof_enabled",
    "unexpected_error_replies:2, unexpected_error_replies",
    "aof_last_write_status:err, aof_last_write_status"
  })
  void statusThatIsNotKnownToBeHarmlessRulesOutAYes(String field, String expectedName)
      throws IOException {
    replicaFields = field + "\r\n";

    assertThat(describeCluster("8.0.0").unreproduced())
        .isNotEmpty()
        .allMatch(fact -> fact.contains(expectedName));
  }

  @Test
  void unknownParameterThatATrialCannotRunRulesOutAYes() throws IOException {
    parameters.put("later-backup-file", "backup");

    assertThat(describeCluster("8.0.0").unreproduced())
        .hasSize(3)
        .allMatch(fact -> fact.contains("later-backup-file"));
  }

  @Test
  void replicaThatSentinelCannotReachRulesOutAYes() throws IOException {
    sentinel = createSentinel("s_down,slave,disconnected");

    assertThat(describeCluster("8.0.0").unreproduced())
        .containsExactly("Sentinel has no connection to the replica b");
  }

  @Test
  void threadThatServesThePrimaryIsHarmless() throws IOException {
    replicaFields = "master_client_io_thread:1\r\n";

    assertThat(describeCluster("8.8.0").unreproduced()).isEmpty();
  }

  @Test
  void differentDatabaseCountsRuleOutAYes() throws IOException {
    parameters.put("databases", "16");
    replicaParameters.put("databases", "1");

    assertThat(describeCluster("8.0.0").unreproduced())
        .containsExactly("the nodes differ in databases, so a replica may misplace writes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "d"})
  void stoppedReplicaThatOnlySentinelListsRulesOutAYes(String runId) throws IOException {
    SentinelCapture healthy = createSentinel("slave");
    List<Map<String, String>> replicas = new ArrayList<>(healthy.replicas());
    replicas.add(Map.of("name", "backup:6379", "runid", runId, "flags", "s_down,slave"));
    sentinel = new SentinelCapture(healthy.group(), replicas);

    assertThat(describeCluster("8.0.0").unreproduced())
        .singleElement()
        .asString()
        .contains("backup:6379", "SENTINEL RESET");
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1"})
  void unannouncedReplicaThatOnlySentinelCountsRulesOutAYes(String replicaCount, int expectedCount)
      throws IOException {
    SentinelCapture healthy = createSentinel("slave");
    Map<String, String> group = new HashMap<>(healthy.group());
    group.put("num-slaves", replicaCount);
    replicaParameters.put("replica-announced", "no");
    sentinel = new SentinelCapture(group, healthy.replicas().subList(1, 2));

    assertThat(describeCluster("8.0.0").unreproduced())
        .hasSize(expectedCount)
        .allMatch(fact -> fact.contains("SENTINEL RESET"));
  }

  @Test
  void parameterThatRedis6AcceptsOnlyAtRunTimeIsOmitted() throws IOException {
    parameters.put("watchdog-period", "0");

    ClusterCapture.Node node = describeCluster("6.2.6").nodes().get(0);

    assertThat(node.omitted()).contains("watchdog-period");
    assertThat(node.server()).noneMatch(line -> line.startsWith("watchdog-period"));
  }

  @Tag("extended")
  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void onlyTheFilesShowThatAValueSurvivesARestart(String databaseType) throws IOException {
    type = databaseType;

    assertThat(inspectWithFile(FILE, "").missingInputs()).isEmpty();
    assertThat(listRequirements(inspectWithFile(FILE.replace("yes", "no"), "")))
        .hasSize(3)
        .allMatch(text -> text.contains("changes appendonly from \"yes\" to \"no\"."));
    assertThat(listRequirements(inspectConfiguration("")))
        .hasSize(3)
        .allMatch(text -> text.endsWith("files in server, beside the capture."));
  }

  @Tag("extended")
  @Test
  void logOnATmpfsIsRefused() {
    parameters.put("dir", "/dev/shm/redis");

    assertThatThrownBy(() -> inspectWithFile(FILE, ""))
        .hasMessageContaining("dir of a is on a tmpfs");
  }

  @Tag("extended")
  @Test
  void sentinelFileKeepsItsChecksAndTheOptionsThatAreNotCaptured() throws IOException {
    sentinel = createSentinel("slave");
    String lines =
        """
        sentinel monitor other 192.0.2.2 6379 1
        sentinel monitor shop 192.0.2.1 6379 1
        sentinel master-reboot-down-after-period shop 900
        sentinel auth-pass shop first
        """;
    Files.writeString(directory.resolve("sentinel.conf"), lines);
    String fields = ", failover_tool: sentinel.conf";
    String manager = "failover.manager=sentinel-quorum";

    assertThat(
            inspectWithFile(FILE + "requirepass first\nmasterauth first", fields, manager)
                .nodes()
                .get("database-1")
                .lines())
        .contains("sentinel quorum 2", "sentinel master-reboot-down-after-period 900");
    assertThatThrownBy(
            () -> inspectWithFile(FILE + "requirepass second\nmasterauth second", fields, manager))
        .hasMessageContaining("sentinel auth-pass");
  }

  private ConfigurationInspection inspectWithFile(
      String content, String fields, String... overrides) throws IOException {
    Files.writeString(directory.resolve("redis.conf"), content);
    String version =
        new RedisCapturer().queryProgramVersion(type, LocalConfiguration.load(null)).strip();
    return inspectCapture(describeCluster(version), "server: redis.conf" + fields, overrides);
  }

  private static SentinelCapture createSentinel(String replicaFlags) {
    return new SentinelCapture(
        Map.of(
            "name",
            "shop",
            "flags",
            "master",
            "quorum",
            "2",
            "down-after-milliseconds",
            "3000",
            "failover-timeout",
            "9000",
            "parallel-syncs",
            "1"),
        List.of(
            Map.of("runid", "b", "flags", replicaFlags), Map.of("runid", "c", "flags", "slave")));
  }

  /** The first of two equal fields counts. */
  private Report describeCluster(String version) throws IOException {
    String replicaRole =
        "role:slave\r\nmaster_host:a\r\nmaster_link_status:up\r\nconnected_slaves:0\r\n";
    List<String> sections =
        List.of("role:master\r\nconnected_slaves:2\r\n", replicaFields + replicaRole, replicaRole);
    List<CapturedServer> servers = new ArrayList<>();
    for (String section : sections) {
      String name = "abc".substring(servers.size(), servers.size() + 1);
      Map<String, String> nodeParameters = new HashMap<>(parameters);
      if (name.equals("b")) {
        nodeParameters.putAll(replicaParameters);
      }
      servers.add(
          CapturedServer.parseReplies(
              name,
              "# Server\r\nredis_version:"
                  + version
                  + "\r\nrun_id:"
                  + name
                  + "\r\n\r\n# Replication\r\n"
                  + section
                  + "master_replid:1f\r\n\r\n# Persistence\r\naof_enabled:1\r\n",
              nodeParameters));
    }
    return RedisCapturer.describeCluster(servers, sentinel);
  }

  /** Inspects a configuration with the capture of {@code report}, and further {@code fields}. */
  private ConfigurationInspection inspectCapture(Report report, String fields, String... overrides)
      throws IOException {
    ClusterCapture capture =
        new ClusterCapture(
            ClusterCapture.VERSION,
            type,
            "2027-01-31T00:00:00Z",
            report.nodes(),
            report.outsidePeers(),
            report.commitOverrides(),
            report.unsupported(),
            report.unreproduced(),
            report.tmpfsSettings());
    Files.writeString(directory.resolve("capture.json"), capture.formatFile());
    return inspectConfiguration(fields, overrides);
  }

  private ConfigurationInspection inspectConfiguration(String fields, String... overrides)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("local.yaml"),
            "configurations: {own: {capture: capture.json, " + fields + "}}");
    List<String> settings =
        new ArrayList<>(
            List.of(
                "database.type=" + type,
                "database.configuration=own",
                "replication.mode=semi-sync"));
    settings.addAll(List.of(overrides));
    return Adapters.inspectConfiguration(
        SettingsLoader.load(null, settings, 2), LocalConfiguration.load(file));
  }

  private static List<String> listRequirements(ConfigurationInspection inspection) {
    return inspection.missingInputs().stream().map(MissingInput::formatRequirement).toList();
  }
}
