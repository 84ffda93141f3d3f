package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** The offset in a slot's state file of its database's OID, which is 0 for a physical slot. */
  private static final int SLOT_DATABASE_OFFSET = 80;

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

  /**
   * Returns the receivers in the archive's commands, and among the server's and Patroni's slots.
   */
  static Stream<String> listReceivers(UserConfiguration node) {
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
    node.files().dataDirectories().forEach(directory -> names.addAll(listReceiverSlots(directory)));
    return names.stream();
  }

  /** A subscriber's application_name and its slot both default to the subscription's name. */
  private static List<String> listReceiverSlots(Path dataDirectory) {
    File[] slots = dataDirectory.resolve("pg_replslot").toFile().listFiles();
    return Stream.ofNullable(slots)
        .flatMap(Arrays::stream)
        .filter(slot -> RECEIVER_NAME.matcher(slot.getName()).find() || isLogicalSlot(slot))
        .map(File::getName)
        .sorted()
        .toList();
  }

  private static boolean isLogicalSlot(File slot) {
    try (RandomAccessFile state = new RandomAccessFile(new File(slot, "state"), "r")) {
      state.seek(SLOT_DATABASE_OFFSET);
      return state.readInt() != 0;
    } catch (IOException e) {
      // A running server may be creating or dropping the slot.
      return false;
    }
  }

  private static UsageException createError(Parameter parameter, String problem) {
    return new UsageException(
        """
        %s, but %s. A receiver confirms commits that no standby has; to measure that, set \
        database.settings.synchronous_standby_names to ''. If only standbys match, list them there as "database-2" and so on"""
            .formatted(parameter.formatOrigin(), problem));
  }
}
