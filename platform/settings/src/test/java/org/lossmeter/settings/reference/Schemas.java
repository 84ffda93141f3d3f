package org.lossmeter.settings.reference;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.JsonSchema;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion.VersionFlag;
import com.networknt.schema.ValidationMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Validates documents against the generated schemas, with an independent validator. */
public final class Schemas {
  static final JsonSchemaFactory FACTORY = JsonSchemaFactory.getInstance(VersionFlag.V7);

  private static final Map<String, JsonSchema> SCHEMAS = new ConcurrentHashMap<>();

  private Schemas() {}

  /** {@code kind} is {@code trial}, {@code campaign} or {@code local}. */
  public static List<String> listErrors(String kind, JsonNode document) {
    return getSchema(kind).validate(document).stream().map(ValidationMessage::getMessage).toList();
  }

  static JsonSchema getSchema(String kind) {
    return SCHEMAS.computeIfAbsent(kind, Schemas::compileSchema);
  }

  private static JsonSchema compileSchema(String kind) {
    try {
      return FACTORY.getSchema(SchemaGenerator.generateSchema(SettingsReference.load(), kind));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
