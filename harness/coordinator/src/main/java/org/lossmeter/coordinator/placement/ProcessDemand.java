package org.lossmeter.coordinator.placement;

import java.util.List;
import org.lossmeter.settings.Role;

/**
 * One process of a trial and the resources to reserve for it.
 *
 * @param number the process's number within its role, from 1
 * @param primaryMillicores the part of {@code resources} that a database node needs only as primary
 * @param node the processes of one node share a machine
 */
public record ProcessDemand(
    Role role, int number, Resources resources, long primaryMillicores, String name, String node) {
  /** Creates the demand of a process with its role's default name that is a node of its own. */
  public ProcessDemand(Role role, int number, Resources resources, long primaryMillicores) {
    this(
        role,
        number,
        resources,
        primaryMillicores,
        role.formatName(number),
        role.formatName(number));
  }

  /** Of the database nodes that share a machine, only one is the primary at any time. */
  ProcessDemand discountReplica(List<ProcessDemand> colocated) {
    if (primaryMillicores == 0
        || colocated.isEmpty()
        || colocated.stream().noneMatch(other -> other.role == role)) {
      return this;
    }
    return new ProcessDemand(
        role, number, resources.minus(new Resources(primaryMillicores, 0, 0)), 0, name, node);
  }

  public String getName() {
    return name;
  }
}
