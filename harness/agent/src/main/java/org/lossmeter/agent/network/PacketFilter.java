package org.lossmeter.agent.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;

/**
 * Drops and counts the packets between nodes, with nftables in the router's namespace. Each method
 * blocks, and throws an {@link UncheckedIOException} if the change was not applied. Thread-safe.
 */
final class PacketFilter implements LinkControl {
  /**
   * Counting precedes dropping, so that each of several overlapping rules counts a packet. The peer
   * of a discarded connection gets a reset, as from a restarted machine. A stall also drops the
   * resets that the router generates. Packets for the relay take the input hook, and those from it
   * the output hook. The relay answers a handshake in the server's place, so only that hook can
   * count the answer.
   */
  private static final String TABLE =
      """
      table ip faults {
        set discarded { type ipv4_addr . inet_service . ipv4_addr . inet_service; timeout 20m; }
        set unpowered { type ipv4_addr; }
        chain arrivals { type filter hook prerouting priority 0; ip saddr @unpowered drop; }
        chain counts { }
        chain drops { }
        chain losses { }
        chain resets { }
        chain silence {
          tcp flags & rst == 0 ip saddr . tcp sport . ip daddr . tcp dport @discarded drop
        }
        chain links {
          jump counts; jump drops; jump losses; jump resets; jump silence
          ip daddr . tcp dport . ip saddr . tcp sport @discarded reject with tcp reset
        }
        chain forwarded { type filter hook forward priority 1; jump links; }
        chain diverted { type filter hook input priority 1; jump links; }
        chain generated {
          type filter hook output priority 1;
          ip saddr @unpowered drop; tcp flags & (syn|ack) == syn|ack jump counts
          jump drops; jump silence
        }
      }
      """;

  private static final String COUNT_RULE =
      "add rule ip faults counts ip saddr %1$s ip daddr %2$s counter name %3$s\n";
  private static final String DROP_RULE =
      "add rule ip faults drops ip saddr %1$s ip daddr %2$s drop\n";

  private static final int LOSS_RESOLUTION = 1_000_000;
  private static final String LOSS_RULE =
      "add rule ip faults losses ip saddr %1$s ip daddr %2$s numgen random mod %4$s <= %5$s drop\n";

  /** Each end of a connection gets a reset in reply to its next packet. */
  private static final String RESET_RULES =
      """
      add rule ip faults resets ip saddr %1$s ip daddr %2$s reject with tcp reset
      add rule ip faults resets ip saddr %2$s ip daddr %1$s reject with tcp reset
      """;

  private static final Pattern COUNTER = Pattern.compile("counter (\\w+) \\{\\s+packets (\\d+)");

  /** One direction between two processes under one rule ID. */
  private record Cut(LinkRule rule, String sender, String receiver, String counterName) {
    boolean hasRuleId(String id) {
      return rule.id().equals(id);
    }
  }

  private final RoutedNetwork network;
  private final Map<String, String> hostsByProcess;
  private final List<Cut> allCuts = new ArrayList<>();
  private final List<Cut> activeCuts = new ArrayList<>();
  private final Set<Cut> connectedCuts = new HashSet<>();
  private final Set<String> unpoweredHosts = new HashSet<>();
  private int counterCount;

  /** A running nft applies a change in about 1 ms, and a new one takes over 30 ms to exit. */
  private final HelperProcess session;

  private PacketFilter(
      RoutedNetwork network, Map<String, String> hostsByProcess, HelperProcess session) {
    this.session = session;
    this.network = network;
    this.hostsByProcess = hostsByProcess;
  }

  static PacketFilter installFilter(RoutedNetwork network, Map<String, String> hostsByProcess)
      throws IOException {
    network.getRouter().runCommand("nft", TABLE);
    ProcessBuilder builder =
        network
            .getRouter()
            .createAdminProcess(
                "sh", "-c", "echo " + HelperProcess.READY_LINE + "; exec nft --interactive");
    // nft would otherwise write its history to the home directory.
    builder.environment().put("HOME", "/dev/null");
    return new PacketFilter(
        network, hostsByProcess, network.startHelper(builder, "the packet filter"));
  }

  @Override
  public CompletableFuture<Void> addRule(LinkRule rule) {
    return addRules(List.of(rule));
  }

  /** Ignores the processes that run outside the namespaces, which apply the rules themselves. */
  @Override
  public synchronized CompletableFuture<Void> addRules(List<LinkRule> rules) {
    List<Cut> cuts = new ArrayList<>();
    for (LinkRule rule : rules) {
      for (String sender : rule.senders()) {
        for (String receiver : rule.receivers()) {
          if (hostsByProcess.containsKey(sender) && hostsByProcess.containsKey(receiver)) {
            cuts.add(new Cut(rule, sender, receiver, "cut" + counterCount++));
          }
        }
      }
    }
    runScript(
        cuts.stream()
                .map(cut -> "add counter ip faults " + cut.counterName + "\n")
                .collect(Collectors.joining())
            + formatRules(cuts));
    allCuts.addAll(cuts);
    activeCuts.addAll(cuts);
    return CompletableFuture.allOf();
  }

  /** Starts or ends dropping every packet from {@code senders}, also those to the gateway. */
  synchronized void setSendersDropped(List<String> senders, boolean dropped) {
    List<String> hosts =
        senders.stream().map(hostsByProcess::get).filter(Objects::nonNull).distinct().toList();
    if (!hosts.isEmpty()) {
      runScript(
          "%s element ip faults unpowered { %s }\n"
              .formatted(dropped ? "add" : "delete", String.join(", ", hosts)));
      unpoweredHosts.removeAll(hosts);
      unpoweredHosts.addAll(dropped ? hosts : List.of());
    }
  }

