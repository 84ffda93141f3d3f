package org.lossmeter.adapters.mysql;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;

/**
 * Words a fix so that it is safe to apply to a running cluster, in the printed order. With the
 * source flag and a timeout that never expires, a replica applies nothing, and a primary commits
 * nothing until a replica confirms.
 */
final class FixInstructions {
  private FixInstructions() {}

  /** {@code describeOnEveryServer} words the settings that do not depend on a server's role. */
  static String describeFix(
      Map<String, String> valuesByName,
      Function<Map<String, String>, String> describeOnEveryServer) {
    Optional<String> sourceFlag = findName(valuesByName, ServerVariables.SOURCE_ENABLED);
    Optional<String> binaryLog = findName(valuesByName, "log_bin");
    Map<String, String> common = new LinkedHashMap<>(valuesByName);
    sourceFlag.ifPresent(common::remove);
    binaryLog.ifPresent(common::remove);

    StringJoiner sentences = new StringJoiner(" ");
    sourceFlag
        .or(() -> findAffectedFlag(valuesByName))
        .ifPresent(
            name ->
                sentences.add(
                    "First make sure that %s is OFF on every replica, which would otherwise apply nothing. Have the failover tool turn it on at a promotion, and off at a demotion."
                        .formatted(name)));
    binaryLog.ifPresent(
        name ->
            sentences.add(
                "Where the binary log is off, set %s=%s.".formatted(name, valuesByName.get(name))));
    if (!common.isEmpty()) {
      sentences.add(describeOnEveryServer.apply(common));
    }
    if (findName(valuesByName, ServerVariables.REPLICA_ENABLED).isPresent()) {
      sentences.add("Then stop and start the I/O thread of each replica.");
    }
    sourceFlag.ifPresent(
        name ->
            sentences.add(
                "Last, on the primary only, set %s=%s.".formatted(name, valuesByName.get(name))));
    return sentences.toString();
  }

  /**
   * Names the source flag if the fix can make a replica that has it wait: by any variable of the
   * source's side, or by letting its applier write a binary log.
   */
  private static Optional<String> findAffectedFlag(Map<String, String> valuesByName) {
    return valuesByName.keySet().stream()
        .filter(
            name -> OptionPolicy.INSTANCE.resolveAlias(name).startsWith("rpl_semi_sync_source_"))
        .findFirst()
        .map(name -> name.replaceFirst("(?i)((source|master)[_-]).*", "$1enabled"))
        .or(
            () ->
                findName(valuesByName, ServerVariables.LOG_UPDATES)
                    .or(() -> findName(valuesByName, "log_bin"))
                    .map(name -> "the semi-sync source flag"));
  }

  /** Returns the key that sets {@code variableName}, in any spelling. */
  private static Optional<String> findName(Map<String, String> valuesByName, String variableName) {
    return valuesByName.keySet().stream()
        .filter(name -> OptionPolicy.INSTANCE.resolveAlias(name).equals(variableName))
        .findFirst();
  }
}
