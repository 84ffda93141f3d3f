package org.lossmeter.agent.network;

import java.io.IOException;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.TrialSettings;

/**
 * Diverts every TCP connection between two nodes to the relay in the router's namespace.
 *
 * <p>The router first forwards a SYN. A node with a listener sends it back, and only such a
 * returned SYN is diverted, so a closed port still refuses connections.
 */
final class Interception {
  static final Endpoint RELAY_ADDRESS = new Endpoint("127.0.0.1", 15001);

  /**
   * A returned SYN fails a reverse path filter. Without TIME_WAIT sockets, the relay can reuse an
   * address pair as soon as its client does.
   */
  private static final String ROUTER_SCRIPT =
      """
      for file in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >"$file"; done
      echo 0 >/proc/sys/net/ipv4/tcp_max_tw_buckets
      ip rule add fwmark 1 lookup 100
      ip route add local default dev lo table 100
      """;

  /**
   * The two halves of a relayed connection have different sequence numbers, so the router itself
   * resets a connection that the relay has closed. The chains join the table of {@link
   * PacketFilter}, which expects no other.
   */
  private static final String ROUTER_TABLE =
      """
      table ip faults {
        chain interception {
          type filter hook prerouting priority 1;
          tcp flags & (syn|ack) == syn fib daddr . iif oif exists tproxy to %s meta mark set 1 accept
          tcp flags & (syn|ack) != syn socket transparent 1 meta mark set 1
        }
        chain closed_connections {
          type filter hook forward priority 3;
          tcp flags & (ack|rst) == ack reject with tcp reset
        }
      }
      """
          .formatted(RELAY_ADDRESS);

  /** A forwarded SYN has the TTL 63, and one from the relay or the gateway has 64. */
  private static final String NODE_TABLE =
      """
      table ip interception {
        chain arrivals {
          type filter hook prerouting priority 0;
          ip ttl 63 tcp flags & (syn|ack) == syn socket transparent 0 dup to %s drop
        }
      }
      """
          .formatted(RoutedNetwork.ROUTER_HOST);

  private Interception() {}

  /** The kernel applies every other link fault, without the relay's CPU time. */
  static boolean isNeeded(TrialSettings settings) {
    return !settings.conditions().computeMaxLatency().isZero()
        || Stream.concat(
                settings.fault().steps().stream(),
                settings.harnessFaults().stream().flatMap(fault -> fault.steps().stream()))
            .anyMatch(
                step -> step.action() == Action.LINK_DELAY || step.action() == Action.LINK_LIMIT);
  }

  /** Call it before the first connection. */
  static void divertConnections(RoutedNetwork network) throws IOException {
    network.getRouter().runCommand("sh", "-ec", ROUTER_SCRIPT);
    network.getRouter().runCommand("nft", ROUTER_TABLE);
    for (Namespace node : network.getNodes()) {
      node.runCommand("nft", NODE_TABLE);
    }
  }
}
