package org.lossmeter.settings;

import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.topology.Link;
import org.lossmeter.settings.topology.ProcessSpec;

/**
 * Where one process runs and listens.
 *
 * @param address the address of its main port
 * @param ports the addresses of its other ports, by name
 */
public record ProcessPlan(
    String name,
    Role role,
    int number,
    Endpoint agent,
    Endpoint address,
    Map<String, Endpoint> ports) {
  public ProcessPlan(String name, Role role, int number, Endpoint agent, Endpoint address) {
    this(name, role, number, agent, address, Map.of());
  }

  /** Takes one of {@code addresses} for each port of {@code process}. */
  public static ProcessPlan of(ProcessSpec process, Endpoint agent, Supplier<Endpoint> addresses) {
    return new ProcessPlan(
        process.name(),
        process.role(),
        process.number(),
        agent,
        addresses.get(),
        process.ports().stream().collect(Collectors.toMap(port -> port, port -> addresses.get())));
  }

  /** Returns {@link Link#ADMIN_PORT} if the process has that port, and otherwise the main one. */
  public String selectAdminPort() {
    return ports.containsKey(Link.ADMIN_PORT) ? Link.ADMIN_PORT : Link.MAIN_PORT;
  }

  public Endpoint resolvePort(String port) {
    return port.equals(Link.MAIN_PORT)
        ? address
        : Objects.requireNonNull(ports.get(port), () -> name + " has no port " + port);
  }
}
