package org.lossmeter.adapters.mysql;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;

/** Installs the zone that {@code default_time_zone} names. A new server's zone tables are empty. */
final class NamedTimeZone {
  /** The servers store transitions up to this time. */
  private static final Instant END_OF_TRANSITIONS = Instant.ofEpochSecond(Integer.MAX_VALUE);

  private NamedTimeZone() {}

  /** Is empty for an offset or the system's zone. Throws for a name that no zone has. */
  static Optional<ZoneId> findZone(ServerVariables variables) {
    String name = getName(variables);
    if (name.matches("(?i)OFF|SYSTEM|[+-]\\d\\d?:\\d\\d?")) {
      return Optional.empty();
    }
    String id = name.replaceFirst("^(posix|right)/", "");
    return Optional.of(
        Stream.concat(ZoneId.getAvailableZoneIds().stream(), Stream.of("EST", "MST", "HST"))
            .filter(id::equalsIgnoreCase)
            .map(match -> ZoneId.of(match, ZoneId.SHORT_IDS))
            .findFirst()
            .orElseThrow(
                () ->
                    new UsageException(
                        "default_time_zone is \"" + name + "\", which is no known time zone")));
  }

  /** Returns the part of the install script that stores the zone, or the empty string. */
  static String formatScript(ServerVariables variables) {
    Optional<ZoneRules> rules = findZone(variables).map(ZoneId::getRules);
    if (rules.isEmpty()) {
      return "";
    }
    StringBuilder script =
        new StringBuilder(
            "INSERT INTO mysql.time_zone VALUES (1, 'N');\nINSERT INTO mysql.time_zone_name VALUES ('%s', 1);\n"
                .formatted(getName(variables)));
    List<ZoneOffset> types = new ArrayList<>();
    Instant time = Instant.EPOCH;
    while (time.isBefore(END_OF_TRANSITIONS)) {
      ZoneOffset offset = rules.get().getOffset(time);
      if (!types.contains(offset)) {
        script.append(
            "INSERT INTO mysql.time_zone_transition_type VALUES (1, %s, %s, 0, '');\n"
                .formatted(types.size(), offset.getTotalSeconds()));
        types.add(offset);
      }
      script.append(
          "INSERT INTO mysql.time_zone_transition VALUES (1, %s, %s);\n"
              .formatted(time.getEpochSecond(), types.indexOf(offset)));
      ZoneOffsetTransition next = rules.get().nextTransition(time);
      time = next == null ? END_OF_TRANSITIONS : next.getInstant();
    }
    return script.toString();
  }

  private static String getName(ServerVariables variables) {
    return variables.getText("default_time_zone");
  }
}
