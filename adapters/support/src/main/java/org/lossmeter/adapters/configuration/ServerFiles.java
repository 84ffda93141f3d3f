package org.lossmeter.adapters.configuration;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.common.Sha256;
import org.lossmeter.common.UsageException;

/**
 * The team's configuration of one server.
 *
 * @param configured whether {@code database.configuration} is set
 * @param applied the directives that the server gets, in order; they hold no secret
 * @param overridden the directives that it does not get
 * @param overrides {@code database.settings} by canonical name
 */
public record ServerFiles(
    boolean configured,
    List<Directive> applied,
    List<Directive> overridden,
    Map<String, String> overrides) {
  /** Returns the last value of each name in {@code applied}. */
  public Map<String, String> getAppliedValues() {
    Map<String, String> values = new LinkedHashMap<>();
    applied.forEach(directive -> values.put(directive.name(), directive.value()));
    return values;
  }

  /**
   * Returns what the team's server would run with, given the {@code serverDefaults}. It may hold
   * secrets.
   */
  public SortedMap<String, String> resolveValues(Map<String, String> serverDefaults) {
    SortedMap<String, String> values = new TreeMap<>(serverDefaults);
    indexDirectives().forEach((name, directive) -> values.put(name, directive.value()));
    values.putAll(overrides);
    return values;
  }

  /**
   * Throws an error that names the origin of the conflicting value, unless {@code conflict} is
   * null.
   */
  public void refuseConflict(@Nullable SettingConflict conflict) {
    if (conflict == null) {
      return;
    }
    if (overrides.containsKey(conflict.name())) {
      throw conflict.toUsageException();
    }
    Directive directive = indexDirectives().get(conflict.name());
    throw new UsageException(
        "%s: %s is %s, so %s"
            .formatted(
                directive == null
                    ? "database.configuration leaves a server default"
                    : directive.source().formatLocation(),
                conflict.name(),
                conflict.value(),
                conflict.requirement()));
  }

  /**
   * Returns the text that {@link ServerDescription} reads back from the running server, so that a
   * result describes the files of the machine that started it. It is empty without {@code
   * database.configuration}, and needs no escaping.
   *
   * @param ownNames the settings that lossmeter gives the server
   */
  public String formatSummary(Collection<String> ownNames) {
    if (!configured) {
      return "";
    }
    String overriddenNames =
        overridden.stream()
            .map(Directive::name)
            .distinct()
            .sorted()
            .collect(Collectors.joining(" "));
    Set<String> addedNames = new TreeSet<>(ownNames);
    addedNames.removeAll(resolveValues(Map.of()).keySet());
    String content =
        applied.stream()
            .map(directive -> directive.name() + "=" + directive.value() + "\n")
            .collect(Collectors.joining("", "", overriddenNames));
    return String.join(
        ":",
        Sha256.computeHex(content.getBytes(StandardCharsets.UTF_8)).substring(0, 16),
        overriddenNames,
        String.join(" ", addedNames));
  }

  /** Returns the last directive of each name that {@code database.settings} does not replace. */
  Map<String, Directive> indexDirectives() {
    Map<String, Directive> directives = new LinkedHashMap<>();
    Stream.concat(overridden.stream(), applied.stream())
        .forEach(directive -> directives.put(directive.name(), directive));
    directives.keySet().removeAll(overrides.keySet());
    return directives;
  }
}
