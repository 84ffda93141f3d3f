package org.lossmeter.settings.reference;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.lossmeter.common.Json;

/**
 * Converts the types of {@code reference.yaml} to JSON Schema. lossmeter converts a scalar from its
 * text, so each type also accepts the strings that {@code Value} accepts.
 */
final class TypeSchemas {
  private static final String INTEGER = "[-+]?\\d[\\d_]*";
  private static final String DECIMAL = "\\+?(\\d[\\d_]*(\\.\\d*)?|\\.\\d+)([eE][-+]?\\d+)? ?%?";
  private static final String DURATION = "(0|\\d[\\d_]*(\\.\\d+)? ?([hHmM]|[mMuUnN]?[sS]))";

  private final Function<String, ObjectNode> namedTypeResolver;

  TypeSchemas(Function<String, ObjectNode> namedTypeResolver) {
    this.namedTypeResolver = namedTypeResolver;
  }

  ObjectNode convertType(JsonNode type) {
    if (type.isArray()) {
      return createAnyOf(type.valueStream().map(this::convertType).toArray(JsonNode[]::new));
    }
    return type.isObject() ? convertRecord(type) : convertType(type.asText());
  }

  ObjectNode convertType(String type) {
    String[] words = type.split(" ", -1);
    String argument = type.substring(words[0].length()).strip();
    return switch (words[0]) {
      case "any" -> createObject();
      case "text" -> createTyped("string", "number", "boolean");
      case "name" ->
          createTyped("string", "number", "boolean").put("minLength", 1).put("maxLength", 100);
      case "endpoint" -> createTyped("string").put("pattern", "^[^/@=]+:\\d+\\s*$");
      case "boolean" ->
          createTyped("boolean", "string")
              .put(
                  "pattern", formatWordPattern(List.of("true", "false", "yes", "no", "on", "off")));
      case "integer" -> createNumber("integer", INTEGER, words);
      case "decimal" -> createNumber("number", DECIMAL, words);
      case "duration" ->
          createTyped("string", "integer")
              .put("pattern", anchorPattern(DURATION))
              .put("minimum", 0)
              .put("maximum", 0);
      case "range" -> {
        String bound = argument.startsWith("duration") ? DURATION : INTEGER;
        yield convertType(argument)
            .put("pattern", anchorPattern(bound + "(\\s*\\.\\.\\s*" + bound + ")?"));
      }
      case "choice", "enum" -> createChoice(SettingsReference.listChoices(type));
      case "number_choice" -> {
        ObjectNode schema = createObject();
        ArrayNode values = schema.putArray("enum");
        SettingsReference.listChoices(type)
            .forEach(word -> values.add(Integer.parseInt(word)).add(word));
        yield schema;
      }
      case "label" -> createLabel(SettingsReference.listChoices(type));
      case "array" -> createTyped("array").set("items", convertType(argument));
      case "list" -> createAnyOf(convertType("array " + argument), convertType(argument));
      case "map" ->
          createTyped("object", "null").set("additionalProperties", convertType(argument));
      default -> namedTypeResolver.apply(type);
    };
  }

  /** Editors complete the words of {@code enum}, and the pattern accepts their other spellings. */
  static ObjectNode createChoice(List<String> words) {
    return createAnyOf(
        createObject().set("enum", Json.getMapper().valueToTree(words)),
        createTyped("string").put("pattern", formatWordPattern(words)));
  }

  /** Accepts any name, and suggests {@code words}. */
  ObjectNode createLabel(List<String> words) {
    return convertType("name").set("examples", Json.getMapper().valueToTree(words));
  }

  /** Returns a mapping without properties. lossmeter reads an empty value as an empty mapping. */
  static ObjectNode createRecord() {
    return createTyped("object", "null").put("additionalProperties", false);
  }

  static ObjectNode createAnyOf(JsonNode... schemas) {
    return createObject().set("anyOf", Json.getMapper().valueToTree(schemas));
  }

  static ObjectNode createObject() {
    return Json.getMapper().createObjectNode();
  }

  private ObjectNode convertRecord(JsonNode fields) {
    ObjectNode schema = createRecord();
    fields.forEachEntry(
        (field, type) -> {
          String name = field.replace("!", "");
          schema.withObjectProperty("properties").set(name, convertType(type));
          if (field.endsWith("!")) {
            schema.put("type", "object").withArrayProperty("required").add(name);
          }
        });
    return schema;
  }

  private static ObjectNode createNumber(String jsonType, String pattern, String[] words) {
    ObjectNode schema = createTyped(jsonType, "string").put("pattern", anchorPattern(pattern));
    if (words.length > 1) {
      schema.put("minimum", new BigDecimal(words[1]));
    }
    return words.length > 2 ? schema.put("maximum", new BigDecimal(words[2])) : schema;
  }

  private static ObjectNode createTyped(String... jsonTypes) {
    return createObject()
        .set(
            "type",
            Json.getMapper()
                .valueToTree(jsonTypes.length == 1 ? jsonTypes[0] : Arrays.asList(jsonTypes)));
  }

  /** JSON Schema's patterns have no flag for ignoring case. */
  private static String formatWordPattern(List<String> words) {
    return anchorPattern(
        String.join("|", words)
            .chars()
            .mapToObj(
                character ->
                    Character.isLetter(character)
                        ? "[%c%c]".formatted(character, Character.toUpperCase(character))
                        : Character.toString(character).replaceAll("[-_]", "[-_]"))
            .collect(Collectors.joining("", "(", ")")));
  }

  private static String anchorPattern(String pattern) {
    return "^\\s*" + pattern + "\\s*$";
  }
}
