package org.lossmeter.agent.network;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.lossmeter.common.Endpoint;

/**
 * A namespace for each node, joined by one that routes between them. The nodes have loopback
 * addresses, so that the agent can listen on the same addresses outside. Thread-safe.
 */
final class RoutedNetwork {
  static final String HOST_PREFIX = "127.1.0.";

  static final String ROUTER_HOST = HOST_PREFIX + "254";

  /** Makes the nodes' subnet routable, while 127.0.0.1 stays local. */
  private static final String LOOPBACK_SCRIPT =
      """
      echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
      ip link set lo up
      ip address delete 127.0.0.1/8 dev lo
      ip address add 127.0.0.1/16 dev lo
      """;

  private final Namespace router;
  private final Map<String, Namespace> nodesByHost = new ConcurrentHashMap<>();

  private final List<HelperProcess> helpers = new CopyOnWriteArrayList<>();

  /** The caller must call {@link #releaseNamespaces}, also if {@link #connectNodes} fails. */
  RoutedNetwork(Path directory) throws IOException {
    router = Namespace.createNamespace(directory);
  }

  /** Creates a node for each host of {@code addresses}. Call it once. */
  void connectNodes(Collection<Endpoint> addresses) throws IOException {
    router.runCommand("sh", "-ec", LOOPBACK_SCRIPT + "echo 1 >/proc/sys/net/ipv4/ip_forward");
    Map<String, String> portsByHost =
        addresses.stream()
            .collect(
                Collectors.groupingBy(
                    Endpoint::host,
                    Collectors.mapping(
                        address -> Integer.toString(address.port()), Collectors.joining(","))));
    for (Map.Entry<String, String> entry : portsByHost.entrySet()) {
      addNode(entry.getKey(), entry.getValue());
    }
  }

  Namespace getRouter() {
    return router;
  }

  Collection<Namespace> getNodes() {
    return nodesByHost.values();
  }

  Namespace getNode(String host) {
    return Objects.requireNonNull(nodesByHost.get(host), host);
  }

  /** Starts a process that ends with the namespaces. */
  HelperProcess startHelper(ProcessBuilder builder, String description) throws IOException {
    HelperProcess helper = HelperProcess.startProcess(builder, description);
    helpers.add(helper);
    return helper;
  }

  void releaseNamespaces() {
    helpers.forEach(HelperProcess::stopProcess);
    nodesByHost.values().forEach(Namespace::releaseNamespace);
    router.releaseNamespace();
  }

  private void addNode(String host, String ports) throws IOException {
    Namespace node = router.createSibling();
    nodesByHost.put(host, node);
    router.runCommand(
        "sh",
        "-ec",
        """
        ip link add "node$1" type veth peer name eth0 netns "$1"
        ip address add "$3" peer "$2" dev "node$1" scope global
        ip link set "node$1" up
        """,
        "sh",
        Long.toString(node.getHolderPid()),
        host,
        ROUTER_HOST);
    node.runCommand(
        "sh",
        "-ec",
        LOOPBACK_SCRIPT
            + """
        echo "$1" >/proc/sys/net/ipv4/ip_local_reserved_ports
        ip address add "$2" peer "$3" dev eth0 scope global
        ip link set eth0 up
        ip route add "$4" via "$3"
        """,
        "sh",
        ports,
        host,
        ROUTER_HOST,
        HOST_PREFIX + "0/24");
  }
}
