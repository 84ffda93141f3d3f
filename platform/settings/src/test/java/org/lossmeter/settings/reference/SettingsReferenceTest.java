package org.lossmeter.settings.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** Checks {@code reference.yaml} against the readers, and the generated files against it. */
class SettingsReferenceTest {
  private static final Path DOCS = Path.of("../../docs");

  private static final int MAX_LINE_LENGTH = 200;

  /** Each setting applies in one of these. */
  private static final List<List<String>> CONTEXTS =
      List.of(
          List.of(),
          List.of(
              "database.type=routed", "load={workload: transfer, application: a, clients: 1000}"));

  private final SettingsReference reference = SettingsReference.load();

  SettingsReferenceTest() throws IOException {}

  @Test
  void manualHasTheGeneratedTables() throws IOException {
    Path page = DOCS.resolve("configuration.md");

    assertGenerated(page, TableGenerator.replaceTables(Files.readString(page), reference));
  }

  @ParameterizedTest
  @ValueSource(strings = {"trial", "campaign", "local"})
  void schemaIsTheGeneratedOne(String kind) throws IOException {
    assertGenerated(
        DOCS.resolve("schemas/" + kind + ".json"),
        formatJson(SchemaGenerator.generateSchema(reference, kind), "") + "\n");
  }

  @Test
  void readerKnowsEachTrialSetting() {
    assertThat(reference.listRows(SettingsReference.TRIAL_SECTIONS).fieldNames())
        .toIterable()
        .allSatisfy(
            name ->
                assertThat(listErrors(name + "=1"))
                    .noneMatch(error -> error.contains("unknown setting")));
  }

  @Test
  void readerHasTheLimitsAndChoicesOfEachTrialSetting() {
    reference
        .listRows(SettingsReference.TRIAL_SECTIONS)
        .forEachEntry(
            (name, row) -> {
              JsonNode type = row.required("type");
              (type.isArray() ? type.valueStream() : Stream.of(type))
                  .forEach(alternative -> assertReaderHasType(name, alternative.asText()));
            });
  }

  @Test
  void readerHasEachLiteralDefault() {
    TrialSettings defaults = SettingsLoader.load(null, List.of("seed=1"), 8);
    reference
        .listRows(SettingsReference.TRIAL_SECTIONS)
        .forEachEntry(
            (name, row) -> {
              String text = row.path("default").asText();
              String override = name + "=" + text.replaceAll("[`,]", "");
              if (text.matches("`[^`]+`|[\\d,.]+") && listErrors(override).get(0).isEmpty()) {
                assertThat(SettingsLoader.load(null, List.of("seed=1", override), 8))
                    .as(override)
                    .isEqualTo(defaults);
              }
            });
  }

  @Test
  void listsEachLocalName() {
    assertThat(
            reference
                .listRows(List.of("local"))
                .propertyStream()
                .map(row -> row.getKey().replace("_", "")))
        .usingElementComparator(String.CASE_INSENSITIVE_ORDER)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(LocalConfiguration.class.getRecordComponents())
                .map(component -> component.getName())
                .toList());
  }

  private static void assertReaderHasType(String name, String type) {
    String[] words = type.split(" ", -1);
    if (words.length == 3 && words[0].matches("integer|decimal|duration")) {
      String excessiveValue = words[0].equals("duration") ? "9999h" : "99999999999";
      String maximum =
          words[0].equals("decimal") ? String.valueOf(Double.parseDouble(words[2])) : words[2];
      assertThat(listErrors(name + "=" + excessiveValue))
          .as(name)
          .anyMatch(error -> error.endsWith(" from " + words[1] + " to " + maximum));
    } else if (words[0].equals("enum")) {
      String choices = String.join(", ", SettingsReference.listChoices(type));
      assertThat(listErrors(name + "=other"))
          .as(name)
          .anyMatch(error -> error.endsWith("one of " + choices));
    } else if (words[0].equals("boolean")) {
      assertThat(listErrors(name + "=other"))
          .as(name)
          .anyMatch(error -> error.endsWith("true or false"));
    }
  }

  /** Returns the error that {@code override} causes in each context, or an empty string. */
  private static List<String> listErrors(String override) {
    return CONTEXTS.stream()
        .map(
            context -> {
              try {
                SettingsLoader.load(
                    null, Stream.concat(context.stream(), Stream.of(override)).toList(), 8);
                return "";
              } catch (UsageException e) {
                return String.valueOf(e.getMessage());
              }
            })
        .toList();
  }

  private static void assertGenerated(Path file, String expectedText) throws IOException {
    if (System.getProperty("reference.update") != null) {
      Files.writeString(file, expectedText);
    }
    assertThat(Files.readString(file).equals(expectedText))
        .as(
            "%s is generated from platform/settings/reference.yaml, whose header has the command",
            file)
        .isTrue();
  }

  /** Puts each setting and each short object on one line, so that diffs and merges stay small. */
  private static String formatJson(JsonNode node, String indent) {
    if (!node.isObject()
        || node.has("description")
        || node.toString().length() <= MAX_LINE_LENGTH) {
      return node.toString();
    }
    return node.propertyStream()
        .map(
            entry ->
                indent
                    + "  "
                    + Json.getMapper().getNodeFactory().textNode(entry.getKey())
                    + ": "
                    + formatJson(entry.getValue(), indent + "  "))
        .collect(Collectors.joining(",\n", "{\n", "\n" + indent + "}"));
  }
}
