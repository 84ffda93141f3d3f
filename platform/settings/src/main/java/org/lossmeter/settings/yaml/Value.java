package org.lossmeter.settings.yaml;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Labeled;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A YAML node with the name and origin that error messages need. Scalars are converted from their
 * text by the expected type, so YAML's own guesses (octal numbers, {@code no} as a boolean) never
 * apply.
 *
 * @param source a file name, or {@code --set}
 */
public record Value(String name, String source, Node node) {
  static final String COMMAND_LINE = "--set";

  /** Matches a URL, a connection string or a .pgpass line. */
  private static final Pattern CREDENTIALS =
      Pattern.compile("(?i)@|://|(pass(word)?|pwd)\\s*=|:(\\d+|\\*):[^:]+:[^:]+:");

  private static final int MAX_QUOTED_LENGTH = 80;

  public UsageException createError(String problem) {
    String location =
        source.equals(COMMAND_LINE)
            ? source
            : source + ", line " + (node.getStartMark().getLine() + 1);
    return new UsageException(location + ": " + formatName() + " " + problem);
  }

  public static boolean mayContainPassword(String text) {
    return CREDENTIALS.matcher(text).find();
  }

  private String formatName() {
    if (mayContainPassword(name)) {
      return "an entry whose key may contain a password";
    }
    return name.isEmpty() ? "the file" : name;
  }

  /** Returns a scalar with this value's name and location. */
  public Value withText(String text) {
    return new Value(
        name,
        source,
        new ScalarNode(Tag.STR, text, node.getStartMark(), node.getEndMark(), ScalarStyle.PLAIN));
  }

  public boolean isMapping() {
    return node instanceof MappingNode;
  }

  public boolean isSequence() {
    return node instanceof SequenceNode;
  }

  public boolean isEmptySequence() {
    return node instanceof SequenceNode sequence && sequence.getValue().isEmpty();
  }

  public boolean isWord(String word) {
    return node instanceof ScalarNode && asLabel().equals(word);
  }

  public String asText() {
    if (node.getTag().equals(Tag.NULL)) {
      throw createError("has no value; give one or remove the entry");
    }
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw createError("must be a single value");
  }

  /** Returns text that can name a setting, a profile or a step in tables and messages. */
  public String asName() {
    if (!asText().matches("\\P{Cc}{1,100}") || asText().isBlank()) {
      throw createMismatch("a name of 1 to 100 characters on one line");
    }
    return asText();
  }

  /** Returns the text in lowercase with hyphens. */
  public String asLabel() {
    return asText().strip().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public long asLong(long minimum, long maximum) {
    BigDecimal number =
        parseNumber(asText(), "[-+]?\\d[\\d_]{0,40}", "a whole number, such as 60000 or 60_000");
    if (number.compareTo(BigDecimal.valueOf(minimum)) < 0
        || number.compareTo(BigDecimal.valueOf(maximum)) > 0) {
      throw createMismatch("a number from " + minimum + " to " + maximum);
    }
    return number.longValueExact();
  }

  public int asInt(int minimum, int maximum) {
    return (int) asLong(minimum, maximum);
  }

  /** Accepts a decimal number or a percentage, from 0 to {@code maximum}. */
  public double asDecimal(double maximum) {
    String text = asText().strip();
    double number =
        parseNumber(
                text.replaceFirst("%$", ""),
                "\\+?(\\d[\\d_]{0,40}(\\.\\d{0,40})?|\\.\\d{1,40})([eE][-+]?\\d{1,3})?",
                "a number, such as 0.02 or 2%")
            .movePointLeft(text.endsWith("%") ? 2 : 0)
            .doubleValue();
    if (number > maximum) {
      throw createMismatch("a number from 0 to " + maximum);
    }
    return number;
  }

  public boolean asBoolean() {
    return switch (asLabel()) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw createMismatch("true or false");
    };
  }

  public Duration asDuration(Duration minimum, Duration maximum) {
    Duration duration =
        convertText(Durations::parse, "a duration with a unit, such as 250ms, 10s or 5m");
    if (duration.compareTo(minimum) < 0 || duration.compareTo(maximum) > 0) {
      throw createMismatch(
          "a duration from " + Durations.format(minimum) + " to " + Durations.format(maximum));
    }
    return duration;
  }

  /** An error never quotes the value, because a misplaced password looks like a host name. */
  public Endpoint asEndpoint() {
    String expected = "host:port, with a port from 1 to 65535";
    Endpoint endpoint;
    try {
      endpoint = Endpoint.parse(asText().strip());
    } catch (IllegalArgumentException e) {
      throw createRedactedMismatch(expected);
    }
    // No IPv6 address has this form.
    boolean isPgpassLine = endpoint.host().matches("([^:]+:){3}[^:]+");
    if (!endpoint.hasValidPort()
        || isPgpassLine
        || StringUtils.containsAny(endpoint.host(), '/', '@', '=')) {
      throw createRedactedMismatch(expected);
    }
    return endpoint;
  }

  public <T extends Labeled> T asChoice(T[] choices) {
    return Arrays.stream(choices)
        .filter(choice -> choice.getLabel().equals(asLabel()))
        .findFirst()
        .orElseThrow(
            () ->
                createMismatch(
                    "one of "
                        + Arrays.stream(choices)
                            .map(Labeled::getLabel)
                            .collect(Collectors.joining(", "))));
  }

  /** Converts each element. Anything but a sequence counts as a list of one. */
  public <T> List<T> asList(int maxSize, Function<Value, T> converter) {
    List<Node> elements =
        node instanceof SequenceNode sequence ? sequence.getValue() : List.of(node);
    if (elements.size() > maxSize) {
      throw createError("has " + elements.size() + " entries; the limit is " + maxSize);
    }
    return elements.stream()
        .map(element -> converter.apply(new Value(name, source, element)))
        .toList();
  }

  /** Returns the entries in file order. An empty value counts as an empty mapping. */
  public Map<String, Value> asMap() {
    Map<String, Value> entries = new LinkedHashMap<>();
    if (node instanceof MappingNode mapping) {
      for (NodeTuple tuple : mapping.getValue()) {
        String key = new Value(name, source, tuple.getKeyNode()).asName();
        Value value =
            new Value(name.isEmpty() ? key : name + "." + key, source, tuple.getValueNode());

        if (entries.put(key, value) != null) {
          throw value.createError("is set twice");
        }
      }
    } else if (!node.getTag().equals(Tag.NULL)) {
      throw createError("must be a mapping of names to values (name: value)");
    }
    return entries;
  }

  /** Reads a mapping with {@code reader}, and refuses any name that the reader did not ask for. */
  public <T> T asRecord(Function<Section, T> reader) {
    return new Section(asMap()).readAll(reader);
  }

  /** Quotes the value, unless it may be a connection string with credentials. */
  public UsageException createMismatch(String expected) {
    if (mayContainPassword(asText())) {
      return createRedactedMismatch(expected);
    }
    return createError(
        "is \"" + StringUtils.abbreviate(asText(), MAX_QUOTED_LENGTH) + "\"; expected " + expected);
  }

  private UsageException createRedactedMismatch(String expected) {
    return createError("is not shown because it may contain a password; expected " + expected);
  }

  private BigDecimal parseNumber(String text, String pattern, String expected) {
    if (!text.strip().matches(pattern)) {
      throw createMismatch(expected);
    }
    return new BigDecimal(text.strip().replace("_", ""));
  }

  private <T> T convertText(Function<String, T> parser, String expected) {
    String text = asText().strip();
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException | UsageException e) {
      throw createMismatch(expected);
    }
  }
}
