package org.lossmeter.adapters.postgresql;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A value of {@code synchronous_standby_names}.
 *
 * @param method ANY or FIRST
 * @param count the number of standbys that a commit waits for
 */
record StandbyNames(String method, int count, List<String> names) {
  static final String WILDCARD = "*";
  private static final Pattern QUORUM =
      Pattern.compile("(?i)\\s*(ANY|FIRST)?\\s*(\\d{1,9})\\s*\\(");
  private static final Pattern NAME = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|[^\\s,()\"]+");

  /** The server must have accepted {@code text}. */
  static StandbyNames parseValue(String text) {
    Matcher quorum = QUORUM.matcher(text);
    boolean hasCount = quorum.lookingAt();
    List<String> names =
        NAME.matcher(hasCount ? text.substring(quorum.end()) : text)
            .results()
            .map(name -> name.group(1) == null ? name.group() : name.group(1).replace("\"\"", "\""))
            .toList();
    return hasCount
        ? new StandbyNames(
            Objects.requireNonNullElse(quorum.group(1), "FIRST").toUpperCase(Locale.ROOT),
            Integer.parseInt(quorum.group(2)),
            names)
        : new StandbyNames("FIRST", Math.min(1, names.size()), names);
  }

  String formatValue() {
    return count == 0
        ? ""
        : names.stream()
            .map(name -> '"' + name.replace("\"", "\"\"") + '"')
            .collect(Collectors.joining(", ", method + " " + count + " (", ")"));
  }

  boolean matchesStandby(String name) {
    return names.contains(WILDCARD) || names.stream().anyMatch(name::equalsIgnoreCase);
  }

  /**
   * Replaces the user's names with the trial's. Names that belong to no node stand for the unnamed
   * standbys of {@code primary}, in order. Any further name matches no standby, as in the user's
   * cluster.
   *
   * @param userNames for each node in order, the name under which its files make it replicate
   */
  StandbyNames translateNames(String primary, Map<String, String> userNames) {
    Queue<String> unnamedStandbys = listUnnamedStandbys(primary, userNames);
    List<String> translated = new ArrayList<>();
    for (String name : names) {
      List<String> nodes =
          userNames.entrySet().stream()
              .filter(entry -> hasName(entry.getKey(), entry.getValue(), name))
              .map(Map.Entry::getKey)
              .toList();
      translated.addAll(nodes);
      if (nodes.isEmpty()) {
        translated.add(
            name.equals(WILDCARD) || unnamedStandbys.isEmpty() ? name : unnamedStandbys.remove());
      }
    }
    return new StandbyNames(method, count, translated);
  }

  /**
   * Starts after {@code primary} and ends with the first node, so that whichever standby is
   * promoted first does not wait for the node that it replaced.
   */
  private Queue<String> listUnnamedStandbys(String primary, Map<String, String> userNames) {
    List<String> nodes = new ArrayList<>(userNames.keySet());
    String firstNode = nodes.get(0);
    Collections.rotate(nodes, -nodes.indexOf(primary));
    if (!primary.equals(firstNode)) {
      nodes.remove(firstNode);
      nodes.add(firstNode);
    }
    Queue<String> standbys = new ArrayDeque<>();
    for (String node : nodes.subList(1, nodes.size())) {
      String userName = Objects.requireNonNull(userNames.get(node));
      boolean shared = Collections.frequency(userNames.values(), userName) > 1;
      if (shared && names.stream().noneMatch(name -> hasName(node, userName, name))) {
        standbys.add(node);
      }
    }
    return standbys;
  }

  static boolean hasName(String node, String userName, String name) {
    return name.equalsIgnoreCase(node) || name.equalsIgnoreCase(userName);
  }
}
