package org.lossmeter.settings.reference;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Generates the tables of docs/configuration.md. */
final class TableGenerator {
  private static final Pattern TABLE =
      Pattern.compile("(?m)^\\| (Setting|Name) \\|.*\\n(\\|.*\\n)+");

  private TableGenerator() {}

  /** Replaces the tables of {@code page}, which have the order of the reference's sections. */
  static String replaceTables(String page, SettingsReference reference) {
    List<String> tables = new ArrayList<>();
    for (String section : SettingsReference.TRIAL_SECTIONS) {
      tables.add(formatTable(reference, section, "Setting", "Default", "Values", "Meaning"));
    }
    tables.add(formatTable(reference, "campaign", "Name", "Default", "Meaning"));
    tables.add(formatTable(reference, "local", "Name", "Meaning"));
    Iterator<String> remaining = tables.iterator();
    return TABLE.matcher(page).replaceAll(match -> Matcher.quoteReplacement(remaining.next()));
  }

  static String describeValues(JsonNode row) {
    return row.has("values") ? row.get("values").asText() : describeType(row.required("type"));
  }

  private static String formatTable(
      SettingsReference reference, String section, String... columns) {
    StringBuilder table = new StringBuilder("| " + String.join(" | ", columns) + " |\n");
    table.append("|---".repeat(columns.length)).append("|\n");
    reference
        .listRows(List.of(section))
        .forEachEntry(
            (name, row) -> {
              for (String column : columns) {
                String cell =
                    switch (column) {
                      case "Default" -> row.path("default").asText();
                      case "Values" -> describeValues(row);
                      case "Meaning" -> row.required("meaning").asText();
                      default -> "`" + name + "`";
                    };
                table.append(cell.isEmpty() ? "| " : "| " + cell + " ");
              }
              table.append("|\n");
            });
    return table.toString();
  }

  private static String describeType(JsonNode type) {
    if (type.isArray()) {
      return type.valueStream().map(TableGenerator::describeType).collect(Collectors.joining(", "));
    }
    String[] words = type.asText().split(" ", -1);
    return switch (words[0]) {
      case "boolean" -> "boolean";
      case "endpoint" -> "`host:port`";
      case "integer" ->
          words.length == 2
              ? "from " + words[1]
              : String.format(
                  Locale.ROOT, "%,d to %,d", Long.parseLong(words[1]), Long.parseLong(words[2]));
      case "decimal", "duration" -> words[1] + " to " + words[2];
      case "number_choice" -> String.join(", ", SettingsReference.listChoices(type.asText()));
      case "choice", "enum", "label" ->
          "`" + String.join("`, `", SettingsReference.listChoices(type.asText())) + "`";
      default ->
          throw new IllegalArgumentException("a row with the type " + type + " needs values");
    };
  }
}
