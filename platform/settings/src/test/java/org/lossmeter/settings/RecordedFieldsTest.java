package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.settings.reference.Schemas;

/** The {@code settings} of a recording are a valid input file. */
class RecordedFieldsTest {
  private static final ReplicationResolver RESOLVER =
      stated ->
          new ReplicationResolver.Resolution(
              stated.replication().withObserved(5, 2, Duration.ofSeconds(10), AckPoint.RECEIVE),
              "my.cnf, line 3",
              null,
              new ServerSizes(1 << 30, 1 << 20),
              List.of("mysqld-auto.cnf"),
              stated.failover().tool() == null
                  ? null
                  : new ToolDefinition("0f", "5.3", true, false));

  /** Together, these make every optional property appear. */
  private static final List<List<String>> OVERRIDES =
      List.of(
          List.of(
              "database={type: routed, nodes: 5, tls: true, configuration: production, binaries: [old, old, old, next, next], upgrade_binaries: next}",
              "failover.toggle_semi_sync=true",
              "conditions={sites: {east: [database-1, database-2, database-3], west: [database-4, database-5]}, site_latency: 5ms}",
              "load={rate: saturate, workload: transfer, retries: 2, on_timeout: close, tap: 'a:1'}",
              "fault={type: one-way-partition, direction: inbound, duration: 5s, at: 1s}"),
          List.of(
              "database={type: routed, nodes: 5, log_retention_bytes: 1000}",
              "failover.tool=ours",
              "load={writes: 100000000, sql: orders, application: payments, wait_for_fsync: true}",
              "fault={type: pause, count: 3, varied: true, replay_round: 2}"),
          List.of(
              "database={cluster: staging, nodes: 5, endpoint: router}",
              "fault.steps={action: external, target: primary}"));

  @TempDir Path directory;

  @Test
  void everySerializedPropertyReloads() throws IOException {
    List<JsonNode> trees = new ArrayList<>();
    for (List<String> overrides : OVERRIDES) {
      TrialSettings settings = SettingsLoader.load(null, overrides, 8, RESOLVER);

      assertThat(reloadSettings(settings)).isEqualTo(settings);
      JsonNode tree = Json.getMapper().valueToTree(settings);
      assertThat(Schemas.listErrors("trial", tree)).as("names that reference.yaml lacks").isEmpty();
      trees.add(tree);
    }

    for (RecordComponent group : TrialSettings.class.getRecordComponents()) {
      if (group.getType().isRecord()) {
        assertThat(listPropertyNames(group.getType()))
            .as("the properties of %s that OVERRIDES must cover", group.getName())
            .isNotEmpty()
            .allMatch(
                name -> trees.stream().anyMatch(tree -> tree.path(group.getName()).has(name)));
      }
    }
  }

  @Test
  void statedRateReplacesARecordedAutoRate() throws IOException {
    TrialSettings settings =
        SettingsLoader.load(null, List.of("database.nodes=5", "load.rate=auto"), 8, RESOLVER);

    assertThat(reloadSettings(settings, "load.rate=500")).isEqualTo(settings.withRate(500));
  }

  private TrialSettings reloadSettings(TrialSettings settings, String... overrides)
      throws IOException {
    Path file = Files.write(directory.resolve("settings.json"), Json.toBytes(settings));
    return SettingsLoader.load(file, List.of(overrides), 1, RESOLVER);
  }

  private static List<String> listPropertyNames(Class<?> type) {
    return Json.getMapper()
        .getSerializationConfig()
        .introspect(Json.getMapper().constructType(type))
        .findProperties()
        .stream()
        .map(BeanPropertyDefinition::getName)
        .toList();
  }
}
