package org.lossmeter.adapters.postgresql;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ConfigurationFiles;

/** A file that several nodes find unlisted, although only one server reads it. */
final class SharedAlteredFile {
  private static final Set<String> STANDBY_IDENTITY =
      Set.of("cluster_name", "primary_conninfo", "primary_slot_name");

  static final Set<String> DURABILITY_PARAMETERS =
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
      String file, List<Parameter> parameters, List<UserConfiguration> nodes) {
    List<Parameter> selected = new ArrayList<>();
    for (Parameter parameter : parameters) {
      boolean differs =
          nodes.stream().map(node -> node.getValue(parameter.name())).distinct().count() > 1
              || changesSeparateNodes(file, parameter, nodes);
      if (differs && !PostgresqlFormat.INSTANCE.isIsolated(parameter.name(), parameter.value())) {
        throw createError(file, parameter);
      }
      if (!differs || !STANDBY_IDENTITY.contains(parameter.name())) {
        selected.add(parameter);
      }
    }
    return selected;
  }

  /** Throws if an unlisted postgresql.base.conf changes the durability of separate nodes. */
  static void checkBaseFiles(
      Map<String, UserConfiguration> nodes,
      Function<String, ConfigurationFiles> listedFiles,
      BiFunction<String, ServerFiles, UserConfiguration> merger) {
    Map<String, List<UserConfiguration>> nodesWithoutFile = new TreeMap<>();
    nodes.forEach(
        (name, node) -> {
          if (node.patroni() != null
              && node.patroni().baseFile() == null
              && !listedFiles.apply(name).server().containsAll(node.files().base())) {
            nodesWithoutFile
                .computeIfAbsent(node.files().base().get(0), unused -> new ArrayList<>())
                .add(merger.apply(name, node.files().removeBaseFiles()));
          }
        });
    nodes.forEach(
        (name, node) -> {
          List<Parameter> baseParameters = new ArrayList<>(node.parameters().values());
          baseParameters.removeAll(
              merger.apply(name, node.files().removeBaseFiles()).parameters().values());
          for (String file : node.files().base()) {
            for (Parameter parameter : baseParameters) {
              if (changesSeparateNodes(
                  file, parameter, nodesWithoutFile.getOrDefault(file, List.of()))) {
                throw createError(file, parameter);
              }
            }
          }
        });
  }

  /** Nodes that have files of their own are not stated to be equally durable. */
  private static boolean changesSeparateNodes(
      String file, Parameter parameter, List<UserConfiguration> nodes) {
    return DURABILITY_PARAMETERS.contains(parameter.name())
        && nodes.stream().map(node -> identifyNode(file, node)).distinct().count() > 1
        && nodes.stream()
            .anyMatch(
                node ->
                    !node.getValue(parameter.name()).equalsIgnoreCase(parameter.value())
                        && node.findParameter(parameter.name())
                            .filter(UserConfiguration::isOverride)
                            .isEmpty());
  }

  /**
   * A shared postgresql.conf implies its copied sibling {@code file}, except for a node with a
   * postgresql.conf of its own.
   */
  private static List<Object> identifyNode(String file, UserConfiguration node) {
    PatroniFile patroni = node.patroni();
    if (node.files().isCopiedSibling(file)) {
      return List.of(
          node.files().listMainFiles(),
          patroni == null ? node.files().base().get(0) : node.getStandbyName());
    }
    return List.of(node.files().base(), patroni == null ? "" : patroni.content());
  }

  private static UsageException createError(String file, Parameter parameter) {
    return new UsageException(
        "%s: %s may differ between the nodes, and this file belongs to only one; list each node's own %s, or an empty file of that name"
            .formatted(parameter.location(), parameter.name(), Path.of(file).getFileName()));
  }
}
