package org.lossmeter.network;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.link.Impairment;
import org.lossmeter.network.link.LinkHandler;
import org.lossmeter.settings.Direction;

/**
 * The link rules of one process, or of one attempt's proxies, and the connections that they act on.
 * Changes are pushed to each connection's event loop, so the data path never reads this table.
 * Thread-safe.
 */
public final class LinkTable implements LinkControl {
  private final List<LinkRule> rules = new CopyOnWriteArrayList<>();
  private final Map<CounterKey, AtomicLong> affectedCounts = new ConcurrentHashMap<>();
  private final Map<LinkHandler, EventLoop> handlers = new ConcurrentHashMap<>();
  private final QueueBudget budget;
  private @Nullable EventLoop proxyLoop;
  private volatile BiPredicate<String, String> linkHasPower = (sender, receiver) -> true;

  private record CounterKey(String ruleId, String sender, String receiver) {}

  public LinkTable() {
    this(QueueBudget.PROCESS);
  }

  LinkTable(QueueBudget budget) {
    this.budget = budget;
  }

  /**
   * Makes later connections hold every byte from a process for which {@code hasPower} is false.
   * They read it before each delivery. Call {@link #refreshLinks} when the power has returned.
   */
  public void setPowerCheck(Predicate<String> hasPower) {
    linkHasPower = (sender, receiver) -> hasPower.test(sender);
  }

  /**
   * Like {@link #setPowerCheck}, for a client: it holds every byte to a process without power. That
   * process's replies still pass, because they may have reached the socket before the cut.
   */
  public void setReceiverPowerCheck(Predicate<String> hasPower) {
    linkHasPower = (sender, receiver) -> hasPower.test(receiver);
  }

  public CompletableFuture<Void> refreshLinks() {
    return updateHandlers(LinkHandler::refreshRules);
  }

  /** Returns one event loop for all proxies of this table, so that they share wake-ups. */
  synchronized EventLoop selectProxyLoop(EventLoopGroup group) {
    if (proxyLoop == null) {
      proxyLoop = group.next();
    }
    return proxyLoop;
  }

  /**
   * Applies this table to {@code channel}, which {@code self} is about to connect to {@code peer}.
   */
  void attachChannel(Channel channel, String self, String peer, Duration latency) {
    attachChannel(channel, self, peer, latency, Direction.BOTH);
  }

  /** The rules and the latency apply only in {@code direction}, as {@code self} sees it. */
  void attachChannel(
      Channel channel, String self, String peer, Duration latency, Direction direction) {
    Predicate<String> isEmulated =
        sender -> direction != (sender.equals(self) ? Direction.INBOUND : Direction.OUTBOUND);
    LinkHandler handler =
        new LinkHandler(
            channel,
            self,
            peer,
            sender -> isEmulated.test(sender) ? latency : Duration.ZERO,
            (sender, receiver) ->
                isEmulated.test(sender) ? computeImpairment(sender, receiver) : Impairment.NONE,
            linkHasPower,
            budget);
    // Registered before the handler first reads the rules, so it misses no concurrent change.
    handlers.put(handler, channel.eventLoop());
    channel.closeFuture().addListener(closed -> handlers.remove(handler));
    handler.refreshRules();
  }

  @Override
  public CompletableFuture<Void> addRule(LinkRule rule) {
    rules.add(rule);
    return refreshLinks();
  }

  @Override
  public CompletableFuture<Void> removeRules(String id) {
    rules.removeIf(rule -> rule.id().equals(id));
    return refreshLinks();
  }

  @Override
  public CompletableFuture<List<LinkCount>> listCounts(String id) {
    return CompletableFuture.completedFuture(
        affectedCounts.entrySet().stream()
            .filter(entry -> entry.getKey().ruleId().equals(id))
            .map(
                entry ->
                    new LinkCount(
                        entry.getKey().sender(), entry.getKey().receiver(), entry.getValue().get()))
            .toList());
  }

  @Override
  public CompletableFuture<Void> discardFrom(String deadProcess) {
    return updateHandlers(handler -> handler.discardFrom(deadProcess));
  }

  private Impairment computeImpairment(String sender, String receiver) {
    return Impairment.combineRules(
        rules.stream().filter(rule -> rule.matchesDirection(sender, receiver)).toList(),
        id ->
            affectedCounts.computeIfAbsent(
                new CounterKey(id, sender, receiver), key -> new AtomicLong()));
  }

  private CompletableFuture<Void> updateHandlers(Consumer<LinkHandler> update) {
    // One task per event loop: its connections change together, with no I/O in between.
    Map<EventLoop, List<LinkHandler>> handlersByLoop = new HashMap<>();
    handlers.forEach(
        (handler, loop) ->
            handlersByLoop.computeIfAbsent(loop, key -> new ArrayList<>()).add(handler));
    return CompletableFuture.allOf(
        handlersByLoop.entrySet().stream()
            .filter(entry -> !entry.getKey().isShuttingDown())
            .map(
                entry ->
                    CompletableFuture.runAsync(
                        () -> entry.getValue().forEach(update), entry.getKey()))
            .toArray(CompletableFuture<?>[]::new));
  }
}
