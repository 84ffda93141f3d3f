package org.lossmeter.agent.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;

/**
 * Applies link rules between namespaces. The packet filter drops packets and refuses connections,
 * and the relay delays and limits bytes. Both act on hosts. Thread-safe.
 */
final class NamespaceLinks implements LinkControl {
  private static final Set<LinkRule.Kind> FILTER_KINDS =
      Set.of(LinkRule.Kind.STALL, LinkRule.Kind.LOSS, LinkRule.Kind.RESET);
  private static final Set<LinkRule.Kind> RELAY_KINDS =
      Set.of(LinkRule.Kind.DELAY, LinkRule.Kind.LIMIT, LinkRule.Kind.RESET);

  /** One direction between two processes, and the rule between their hosts that the relay has. */
  private record RelayedLink(String sender, String receiver, String hostRuleId) {}

  private final PacketFilter filter;
  private final LinkControl relay;
  private final Map<String, String> hostsByProcess;
  private final Map<String, String> hostsByNode;
  private final Map<String, List<RelayedLink>> linksByRule = new HashMap<>();
  private int hostRuleCount;

  NamespaceLinks(
      PacketFilter filter,
      LinkControl relay,
      Map<String, String> hostsByProcess,
      Map<String, String> hostsByNode) {
    this.filter = filter;
    this.relay = relay;
    this.hostsByProcess = hostsByProcess;
    this.hostsByNode = hostsByNode;
  }

  PacketFilter getFilter() {
    return filter;
  }

  /** Call it once {@code senders} have power again. */
  void resumeTraffic(List<String> senders) {
    filter.setSendersDropped(senders, false);
    // Any removal makes the relay deliver what is due.
    relay.removeRules("none");
  }

  @Override
  public CompletableFuture<Void> addRule(LinkRule rule) {
    return addRules(List.of(rule));
  }

  /** The rules of one step delay a link once, also if it joins several of their processes. */
  @Override
  public synchronized CompletableFuture<Void> addRules(List<LinkRule> rules) {
    filter.addRules(rules.stream().filter(rule -> FILTER_KINDS.contains(rule.kind())).toList());
    Map<List<String>, LinkRule> rulesByHosts = new HashMap<>();
    for (LinkRule rule : rules.stream().filter(any -> RELAY_KINDS.contains(any.kind())).toList()) {
      for (String sender : rule.senders()) {
        for (String receiver : rule.receivers()) {
          String senderHost = hostsByProcess.get(sender);
          String receiverHost = hostsByProcess.get(receiver);
          if (senderHost != null && receiverHost != null) {
            LinkRule hostRule =
                rulesByHosts.computeIfAbsent(
                    List.of(senderHost, receiverHost),
                    hosts ->
                        rule.withLinks(
                            Integer.toString(hostRuleCount++),
                            Set.of(senderHost),
                            Set.of(receiverHost)));
            linksByRule
                .computeIfAbsent(rule.id(), id -> new ArrayList<>())
                .add(new RelayedLink(sender, receiver, hostRule.id()));
          }
        }
      }
    }
    return relay.addRules(List.copyOf(rulesByHosts.values()));
  }

  @Override
  public synchronized CompletableFuture<Void> removeRules(String id) {
    filter.removeRules(id);
    return awaitAll(listLinks(id).stream().map(link -> relay.removeRules(link.hostRuleId)));
  }

  @Override
  public synchronized CompletableFuture<List<LinkCount>> listCounts(String id) {
    CompletableFuture<List<LinkCount>> counts = filter.listCounts(id);
    for (RelayedLink link : listLinks(id)) {
      counts =
          counts.thenCombine(
              relay.listCounts(link.hostRuleId),
              (earlier, relayed) ->
                  Stream.concat(
                          earlier.stream(),
                          relayed.stream()
                              .map(
                                  count ->
                                      new LinkCount(link.sender, link.receiver, count.count())))
                      .toList());
    }
    return counts;
  }

  /**
   * The relay cannot tell the processes of one host apart, so only the one that names the node
   * discards there. Its sockets may hold bytes for a host that is cut off, so it aborts those.
   */
  @Override
  public synchronized CompletableFuture<Void> discardFrom(String deadProcess) {
    String host = hostsByNode.get(deadProcess);
    List<CompletableFuture<Void>> replies = new ArrayList<>();
    if (host != null) {
      replies.add(relay.discardFrom(host));
      replies.add(
          relay.addRule(
              new LinkRule(
                  "discard",
                  Set.of(host),
                  filter.listCutHosts(host),
                  LinkRule.Kind.RESET,
                  Duration.ZERO)));
    }
    replies.add(filter.discardFrom(deadProcess));
    return awaitAll(replies.stream());
  }

  private List<RelayedLink> listLinks(String id) {
    return linksByRule.getOrDefault(id, List.of());
  }

  private static CompletableFuture<Void> awaitAll(Stream<CompletableFuture<Void>> replies) {
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
  }
}
