package org.lossmeter.settings.yaml;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.reader.UnicodeReader;
import org.yaml.snakeyaml.resolver.Resolver;

/** Parses YAML into nodes. It constructs no objects, and SnakeYAML limits depth and aliases. */
public final class YamlFile {
  private static final int MAX_FILE_BYTES = 3_000_000;

  /** Matches U+00A0 before the first comment or quote of a line. */
  private static final Pattern NO_BREAK_SPACE =
      Pattern.compile("(?<![^\\r\\n])[^#\"'\\r\\n]*\\xA0");

  private YamlFile() {}

  public static Value readFile(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new UsageException(file + " exceeds the limit of " + MAX_FILE_BYTES + " bytes");
      }
      StringWriter text = new StringWriter();
      new UnicodeReader(new ByteArrayInputStream(bytes)).transferTo(text);
      checkText(file, text.toString());
      Value document = parseText("", file.toString(), text.toString());
      if (document.node() instanceof MappingNode mapping) {
        // Editors find the schema of a JSON file by this entry.
        mapping
            .getValue()
            .removeIf(
                entry ->
                    entry.getKeyNode() instanceof ScalarNode key
                        && key.getValue().equals("$schema"));
      }
      return document;
    } catch (CharacterCodingException e) {
      throw new UsageException(file + " is not encoded in UTF-8", e);
    } catch (IOException e) {
      throw new UsageException(
          "Cannot read "
              + file
              + ": "
              + (Files.exists(file) ? e.getMessage() : "there is no such file"),
          e);
    }
  }

  /** Refuses mistakes that the parser would accept or report under another cause. */
  private static void checkText(Path file, String text) {
    if (text.isBlank()) {
      throw new UsageException(file + " is empty");
    }
    Matcher space = NO_BREAK_SPACE.matcher(text);
    if (space.find()) {
      long lineNumber = text.substring(0, space.end()).lines().count();
      throw new UsageException(
          file
              + ", line "
              + lineNumber
              + ": replace the no-break space (U+00A0) with an ordinary space");
    }
  }

  /**
   * Parses a {@code KEY=VALUE} argument. VALUE is YAML if it starts with a bracket, a brace or a
   * quote. Otherwise it is literal text, so that {@code #} and {@code *} need no quoting.
   */
  public static Value parseOverride(String override) {
    String[] parts = override.split("=", 2);
    if (parts.length != 2 || parts[0].isBlank()) {
      throw new UsageException("--set expects KEY=VALUE, got \"" + override + "\"");
    }
    String name = parts[0].strip();
    String text = parts[1].strip();
    if (text.matches("(?s)[\\[{\"'].*")) {
      return parseText(name, Value.COMMAND_LINE, text);
    }
    return new Value(
        name, Value.COMMAND_LINE, new ScalarNode(Tag.STR, text, null, null, ScalarStyle.PLAIN));
  }

  /** {@code source} and {@code name} identify the text in error messages. */
  public static Value parseText(String name, String source, String text) {
    LoaderOptions options = new LoaderOptions();
    options.setMergeOnCompose(true);
    try {
      Node node = new AcyclicComposer(new StringReader(text), options).getSingleNode();
      return node == null ? parseText(name, source, "---") : new Value(name, source, node);
    } catch (YAMLException e) {
      throw new UsageException(
          (source + " " + name).strip() + " is not valid YAML: " + describeError(e));
    }
  }

  /**
   * Omits the parser's quotation of a line, alias, tag or escape sequence, which may be a hook's
   * password.
   */
  private static String describeError(YAMLException error) {
    if (!(error instanceof MarkedYAMLException marked)) {
      return String.valueOf(error.getMessage());
    }
    String context =
        marked.getContext() == null
            ? ""
            : marked.getContext() + formatPosition(marked.getContextMark()) + ", ";
    return context
        + marked
            .getProblem()
            .replaceFirst("(?s)(, but found)?: .*|(?<=tag handle) .*", "")
            .replaceFirst("(?<=undefined alias) .*", " (quote text that starts with *)")
        + formatPosition(marked.getProblemMark());
  }

  private static String formatPosition(@Nullable Mark mark) {
    return mark == null
        ? ""
        : " at line " + (mark.getLine() + 1) + ", column " + (mark.getColumn() + 1);
  }

  /**
   * Refuses an alias inside its own anchor, on which SnakeYAML's merge of {@code <<} never ends.
   */
  private static final class AcyclicComposer extends Composer {
    AcyclicComposer(Reader reader, LoaderOptions options) {
      super(new ParserImpl(new StreamReader(reader), options), new Resolver(), options);
    }

    @Override
    protected Node composeValueNode(MappingNode mapping) {
      Node value = super.composeValueNode(mapping);
      if (mapping.isTwoStepsConstruction() || value.isTwoStepsConstruction()) {
        throw new YAMLException(
            "the mapping at line " + (mapping.getStartMark().getLine() + 1) + " contains itself");
      }
      return value;
    }
  }
}
