package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
import org.lossmeter.adapters.postgresql.CapturedServer.Sender;
import org.lossmeter.common.Json;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;

/** Changes one fact in the replies of a healthy cluster, whose nodes are a, b and c. */
class CapturedFactsTest {
  private static final String TYPE = "postgresql";
  private static final String NAMES = "synchronous_standby_names";
  private static final String FILE = NAMES + " = 'ANY 1 (*)'\n";

  /** The replies of one server. */
  private static final class Replies {
    final TreeMap<String, String> parameters = new TreeMap<>();
    final Map<String, String> sources = new HashMap<>();
    final List<String> pendingNames = new ArrayList<>();
    final Map<String, String> dataPaths = new HashMap<>();
    final List<Sender> senders = new ArrayList<>();
    final List<String> inactiveSlots = new ArrayList<>();
    boolean replayPaused;

    void setParameter(String name, String value, String source) {
      parameters.put(name, value);
      sources.put(name, source);
    }
  }

  @TempDir Path directory;
  private final List<Replies> nodes =
      List.of(createReplies("a"), createReplies("b"), createReplies("c"));
  private final Replies primary = nodes.get(0);
  private final Replies standby = nodes.get(1);
  private @Nullable PatroniCapture patroni;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void healthyClusterHasNoFinding(boolean strictPatroni) throws IOException {
    if (strictPatroni) {
      addStrictPatroni();
    }
    standby.inactiveSlots.addAll(List.of("a", "c"));

    Report report = describeCluster("15.0");

    assertThat(
            List.of(
                report.unsupported(),
                report.unreproduced(),
                report.tmpfsSettings(),
                report.outsidePeers()))
        .allMatch(List::isEmpty);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0", "true, 1"})
  void wildcardSelectsTheReceiversAndSlotsOfEveryNode(boolean strictPatroni, int nodeIndex)
      throws IOException {
    if (strictPatroni) {
      addStrictPatroni();
    }
    nodes.get(nodeIndex).senders.add(new Sender("archive", false));
    nodes.get(nodeIndex).inactiveSlots.add("nightly");

    assertThat(describeCluster("15.0").outsidePeers())
        .hasSize(2)
        .allMatch(ClusterCapture.Peer::confirmsCommits);
  }

  @Test
  void factsThatAreNotKnownToBeHarmlessRuleOutAYes() throws IOException {
    addStrictPatroni().put("later_fallback_script", "run");
    primary.setParameter(NAMES, "", "default");
    standby.setParameter("later_standby_command", "run", "postgresql.conf");
    standby.pendingNames.addAll(List.of("later_wal_quorum", "shared_buffers"));
    standby.replayPaused = true;

    assertThat(describeCluster("15.0").unreproduced())
        .satisfiesExactly(
            fact -> assertThat(fact).startsWith("b sets later_standby_command"),
            fact -> assertThat(fact).isEqualTo("b changes later_wal_quorum at its next restart"),
            fact -> assertThat(fact).isEqualTo("b has paused its replay"),
            fact -> assertThat(fact).endsWith("sets later_fallback_script"),
            fact -> assertThat(fact).contains("of a waits for 0 standbys"));
  }

  @Test
  void parametersThatTheDriverHidesAreListedAsOmitted() {
    assertThat(describeCluster("15.0").nodes().get(0).omitted()).contains("DateStyle", "TimeZone");
  }

  @Tag("extended")
  @Tag("postgresql")
  @Test
  void standbyNamesThatOverridePatroniAreRefused() throws IOException {
    addStrictPatroni();
    standby.setParameter(NAMES, "", "postgresql.auto.conf");

    assertThatThrownBy(
            () -> inspectCapture(describeInstalledCluster(), "", "failover.manager=patroni"))
        .hasMessageContaining("overrides Patroni's synchronous_mode");
  }

  @Tag("extended")
  @Tag("postgresql")
  @Test
  void patroniFileKeepsAllButItsDynamicSectionAndTags() throws IOException {
    addStrictPatroni();
    nodes.forEach(node -> node.parameters.put("synchronous_commit", "on"));
    Files.writeString(
        directory.resolve("patroni.yml"),
        """
        bootstrap: {dcs: {synchronous_node_count: 2}}
        tags: {nofailover: true}
        postgresql: {use_pg_rewind: true, parameters: {synchronous_commit: local}}
        """);

    ConfigurationInspection inspection =
        inspectCapture(
            describeInstalledCluster(), "failover_tool: patroni.yml", "failover.manager=patroni");

    assertThat(inspection.replication().countAwaitedReplicas(3)).isEqualTo(1);
    assertThat(inspection.nodes().get("database-2").lines())
        .anyMatch(line -> line.contains("use_pg_rewind"));
    assertThat(listRequirements(inspection))
        .hasSize(3)
        .allMatch(text -> text.contains("synchronous_commit from \"on\" to \"local\""));
  }

  @Tag("extended")
  @Tag("postgresql")
  @ParameterizedTest
  @CsvSource({
    "on, '', ''",
    "local, 'synchronous_commit: on', ''",
    "local, '', '\"local\"'",
    "'', '', its default"
  })
  void generatedValueIsComparedWithTheLocalAndDynamicParameters(
      String dynamicValue, String localParameters, String expectedValue) throws IOException {
    ObjectNode parameters = addStrictPatroni().withObject("/postgresql/parameters");
    if (!dynamicValue.isEmpty()) {
      parameters.put("synchronous_commit", dynamicValue);
    }
    nodes.forEach(node -> node.setParameter("synchronous_commit", "on", "postgresql.conf"));
    standby.setParameter("recovery_target_timeline", "latest", "postgresql.conf");
    Files.writeString(
        directory.resolve("patroni.yml"), "postgresql: {parameters: {" + localParameters + "}}");

    assertThat(
            listRequirements(
                inspectCapture(
                    describeInstalledCluster(),
                    "failover_tool: patroni.yml",
                    "failover.manager=patroni")))
        .hasSize(expectedValue.isEmpty() ? 0 : 3)
        .allMatch(
            text ->
                text.contains("changes synchronous_commit from \"on\" to " + expectedValue + "."));
  }

  @Tag("extended")
  @Tag("postgresql")
  @ParameterizedTest
  @CsvSource({"true, 0", "local, 3"})
  void generatedValueIsComparedWithTheDynamicParameterWithoutAFile(
      String dynamicValue, int expectedCount) throws IOException {
    addStrictPatroni().withObject("/postgresql/parameters").put("synchronous_commit", dynamicValue);
    nodes.forEach(node -> node.setParameter("synchronous_commit", "on", "postgresql.conf"));

    assertThat(
            listRequirements(
                inspectCapture(describeInstalledCluster(), "", "failover.manager=patroni")))
        .hasSize(expectedCount)
        .allMatch(text -> text.contains("for synchronous_commit") && text.contains("patroni.yml"));
  }

  @Tag("extended")
  @Tag("postgresql")
  @Test
  void nameOfNoNodeIsRefused() {
    standby.setParameter(NAMES, "ANY 1 (a, c, nightly)", "postgresql.conf");

    assertThatThrownBy(() -> inspectCapture(describeInstalledCluster(), ""))
        .hasMessageContaining("too few for nightly");
  }

  @Tag("extended")
  @Tag("postgresql")
  @Test
  void dataOnATmpfsIsRefusedInTheFilesAndInTheCapture() {
    assertThatThrownBy(() -> inspectWithFile(FILE + "data_directory = '/dev/shm/data'"))
        .hasMessageContaining("line 2: data_directory is on a tmpfs");

    standby.dataPaths.put("data_directory", "/run/data");

    assertThatThrownBy(() -> inspectCapture(describeInstalledCluster(), ""))
        .hasMessageContaining("data_directory of b is on a tmpfs");
  }

  @Tag("extended")
  @Tag("postgresql")
  @Test
  void fileThatDiffersFromTheRunningValueRulesOutAYes() throws IOException {
    primary.setParameter("fsync", "on", "postgresql.auto.conf");
    standby.setParameter("fsync", "on", "postgresql.conf");
    nodes.get(2).setParameter("fsync", "off", "postgresql.conf");

    assertThat(listRequirements(inspectWithFile(FILE + "fsync = no\nwork_mem = 9MB")))
        .singleElement()
        .asString()
        .contains("database-2 (b) changes fsync from \"on\" to \"off\"");
  }

  @Tag("extended")
  @Tag("postgresql")
  @Test
  void alteredFileThatWasNotReloadedRulesOutAYes() throws IOException {
    nodes.forEach(node -> node.setParameter(NAMES, "ANY 1 (*)", "postgresql.auto.conf"));
    Files.writeString(directory.resolve("postgresql.auto.conf"), "fsync = off");

    assertThat(listRequirements(inspectWithFile("work_mem = 9MB")))
        .hasSize(3)
        .allMatch(text -> text.contains("fsync from its default to \"off\", " + NAMES + " from"));
  }

  @Tag("extended")
  @Tag("postgresql")
  @Test
  void captureOfVersion1RunsButRulesOutAYes() throws IOException {
    assertThat(inspectWithFile(FILE).missingInputs()).isEmpty();
    Path file = directory.resolve("capture.json");
    ObjectNode capture = (ObjectNode) Json.getMapper().readTree(file.toFile());
    capture.put("capture_version", 1).remove(List.of("unreproduced", "tmpfs_settings"));
    capture.get("nodes").forEach(node -> ((ObjectNode) node).remove("origins"));
    Files.write(file, Json.toIndentedBytes(capture));

    assertThat(listRequirements(inspectConfiguration("")))
        .singleElement()
        .asString()
        .endsWith("A yes needs a new capture, taken with this release.");
  }

  @Tag("extended")
  @Tag("postgresql")
  @ParameterizedTest
  @CsvSource({
    "'ANY 1 (*)', archive, 1",
    "'ANY 1 (a, b, c)', archive, 0",
    "'ANY 1 (a, b, c)', C, 1"
  })
  void standbyNamesOfTheTrialSelectACapturedReceiver(
      String names, String receiver, int expectedCount) throws IOException {
    nodes.forEach(node -> node.setParameter(NAMES, "", "default"));
    primary.senders.add(new Sender(receiver, false));

    assertThat(
            listRequirements(
                inspectCapture(
                    describeInstalledCluster(), "", "database.settings." + NAMES + "=" + names)))
        .hasSize(expectedCount)
        .allMatch(text -> text.contains("the log receiver " + receiver));
  }

  @Tag("extended")
  @Tag("postgresql")
  @Test
  void strictModeOfTheTrialSelectsACapturedReceiver() throws IOException {
    addStrictPatroni().put("synchronous_mode_strict", false);
    primary.senders.add(new Sender("archive", false));
    String manager = "failover.manager=patroni";
    assertThat(inspectCapture(describeInstalledCluster(), "", manager).missingInputs()).isEmpty();

    assertThat(
            listRequirements(
                inspectConfiguration(
                    "", manager, "database.settings.synchronous_mode_strict=true")))
        .singleElement()
        .asString()
        .contains("the log receiver archive");
  }

  private ConfigurationInspection inspectWithFile(String content) throws IOException {
    Files.writeString(directory.resolve("postgresql.conf"), content);
    return inspectCapture(describeInstalledCluster(), "server: postgresql.conf");
  }

  /** Returns the dynamic configuration. */
  private ObjectNode addStrictPatroni() throws IOException {
    ObjectNode dynamic =
        Json.getMapper()
            .createObjectNode()
            .put("synchronous_mode", true)
            .put("synchronous_mode_strict", true);
    patroni =
        new PatroniCapture(
            dynamic,
            Json.getMapper()
                .readTree(
                    """
        [{"name": "a", "role": "leader"}, {"name": "b"}, {"name": "c"}]
        """));
    nodes.forEach(node -> node.setParameter(NAMES, "", "default"));
    primary.setParameter(NAMES, "b", "postgresql.conf");
    return dynamic;
  }

  private static Replies createReplies(String name) {
    Replies node = new Replies();
    node.setParameter("cluster_name", name, "postgresql.conf");
    node.setParameter(NAMES, "ANY 1 (*)", "postgresql.conf");
    node.parameters.put("recovery_min_apply_delay", "0");
    if (name.equals("a")) {
      node.senders.addAll(List.of(new Sender("b", true), new Sender("c", true)));
    }
    return node;
  }

  private Report describeInstalledCluster() throws IOException {
    return describeCluster(
        new PostgresqlCapturer().queryProgramVersion(TYPE, LocalConfiguration.load(null)));
  }

  private Report describeCluster(String version) {
    List<CapturedServer> servers = new ArrayList<>();
    for (Replies node : nodes) {
      servers.add(
          new CapturedServer(
              node.parameters.get("cluster_name"),
              version,
              servers.isEmpty(),
              !servers.isEmpty(),
              node.replayPaused,
              patroni != null,
              node.parameters,
              node.sources,
              node.pendingNames,
              node.dataPaths,
              node.senders,
              node.inactiveSlots,
              List.of()));
    }
    return PostgresqlCapturer.describeCluster(servers, List.of(), patroni);
  }

  /** Inspects a configuration with the capture of {@code report}, and further {@code fields}. */
  private ConfigurationInspection inspectCapture(Report report, String fields, String... overrides)
      throws IOException {
    ClusterCapture capture =
        new ClusterCapture(
            ClusterCapture.VERSION,
            TYPE,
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
        new ArrayList<>(List.of("database.type=" + TYPE, "database.configuration=own"));
    settings.addAll(List.of(overrides));
    return Adapters.inspectConfiguration(
        SettingsLoader.load(null, settings, 2), LocalConfiguration.load(file));
  }

  private static List<String> listRequirements(ConfigurationInspection inspection) {
    return inspection.missingInputs().stream().map(MissingInput::formatRequirement).toList();
  }
}
