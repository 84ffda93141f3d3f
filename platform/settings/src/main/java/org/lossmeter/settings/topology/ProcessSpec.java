package org.lossmeter.settings.topology;

import java.util.List;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.settings.Role;

/**
 * One process of a trial, before it has a machine and addresses.
 *
 * @param number the process's number within its role, from 1
 * @param node the processes of one node share a machine and a host address
 * @param ports the names of its ports besides {@link Link#MAIN_PORT}
 * @param links the connections for which it gets a route through a link proxy
 * @param startsAfter the processes whose main ports must accept connections before its first start
 */
public record ProcessSpec(
    String name,
    Role role,
    int number,
    String node,
    List<String> ports,
    List<Link> links,
    List<String> startsAfter,
    ProcessKind kind) {
  /** Returns a process with its role's default name that is a node of its own. */
  public static ProcessSpec of(Role role, int number) {
    return of(role, number, role.formatName(number));
  }

  public static ProcessSpec of(Role role, int number, String name) {
    ProcessKind kind =
        switch (role) {
          case CONTROLLER -> ProcessKind.CONTROLLER;
          case WORKER -> ProcessKind.WORKER;
          case LEDGER -> ProcessKind.LEDGER;
          case DATABASE -> ProcessKind.DATABASE;
          case FAILOVER_MANAGER -> ProcessKind.MONITOR;
        };
    return new ProcessSpec(name, role, number, name, List.of(), List.of(), List.of(), kind);
  }

  public ProcessSpec withNode(String newNode) {
    return new ProcessSpec(name, role, number, newNode, ports, links, startsAfter, kind);
  }

  public ProcessSpec withPorts(List<String> newPorts) {
    return new ProcessSpec(name, role, number, node, newPorts, links, startsAfter, kind);
  }

  public ProcessSpec withLinks(List<Link> newLinks) {
    return new ProcessSpec(name, role, number, node, ports, newLinks, startsAfter, kind);
  }

  public ProcessSpec withStartsAfter(List<String> processes) {
    return new ProcessSpec(name, role, number, node, ports, links, processes, kind);
  }

  /**
   * A process of the failover tool is a monitor by default, and a router if workers connect to it.
   */
  public ProcessSpec withKind(ProcessKind newKind) {
    return new ProcessSpec(name, role, number, node, ports, links, startsAfter, newKind);
  }
}
