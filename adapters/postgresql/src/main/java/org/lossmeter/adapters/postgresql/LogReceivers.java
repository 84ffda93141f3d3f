package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;

/**
 * Refuses a {@code synchronous_standby_names} that may select a log receiver or a subscriber. That
 * confirms commits which no standby has, whereas a trial would wait for one of its standbys.
 */
final class LogReceivers {
  /** The barman-cloud programs only archive. */
  private static final Pattern RECEIVER_NAME =
      Pattern.compile("(?i)barman(?!-cloud)|receive_?(wal|xlog)|pghoard|debezium");

  private LogReceivers() {}

  /**
   * Throws if {@code parameter} has a name that cannot stand for a node, or a wildcard although the
   * files mention a receiver.
   *
   * @param userNames for each node in order, the name under which its files make it replicate
   */
  static void refusePossibleReceivers(
      Parameter parameter, Map<String, String> userNames, Collection<UserConfiguration> nodes) {
    List<String> names = StandbyNames.parseValue(parameter.value()).names();
    List<String> receivers =
        nodes.stream().flatMap(LogReceivers::listReceivers).distinct().toList();
    List<String> unclaimed =
        names.stream()
            .filter(name -> !name.equals(StandbyNames.WILDCARD))
            .filter(
                name ->
                    userNames.entrySet().stream()
                        .noneMatch(
                            node -> StandbyNames.hasName(node.getKey(), node.getValue(), name)))
            .distinct()
            .toList();
    for (String name : unclaimed) {
      if (RECEIVER_NAME.matcher(name).find() || receivers.contains(name)) {
        throw createError(parameter, name + " looks like a log receiver");
      }
    }
    // The first primary has no primary_conninfo, so its files need not state the name it would
    // have.
    String primary = userNames.keySet().iterator().next();
    long unnamedCount =
        userNames.entrySet().stream()
            .filter(
                node ->
                    Collections.frequency(userNames.values(), node.getValue()) > 1
                        || (node.getKey().equals(primary)
                            && names.stream()
                                .noneMatch(
                                    name -> StandbyNames.hasName(primary, node.getValue(), name))))
            .count();
    if (unclaimed.size() > unnamedCount) {
      throw createError(
          parameter,
          "%d of the %d nodes have no name of their own, too few for %s"
              .formatted(unnamedCount, userNames.size(), String.join(", ", unclaimed)));
    }
    if (names.contains(StandbyNames.WILDCARD) && !receivers.isEmpty()) {
      throw createError(
          parameter,
          "* also matches the receiver " + receivers.get(0) + " that your files mention");
    }
  }

  /** Returns the receivers in the archive's commands and among Patroni's permanent slots. */
  private static Stream<String> listReceivers(UserConfiguration node) {
    List<String> names = new ArrayList<>();
    RECEIVER_NAME
        .matcher(node.getValue("archive_command") + " " + node.getValue("restore_command"))
        .results()
        .forEach(match -> names.add(match.group()));
    if (node.patroni() != null) {
      for (Map.Entry<String, JsonNode> slot : node.patroni().dynamic().path("slots").properties()) {
        if (slot.getValue().has("plugin") || RECEIVER_NAME.matcher(slot.getKey()).find()) {
          names.add(slot.getKey());
        }
      }
      names.addAll(node.patroni().dynamic().path("ignore_slots").findValuesAsText("name"));
    }
    return names.stream();
  }

  private static UsageException createError(Parameter parameter, String problem) {
    return new UsageException(
        """
        %s, but %s. A receiver confirms commits that no standby has; to measure that, set \
        database.settings.synchronous_standby_names to ''. If only standbys match, list them there as "database-2" and so on"""
            .formatted(parameter.formatOrigin(), problem));
  }
}
