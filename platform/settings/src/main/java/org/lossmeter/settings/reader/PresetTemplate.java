package org.lossmeter.settings.reader;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.StringSubstitutor;
import org.lossmeter.settings.yaml.Value;
import org.lossmeter.settings.yaml.YamlFile;

/**
 * The steps of a preset, with variables for its parameters and for {@link PresetVariables}. A line
 * whose variable has no value in this trial is left out, and one with {@code each_replica} is
 * repeated for each replica.
 */
final class PresetTemplate {
  private static final String EACH_REPLICA = "${each_replica}";

  /** One round in six keeps the plain steps. */
  private static final String VARIED_LAYOUT =
      """
      plain: &plain
      %s
      fragments:
      %s
      varied: &varied
      %s
      steps:
      - one_of: [{name: plain, steps: *plain}, {weight: 5, steps: *varied}]
      """;

  private final String preset;
  private final String plainSteps;

  PresetTemplate(String preset) {
    this.preset = preset.equals(FaultReader.UPGRADE_PRESET) ? "rolling-restart" : preset;
    this.plainSteps = readResource(this.preset);
  }

  boolean usesVariable(String name) {
    return plainSteps.contains("${" + name);
  }

  Value createSteps(boolean varied, Map<String, String> parameters, PresetVariables variables) {
    String template =
        varied
            ? VARIED_LAYOUT.formatted(
                plainSteps, readResource("varied/fragments"), readResource("varied/" + preset))
            : "steps:\n" + plainSteps;
    String text =
        new StringSubstitutor(name -> parameters.getOrDefault(name, variables.findValue(name)))
            .setEnableSubstitutionInVariables(true)
            .replace(template)
            .lines()
            .flatMap(
                line ->
                    line.contains(EACH_REPLICA)
                        ? variables.getReplicas().stream()
                            .map(replica -> line.replace(EACH_REPLICA, replica))
                        : Stream.of(line))
            .filter(line -> !line.contains("${"))
            .collect(Collectors.joining("\n"));
    return Objects.requireNonNull(
        YamlFile.parseText("fault", "preset " + preset, text).asMap().get("steps"));
  }

  private static String readResource(String name) {
    try (InputStream input =
        Objects.requireNonNull(
            PresetTemplate.class.getResourceAsStream("/faults/" + name + ".yaml"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
