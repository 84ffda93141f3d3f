package org.lossmeter.adapters.configuration;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.ServerActions;

/** Decides which of a database's settings lossmeter passes to its servers. */
public abstract class ConfigurationFormat {

  private static final Pattern SECRET_NAME =
      Pattern.compile("pass|pwd|secret|auth|credential|token$|(access|api|private)_?key$");

  /** Finds an absolute path, a parent directory, a URL or a password in any value. */
  private static final Pattern EXTERNAL_VALUE =
      Pattern.compile("(?i)(^|[\\s,;:=\"'~])/\\S|\\.\\.|password");

  /** Returns the canonical spelling of {@code name}. */
  public abstract String normalizeName(String name);

  /**
   * Returns whether the canonical {@code name} sets an address, a path, an identity, a role or code
   * to run.
   */
  protected abstract boolean isReserved(String name);

  /**
   * Returns the characters besides letters, digits and underscores that a value from the network
   * may have.
   */
  protected String getValuePunctuation() {
    return " .,:=+%@/-";
  }

  /** See {@link org.lossmeter.settings.topology.DatabaseType#findSettingProblem}. */
  public Optional<String> findProblem(String name, String value) {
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
    return Optional.empty();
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

  /** Returns whether a setting with the canonical {@code name} could reach outside the trial. */
  public final boolean isOverridden(String name, String value) {
    // A name with a dot belongs to an extension, and none is loaded.
    return isReserved(name)
        || name.contains(".")
        || SECRET_NAME.matcher(name).find()
        || EXTERNAL_VALUE.matcher(value).find();
  }
}
