package org.lossmeter.settings.reference;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.lossmeter.common.Json;
import org.lossmeter.settings.Labeled;
import org.yaml.snakeyaml.Yaml;

/** The content of {@code reference.yaml}, whose header describes its syntax. */
record SettingsReference(JsonNode sections) {
  static final List<String> TRIAL_SECTIONS =
      List.of("database", "failover", "load", "ledger", "fault");

  static SettingsReference load() throws IOException {
    return new SettingsReference(parseYaml(Files.readString(Path.of("reference.yaml"))));
  }

  static JsonNode parseYaml(String text) {
    // The shared mapper would sort the rows.
    return new ObjectMapper().valueToTree(new Yaml().<Object>load(text));
  }

  /** Returns the rows of {@code sectionNames} by the setting's name. */
  ObjectNode listRows(List<String> sectionNames) {
    ObjectNode rows = Json.getMapper().createObjectNode();
    sectionNames.forEach(name -> rows.setAll((ObjectNode) sections.required(name)));
    return rows;
  }

  /**
   * Returns the words of a {@code choice}, {@code number_choice}, {@code label} or {@code enum}.
   */
  static List<String> listChoices(String type) {
    List<String> words = List.of(type.split(" ", -1));
    if (!words.get(0).equals("enum")) {
      return words.subList(1, words.size());
    }
    try {
      return Arrays.stream(
              Class.forName("org.lossmeter.settings." + words.get(1)).getEnumConstants())
          .map(constant -> ((Labeled) constant).getLabel())
          .toList();
    } catch (ClassNotFoundException e) {
      throw new IllegalArgumentException("reference.yaml names no class in the type " + type, e);
    }
  }
}
