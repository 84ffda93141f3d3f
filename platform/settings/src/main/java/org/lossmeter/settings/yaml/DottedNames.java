package org.lossmeter.settings.yaml;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.yaml.snakeyaml.DumperOptions.FlowStyle;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.Tag;

/** Converts entries with dotted names to nested mappings. */
public final class DottedNames {
  private DottedNames() {}

  /**
   * Like {@link Value#asMap}, but an entry whose name matches {@code dottedName} moves into the
   * mapping that group 1 names, under the name in group 2, unless its value satisfies {@code
   * keepsName}.
   */
  public static Map<String, Value> nestEntries(
      Value mapping, Pattern dottedName, Predicate<Value> keepsName) {
    Map<String, Value> entries = new LinkedHashMap<>();
    mapping
        .asMap()
        .forEach(
            (key, value) -> {
              Matcher matcher = dottedName.matcher(key);
              if (matcher.matches() && !keepsName.test(value)) {
                entries.merge(
                    matcher.group(1),
                    wrapValue(value, matcher.group(2)),
                    DottedNames::mergeMappings);
              } else {
                entries.merge(key, value, DottedNames::mergeMappings);
              }
            });
    return entries;
  }

  /** {@code key} is the end of the dotted name of {@code value}. */
  private static Value wrapValue(Value value, String key) {
    String name = value.name().substring(0, value.name().length() - key.length() - 1);
    return createMapping(name, value, Stream.of(Map.entry(key, value)));
  }

  private static Value mergeMappings(Value first, Value second) {
    return createMapping(
        first.name(),
        first,
        Stream.of(first, second).flatMap(value -> value.asMap().entrySet().stream()));
  }

  private static Value createMapping(
      String name, Value origin, Stream<Map.Entry<String, Value>> entries) {
    List<NodeTuple> tuples =
        entries
            .map(
                entry ->
                    new NodeTuple(origin.withText(entry.getKey()).node(), entry.getValue().node()))
            .toList();
    Node node = origin.node();
    return new Value(
        name,
        origin.source(),
        new MappingNode(
            Tag.MAP, true, tuples, node.getStartMark(), node.getEndMark(), FlowStyle.AUTO));
  }
}
