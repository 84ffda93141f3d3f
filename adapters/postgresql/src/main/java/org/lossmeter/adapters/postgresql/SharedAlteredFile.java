package org.lossmeter.adapters.postgresql;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.lossmeter.common.UsageException;

/** A postgresql.auto.conf that several nodes find unlisted, although only one server reads it. */
final class SharedAlteredFile {
  private static final Set<String> STANDBY_IDENTITY =
      Set.of("cluster_name", "primary_conninfo", "primary_slot_name");

  private static final Set<String> DURABILITY_PARAMETERS =
      Set.of(
          ServerParameters.FSYNC,
          ServerParameters.STANDBY_NAMES,
          ServerParameters.SYNCHRONOUS_COMMIT);

  private SharedAlteredFile() {}

  /**
   * Returns the file's {@code parameters} without the identities that the nodes state themselves.
   * Throws if another would hide a difference between {@code nodes}, which are resolved without it.
   */
  static List<Parameter> selectParameters(
      List<Parameter> parameters, List<UserConfiguration> nodes) {
    List<Parameter> selected = new ArrayList<>();
    for (Parameter parameter : parameters) {
      boolean differs =
          nodes.stream().map(node -> node.getValue(parameter.name())).distinct().count() > 1
              || changesSeparateNodes(parameter, nodes);
      if (differs && !PostgresqlFormat.INSTANCE.isIsolated(parameter.name(), parameter.value())) {
        throw new UsageException(
            "%s: %s may differ between the nodes, and this file belongs to only one; list each node's own postgresql.auto.conf, or an empty file of that name"
                .formatted(parameter.location(), parameter.name()));
      }
      if (!differs || !STANDBY_IDENTITY.contains(parameter.name())) {
        selected.add(parameter);
      }
    }
    return selected;
  }

  /** Nodes that have files of their own are not stated to be equally durable. */
  private static boolean changesSeparateNodes(Parameter parameter, List<UserConfiguration> nodes) {
    return DURABILITY_PARAMETERS.contains(parameter.name())
        && nodes.stream().map(SharedAlteredFile::identifyNode).distinct().count() > 1
        && nodes.stream()
            .anyMatch(
                node ->
                    !node.getValue(parameter.name()).equalsIgnoreCase(parameter.value())
                        && node.findParameter(parameter.name())
                            .filter(UserConfiguration::isOverride)
                            .isEmpty());
  }

  /** Returns the node's Patroni name, or else its first server file. */
  private static String identifyNode(UserConfiguration node) {
    return node.patroni() == null
        ? node.files().base().stream().findFirst().orElse("")
        : node.getStandbyName();
  }
}