  @Override
  public synchronized CompletableFuture<Void> removeRules(String id) {
    List<Cut> remaining = activeCuts.stream().filter(cut -> !cut.hasRuleId(id)).toList();
    if (remaining.size() < activeCuts.size()) {
      recordConnections(id);
      runScript(
          Stream.of("counts", "drops", "losses", "resets")
                  .map(chain -> "flush chain ip faults " + chain + "\n")
                  .collect(Collectors.joining())
              + formatRules(remaining));
      activeCuts.retainAll(remaining);
    }
    return CompletableFuture.allOf();
  }

  /** Lists the directions with a dropped packet, or with a connection at the rule's end. */
  @Override
  public synchronized CompletableFuture<List<LinkCount>> listCounts(String id) {
    Map<String, Cut> cutsByCounter =
        allCuts.stream()
            .filter(cut -> cut.hasRuleId(id))
            .collect(Collectors.toMap(Cut::counterName, cut -> cut));
    List<LinkCount> counts = new ArrayList<>();
    if (!cutsByCounter.isEmpty()) {
      String listing = String.join("\n", exchangeScript("list counters"));
      for (MatchResult counter : COUNTER.matcher(listing).results().toList()) {
        Cut cut = cutsByCounter.get(counter.group(1));
        long packetCount = Long.parseLong(counter.group(2));
        if (cut != null && (packetCount > 0 || connectedCuts.contains(cut))) {
          counts.add(new LinkCount(cut.sender, cut.receiver, packetCount));
        }
      }
    }
    return CompletableFuture.completedFuture(counts);
  }

  /** The kernel goes on sending a closed socket's buffer, which a dead machine would not. */
  @Override
  public synchronized CompletableFuture<Void> discardFrom(String deadProcess) {
    String host = hostsByProcess.get(deadProcess);
    Set<String> cutHosts = host == null ? Set.of() : listCutHosts(host);
    if (host != null && !cutHosts.isEmpty()) {
      runScript(
          streamSockets(host)
              .filter(socket -> socket.isClosing() && cutHosts.contains(socket.remote().host()))
              .map(
                  socket ->
                      "add element ip faults discarded { %s . %s . %s . %s }\n"
                          .formatted(
                              socket.local().host(),
                              socket.local().port(),
                              socket.remote().host(),
                              socket.remote().port()))
              .collect(Collectors.joining()));
    }
    return CompletableFuture.allOf();
  }

  /** Returns the hosts whose link with {@code host} drops packets in either direction. */
  synchronized Set<String> listCutHosts(String host) {
    return hostsByProcess.values().stream()
        .filter(peer -> unpoweredHosts.contains(host) || isCut(host, peer) || isCut(peer, host))
        .collect(Collectors.toSet());
  }

  private Stream<TcpSocket> streamSockets(String host) {
    return Uncheck.get(() -> TcpSocket.listSockets(network.getNode(host))).stream();
  }

  /** A connection that was idle throughout a rule shows in no counter. */
  private void recordConnections(String id) {
    Map<String, List<String>> peerHostsByHost = new HashMap<>();
    for (Cut cut : activeCuts.stream().filter(active -> active.hasRuleId(id)).toList()) {
      // Either end lists the connection, so a host that is already queried saves a read.
      boolean usesSender = !peerHostsByHost.containsKey(hostsByProcess.get(cut.receiver));
      List<String> peerHosts =
          peerHostsByHost.computeIfAbsent(
              hostsByProcess.get(usesSender ? cut.sender : cut.receiver),
              host ->
                  streamSockets(host)
                      .filter(TcpSocket::isEstablished)
                      .map(socket -> socket.remote().host())
                      .toList());
      if (peerHosts.contains(hostsByProcess.get(usesSender ? cut.receiver : cut.sender))) {
        connectedCuts.add(cut);
      }
    }
  }

  private boolean isCut(String senderHost, String receiverHost) {
    return activeCuts.stream()
        .anyMatch(
            cut ->
                senderHost.equals(hostsByProcess.get(cut.sender))
                    && receiverHost.equals(hostsByProcess.get(cut.receiver)));
  }

  private String formatRules(List<Cut> cuts) {
    return cuts.stream()
        .map(
            cut ->
                (COUNT_RULE + selectRules(cut.rule.kind()))
                    .formatted(
                        hostsByProcess.get(cut.sender),
                        hostsByProcess.get(cut.receiver),
                        cut.counterName,
                        LOSS_RESOLUTION,
                        Math.round(cut.rule.lossShare() * LOSS_RESOLUTION) - 1))
        .collect(Collectors.joining());
  }

  private static String selectRules(LinkRule.Kind kind) {
    return switch (kind) {
      case STALL -> DROP_RULE;
      case LOSS -> LOSS_RULE;
      case RESET -> RESET_RULES;
      case DELAY, LIMIT ->
          throw new IllegalArgumentException("a packet filter cannot apply a rule of kind " + kind);
    };
  }

  /** The kernel applies all commands of {@code script} atomically. */
  private void runScript(String script) {
    if (!script.isEmpty()) {
      List<String> errors = exchangeScript(script);
      if (!errors.isEmpty()) {
        throw new UncheckedIOException(new IOException("nft refused a change: " + errors.get(0)));
      }
    }
  }

  /** Returns what nft prints for {@code script}. */
  private List<String> exchangeScript(String script) {
    return Uncheck.get(
        () ->
            session.exchangeLines(
                script.replace('\n', ';') + "\nlist tables\n", "table ip faults"));
  }
}
