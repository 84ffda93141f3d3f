package org.lossmeter.settings.reference;

import static org.lossmeter.settings.reference.TypeSchemas.createAnyOf;
import static org.lossmeter.settings.reference.TypeSchemas.createObject;
import static org.lossmeter.settings.reference.TypeSchemas.createRecord;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.settings.reader.FaultReader;

/** Generates one self-contained JSON Schema (draft 7), with only the definitions that it uses. */
final class SchemaGenerator {
  /** Ends a row's name if any name may follow its prefix. */
  private static final String WILDCARD = ".NAME";

  private static final String PROFILE_FIELD = "\\.(settings|faults|repeats|expect)(\\..+)?$";

  private final SettingsReference reference;
  private final ObjectNode trialRows;
  private final TypeSchemas types = new TypeSchemas(this::referToType);
  private final Map<String, JsonNode> definitions = new TreeMap<>();

  private SchemaGenerator(SettingsReference reference) {
    this.reference = reference;
    this.trialRows =
        reference.listRows(
            Stream.concat(SettingsReference.TRIAL_SECTIONS.stream(), Stream.of("recorded"))
                .toList());
  }

  /** {@code kind} is {@code trial}, {@code campaign} or {@code local}. */
  static JsonNode generateSchema(SettingsReference reference, String kind) {
    SchemaGenerator generator = new SchemaGenerator(reference);
    ObjectNode schema =
        createObject()
            .put("$schema", "http://json-schema.org/draft-07/schema#")
            .put("title", "lossmeter " + kind + " file");
    schema.setAll(
        switch (kind) {
          case "trial" -> generator.createGroup(generator.trialRows, "", "trial");
          case "campaign" -> generator.createCampaign();
          default -> generator.createFile(kind);
        });
    schema.withObjectProperty("properties").putObject("$schema").put("type", "string");
    return schema.set("definitions", Json.getMapper().valueToTree(generator.definitions));
  }

  private ObjectNode createFile(String section) {
    ObjectNode schema = createRecord();
    reference
        .listRows(List.of(section))
        .forEachEntry(
            (name, row) -> schema.withObjectProperty("properties").set(name, convertRow(row)));
    return schema;
  }

  private ObjectNode createCampaign() {
    ObjectNode schema =
        addDottedNames(createFile("campaign")).put("type", "object").put("minProperties", 1);
    return addProfilePatterns(schema, "profiles\\.");
  }

  /** Adds {@code settings.NAME} and {@code faults.NAME} to a campaign or a profile. */
  private ObjectNode addDottedNames(ObjectNode schema) {
    addMembers(schema, "settings.", listSharedRows(), "", "shared");
    addMembers(schema, "faults.", trialRows, "fault.", "trial");
    return schema;
  }

  /** A dotted name that continues after a profile's name may have any value. */
  private ObjectNode addProfilePatterns(ObjectNode schema, String prefixPattern) {
    schema
        .withObjectProperty("patternProperties")
        .<ObjectNode>set(
            "^" + prefixPattern + "(?!.+" + PROFILE_FIELD + ").", referToType("profile"))
        .put("^" + prefixPattern + ".+" + PROFILE_FIELD, true);
    return schema;
  }

  private ObjectNode listSharedRows() {
    return trialRows.deepCopy().without(List.of("seed", "fault.type", "fault.steps"));
  }

  /** Returns the mapping of the {@code rows} below {@code prefix}, in nested and dotted form. */
  private ObjectNode createGroup(ObjectNode rows, String prefix, String scope) {
    ObjectNode schema = createRecord();
    addMembers(schema, "", rows, prefix, scope);
    return schema;
  }

  /** {@code scope} distinguishes the definitions of groups that have different {@code rows}. */
  private void addMembers(
      ObjectNode schema, String keyPrefix, ObjectNode rows, String prefix, String scope) {
    rows.forEachEntry(
        (name, row) -> {
          if (!name.startsWith(prefix)) {
            return;
          }
          for (int end = name.indexOf('.', prefix.length());
              end >= 0;
              end = name.indexOf('.', end + 1)) {
            String group = name.substring(0, end);
            schema
                .withObjectProperty("properties")
                .set(
                    keyPrefix + group.substring(prefix.length()),
                    referTo(scope + "_" + group, () -> createGroup(rows, group + ".", scope)));
          }
          String key = keyPrefix + name.substring(prefix.length());
          ObjectNode value = referTo(name, () -> convertRow(row));
          if (name.endsWith(WILDCARD)) {
            String pattern = "^" + key.replace(".", "\\.").replaceFirst("NAME$", ".");
            schema.withObjectProperty("patternProperties").set(pattern, value);
          } else {
            schema.withObjectProperty("properties").set(key, value);
          }
        });
  }

  private ObjectNode convertRow(JsonNode row) {
    ObjectNode type = types.convertType(row.required("type"));
    if (!row.has("meaning")) {
      return type;
    }
    List<String> sentences = new ArrayList<>(List.of(row.get("meaning").asText()));
    if (row.path("type").toString().contains("duration ")) {
      sentences.add("Values: " + TableGenerator.describeValues(row));
    }
    if (row.has("default")) {
      sentences.add("Default: " + row.get("default").asText());
    }
    String description = String.join(". ", sentences).replaceAll("\\[([^]]*)]\\([^)]*\\)", "$1");
    // Draft 7 ignores the siblings of $ref.
    return createObject()
        .put("description", description + ".")
        .setAll(type.has("$ref") ? createAnyOf(type) : type);
  }

  private ObjectNode referToType(String name) {
    return referTo(
        name,
        () ->
            switch (name) {
              case "fault_type" -> types.createLabel(listPresets("none"));
              case "campaign_fault" ->
                  createAnyOf(
                      TypeSchemas.createChoice(listPresets("none", "all", "extended")),
                      createGroup(trialRows, "fault.", "trial").put("type", "object"));
              case "shared_settings" -> createGroup(listSharedRows(), "", "shared");
              case "profiles" -> addProfilePatterns(createRecord(), "");
              case "profile" -> addDottedNames(convertNamedType(name));
              default -> convertNamedType(name);
            });
  }

  private ObjectNode convertNamedType(String name) {
    return types.convertType(reference.sections().required("types").required(name));
  }

  private static List<String> listPresets(String... otherWords) {
    return Stream.of(
            FaultReader.PRESETS,
            FaultReader.EXTENDED_PRESETS,
            FaultReader.SITE_PRESETS,
            List.of(FaultReader.UPGRADE_PRESET),
            List.of(otherWords))
        .flatMap(List::stream)
        .toList();
  }

  private ObjectNode referTo(String name, Supplier<ObjectNode> definition) {
    // The placeholder ends the recursion of a type that contains itself.
    if (definitions.putIfAbsent(name, createObject()) == null) {
      definitions.put(name, definition.get());
    }
    return createObject().put("$ref", "#/definitions/" + name);
  }
}
