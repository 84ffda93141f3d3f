package org.lossmeter.settings.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.settings.reference.SettingsReference.parseYaml;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.SchemaLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.reader.FaultReader;

/** The schemas and the loaders agree on valid and invalid files. */
class SchemaTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern YAML_BLOCK = Pattern.compile("(?ms)^```yaml\n(.*?)^```");

  @TempDir Path directory;

  /** The validator's jar contains the meta-schema. */
  @ParameterizedTest
  @ValueSource(strings = {"trial", "campaign", "local"})
  void conformsToTheMetaSchema(String kind) {
    assertThat(
            Schemas.FACTORY
                .getSchema(SchemaLocation.of("classpath:draft-07/schema"))
                .validate(Schemas.getSchema(kind).getSchemaNode()))
        .isEmpty();
  }

  @Test
  void acceptsEveryExampleFile() throws IOException {
    try (Stream<Path> files = Files.walk(ROOT.resolve("examples"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".yaml")))
          .isNotEmpty()
          .allSatisfy(file -> assertAccepted(Files.readString(file)));
    }
  }

  @Test
  void acceptsEveryExampleOfTheManual() throws IOException {
    try (Stream<Path> files = Files.list(ROOT.resolve("docs"))) {
      assertThat(
              Stream.concat(files, Stream.of(ROOT.resolve("README.md")))
                  .filter(page -> page.toString().endsWith(".md")))
          .isNotEmpty()
          .allSatisfy(
              page ->
                  YAML_BLOCK
                      .matcher(Files.readString(page))
                      .results()
                      .forEach(block -> assertAccepted(block.group(1))));
    }
  }

  @Test
  void acceptsTheRecordedStepsOfEveryPreset() {
    assertThat(Stream.concat(FaultReader.PRESETS.stream(), FaultReader.EXTENDED_PRESETS.stream()))
        .allSatisfy(
            preset -> {
              JsonNode settings =
                  Json.getMapper()
                      .valueToTree(
                          SettingsLoader.load(
                              null, List.of("fault.type=" + preset, "fault.count=2"), 8));
              assertThat(Schemas.listErrors("trial", settings)).isEmpty();
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          trial    | {"$schema": "trial.json", "load": {"rate": "60_000", "duration": "1.5 M"}}
          trial    | {replication.mode: SEMI_SYNC, failover: {require_quorum: "No"}, ledger: null}
          trial    | {database: {settings.a: 1, settings: {b: off}}, database.settings.c.d: text}
          trial    | {conditions.timeout_share: 2%, conditions.link_latency: 0, ledger.nodes: "5"}
          trial    | {load.payload_bytes: [8, {bytes: 100, weight: 0.5}], load.stages: {duration: 5s}}
          trial    | {load: {duration: 5s, stages: []}, fault.steps: [{name: fault, action: switchover, targets: [], peers: []}]}
          trial    | {fault.steps: [[{action: wait, duration: 1s .. 2s}], {name: fault, action: switchover}]}
          campaign | {"$schema": "campaign.json", "faults": "Kill_9"}
          campaign | {faults.type: pause, settings.load.rate: 5, settings.load: {clients: 3}}
          campaign | {faults: [pause], profiles: {a: null, b.repeats: 2, c.d: {settings.load.rate: 5}}}
          campaign | {faults: pause, profiles.a: {expect: loss}, profiles.b.settings.load.rate: 5}
          local    | {"$schema": "local.json", "hooks": {"a": "/bin/true", "b": ["sleep", 1]}}
          local    | {configurations: {a: {server: my.cnf, nodes: {database-1: {server: [b.cnf]}}}}}
          """)
  void acceptsEachSpellingThatLossmeterAccepts(String kind, String text) throws IOException {
    assertThat(loadFile(kind, text)).isNotNull();
    assertThat(Schemas.listErrors(kind, parseYaml(text))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          trial    | {lod.rate: 5}
          trial    | {load: {rat: 5}}
          trial    | {load: 5}
          trial    | {load.rate: 0}
          trial    | {load.rate: fast}
          trial    | {load.clients: 1.5}
          trial    | {load.clients: null}
          trial    | {load.duration: 30}
          trial    | {load.duration: 3 days}
          trial    | {load.duration: []}
          trial    | {load.writes: []}
          trial    | {fault.steps: [{name: fault, action: power-cut, target: primary, trigger: []}]}
          trial    | {load.tap: localhost}
          trial    | {load.stages: [{rate: 5}]}
          trial    | {load.payload_bytes: [{bytes: 20000}]}
          trial    | {ledger.nodes: 4}
          trial    | {database.tls: maybe}
          trial    | {database.calibration_loss: 0.2}
          trial    | {database.settings: {a: [1]}}
          trial    | {replication.mode: semisync}
          trial    | {fault.steps: [{action: explode, target: primary}]}
          trial    | {fault.steps: [{action: power-cut, traget: primary}]}
          trial    | {fault.steps: [{target: primary}]}
          trial    | {fault.steps: [{one_of: [{requires: luck}]}]}
          trial    | {harness_faults: [{at: 1s}]}
          trial    | [load.rate]
          campaign | {}
          campaign | {load.rate: 5}
          campaign | {faults: [kill-8]}
          campaign | {faults: [{type: pause, lenght: 1s}]}
          campaign | {repeats: 0}
          campaign | {settings: {seed: 1}}
          campaign | {settings: {fault: {type: pause}}}
          campaign | {settings.load.rate: 0}
          campaign | {profiles: {a: {expect: nothing}}}
          campaign | {profiles: {a: {replication.mode: async}}}
          campaign | {profiles.a: {settings: {replication.mod: async}}}
          local    | {hook: {a: b}}
          local    | {clusters: {a: {user: b}}}
          local    | {clusters: {a: {nodes: [b, c]}}}
          local    | {sql: {a: {setup: b}}}
          local    | {applications: {a: {command: b}}}
          local    | {configurations: {a: {nodes: {database-1: {capture: b}}}}}
          local    | {failover_tools: {a: {start: b, stopp: c}}}
          """)
  void refusesWhatLossmeterRefuses(String kind, String text) {
    assertThatThrownBy(() -> loadFile(kind, text)).isInstanceOf(UsageException.class);
    assertThat(Schemas.listErrors(kind, parseYaml(text))).isNotEmpty();
  }

  /** Inventories have no schema. Any other document conforms to the schema of its kind. */
  private static void assertAccepted(String text) {
    JsonNode document = parseYaml(text);
    if (!document.has("hosts")) {
      assertThat(
              Stream.of("trial", "campaign", "local")
                  .map(kind -> Schemas.listErrors(kind, document)))
          .as(text)
          .anyMatch(List::isEmpty);
    }
  }

  private Object loadFile(String kind, String text) throws IOException {
    Path file = Files.writeString(directory.resolve("input.yaml"), text);
    return switch (kind) {
      case "trial" -> SettingsLoader.load(file, List.of(), 8);
      case "campaign" -> CampaignLoader.load(file, 8);
      default -> LocalConfiguration.load(file);
    };
  }
}
