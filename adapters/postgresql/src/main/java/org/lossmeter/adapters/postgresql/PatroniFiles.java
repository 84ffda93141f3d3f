package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.lossmeter.adapters.configuration.Directive;
import org.lossmeter.adapters.configuration.SourceLine;
import org.lossmeter.common.UsageException;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * Reads a team's patroni.yml as directives. A server parameter keeps its name, and any other key is
 * named by its path, such as {@code patroni/bootstrap/dcs/ttl}.
 */
final class PatroniFiles {
  static final String ROOT = "patroni/";
  static final String DYNAMIC_SECTION = ROOT + "bootstrap/dcs/";

  private static final String SERVER_SECTION = ROOT + "(bootstrap/dcs/)?postgresql/";
  private static final Pattern OPEN_SECTION =
      Pattern.compile(
          ROOT
              + "(tags|bootstrap|bootstrap/dcs)/|"
              + SERVER_SECTION
              + "(parameters/|recovery_conf/)?");

  /** The other keys set an address, a path, an account or a command. */
  private static final Pattern APPLIED_NAME =
      Pattern.compile(
          ROOT
              + "(tags|bootstrap/dcs)/\\w+|"
              + SERVER_SECTION
              + "(use_pg_rewind|use_slots|remove_data_directory_on_\\w+|pg_ctl_timeout|recovery_conf/recovery_min_apply_delay)");

  private PatroniFiles() {}

  /**
   * Local parameters follow those of the dynamic configuration, over which they take precedence.
   */
  static List<Directive> parseFiles(List<String> files) {
    List<Directive> directives = new ArrayList<>();
    files.stream()
        .map(Path::of)
        .forEach(file -> addDirectives(file, ROOT, readMapping(file), directives));
    return directives.stream()
        .sorted(Comparator.comparing(directive -> !directive.name().startsWith(DYNAMIC_SECTION)))
        .map(
            directive ->
                new Directive(
                    directive.name().replaceFirst(SERVER_SECTION + "parameters/", ""),
                    directive.value(),
                    directive.source()))
        .toList();
  }

  static boolean isReserved(String name) {
    return name.contains("/") && !APPLIED_NAME.matcher(name).matches();
  }

  static boolean hasDynamicSection(Map<String, ?> values) {
    return values.keySet().stream().anyMatch(name -> name.startsWith(DYNAMIC_SECTION));
  }

  /** Returns a Boolean or a Long if YAML reads {@code text} as one, and otherwise the text. */
  static Object parseScalar(String text) {
    if (text.matches("(?i)true|false|on|off|yes|no")) {
      return text.matches("(?i)true|on|yes");
    }
    return text.matches("-?\\d{1,18}") ? Long.valueOf(text) : text;
  }

  private static void addDirectives(
      Path file, String prefix, MappingNode section, List<Directive> directives) {
    for (NodeTuple entry : section.getValue()) {
      SourceLine line =
          new SourceLine(file, entry.getKeyNode().getStartMark().getLine() + 1, "", 0);
      if (!(entry.getKeyNode() instanceof ScalarNode key) || !key.getValue().matches("[\\w.-]+")) {
        throw line.createError("expected a key of letters, digits, dots, hyphens and underscores");
      }
      String name = prefix + PostgresqlFormat.INSTANCE.normalizeName(key.getValue());
      Node value = entry.getValueNode();
      if (value instanceof MappingNode mapping && OPEN_SECTION.matcher(name + "/").matches()) {
        addDirectives(file, name + "/", mapping, directives);
      } else if (!(value instanceof ScalarNode scalar)) {
        directives.add(new Directive(name + "/*", "", line));
      } else if (!scalar.getTag().equals(Tag.NULL)) {
        directives.add(new Directive(name, scalar.getValue(), line));
      }
    }
  }

  /**
   * The parser's own message quotes the file, which may hold a secret, so only its line is kept.
   */
  @SuppressWarnings("UnusedException")
  private static MappingNode readMapping(Path file) {
    LoaderOptions options = new LoaderOptions();
    options.setMergeOnCompose(true);
    try (Reader reader = Files.newBufferedReader(file)) {
      if (new Yaml(options).compose(reader) instanceof MappingNode mapping) {
        return mapping;
      }
      throw new UsageException(file + ": expected a YAML mapping");
    } catch (MarkedYAMLException e) {
      throw new SourceLine(file, e.getProblemMark().getLine() + 1, "", 0)
          .createError("expected YAML");
    } catch (IOException | YAMLException e) {
      throw new UsageException("cannot read the configuration file " + file + ": " + e, e);
    }
  }
}
