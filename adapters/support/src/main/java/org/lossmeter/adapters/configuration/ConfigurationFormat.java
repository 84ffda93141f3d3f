package org.lossmeter.adapters.configuration;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ConfigurationFiles;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.ServerActions;

/**
 * The syntax of one database's configuration files, and the settings that lossmeter keeps from its
 * servers.
 */
public abstract class ConfigurationFormat {
  private static final String UNSUPPORTED =
      "has a value that started servers cannot run; attach such a cluster with database.cluster";
  private static final Pattern SECRET_NAME =
      Pattern.compile("pass|pwd|secret|auth|credential|token$");

  /** Finds an absolute path, a parent directory, a URL or a password in any value. */
  private static final Pattern EXTERNAL_VALUE =
      Pattern.compile("(?i)(^|[\\s,;:=\"'~])/\\S|\\.\\.|password");

  /** Returns the directives of one file in order, with those of its included files. */
  protected List<Directive> parseLines(List<SourceLine> lines) {
    return List.of();
  }

  /** Returns the directives of the failover tool's {@code files}, which override the server's. */
  protected List<Directive> parseToolFiles(List<String> files) {
    return List.of();
  }

  /** Returns the canonical spelling of {@code name}. */
  public abstract String normalizeName(String name);

  /**
   * Returns whether the canonical {@code name} sets an address, a path, an identity, a role or code
   * to run.
   */
  protected abstract boolean isReserved(String name);

  /**
   * Returns whether lossmeter cannot measure a server with this setting, and must not override it
   * either.
   */
  protected boolean isUnsupported(String name, String value) {
    return false;
  }

  /**
   * Returns the characters besides letters, digits and underscores that a value from the network
   * may have.
   */
  protected String getValuePunctuation() {
    return " .,:=+%@/-";
  }

  /** See {@link org.lossmeter.settings.topology.DatabaseType#findSettingProblem}. */
  public final Optional<String> findProblem(String name, String value) {
    if (!name.matches("[A-Za-z][\\w-]*") || isOverridden(normalizeName(name), value)) {
      return Optional.of(
          "is refused: it may set an address, a path, an identity, a role, a secret or code to run");
    }
    if (!value.matches("[\\w" + Pattern.quote(getValuePunctuation()) + "]{0,500}")) {
      return Optional.of(
          "may contain only letters, digits and \"_"
              + getValuePunctuation()
              + "\", up to 500 characters");
    }
    return isUnsupported(normalizeName(name), value) ? Optional.of(UNSUPPORTED) : Optional.empty();
  }

  /**
   * Throws unless every entry of {@code database.settings} is harmless. An agent receives them over
   * the network.
   */
  public final SortedMap<String, String> normalizeSettings(TrialSettings settings) {
    SortedMap<String, String> normalized = new TreeMap<>();
    List<String> errors = new ArrayList<>();
    settings
        .database()
        .settings()
        .forEach(
            (name, value) -> {
              findProblem(name, value)
                  .ifPresent(problem -> errors.add("database.settings." + name + " " + problem));
              normalized.put(normalizeName(name), value);
            });
    UsageException.throwIfAny(errors);
    return normalized;
  }

  /** Returns the canonical names that the fault's {@code change-setting} steps may set. */
  public final List<String> listChangedNames(TrialSettings settings) {
    return settings.fault().steps().stream()
        .flatMap(step -> step.findParameters(ServerActions.ChangeSetting.class).stream())
        .filter(change -> findProblem(change.setting(), change.value()).isEmpty())
        .map(change -> normalizeName(change.setting()))
        .distinct()
        .toList();
  }

  /**
   * Reads the server files of {@code node}. Without {@code database.configuration}, there are none.
   */
  public final ServerFiles readFiles(ProcessConfiguration node) {
    return readFiles(node.plan().settings(), ServerPrograms.loadConfiguration(node), node.name());
  }

  /** Returns the files of each node, or nothing without {@code database.configuration}. */
  public final List<ServerFiles> readAllFiles(TrialSettings settings, LocalConfiguration machine) {
    return settings.describeTopology().listNames(Role.DATABASE).stream()
        .map(node -> readFiles(settings, machine, node))
        .filter(ServerFiles::configured)
        .toList();
  }

  private ServerFiles readFiles(TrialSettings settings, LocalConfiguration machine, String node) {
    SortedMap<String, String> overrides = normalizeSettings(settings);
    List<Directive> applied = new ArrayList<>();
    List<Directive> overridden = new ArrayList<>();
    ConfigurationFiles paths = machine.findFiles(settings, node);
    List<Directive> directives = new ArrayList<>();
    paths
        .server()
        .forEach(file -> directives.addAll(parseLines(SourceLine.readLines(Path.of(file), 0))));
    directives.addAll(parseToolFiles(paths.failoverTool()));
    for (Directive directive : directives) {
      boolean replaced =
          overrides.containsKey(directive.name())
              || isOverridden(directive.name(), directive.value());
      (replaced ? overridden : applied).add(directive);
    }
    ServerFiles files =
        new ServerFiles(
            settings.database().configuration() != null, applied, overridden, overrides);
    UsageException.throwIfAny(
        files.indexDirectives().values().stream()
            .filter(directive -> isUnsupported(directive.name(), directive.value()))
            .map(
                directive ->
                    directive.source().formatLocation()
                        + ": "
                        + directive.name()
                        + " "
                        + UNSUPPORTED)
            .toList());
    return files;
  }

  /** Returns whether a setting with the canonical {@code name} could reach outside the trial. */
  public final boolean isOverridden(String name, String value) {
    // A name with a dot belongs to an extension, and none is loaded.
    return isReserved(name)
        || name.contains(".")
        || SECRET_NAME.matcher(name).find()
        || EXTERNAL_VALUE.matcher(value).find();
  }
}
