package org.lossmeter.agent.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lossmeter.agent.process.Incarnation;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Polling;
import org.lossmeter.control.BoundStep;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.Direction;

/**
 * Keeps the link rules of an attempt's network backend and local harness processes the same.
 * Thread-safe.
 */
public final class LinkFaults {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(4);

  /** The longest time by which {@link #saveCounts} delays a signal. */
  private static final Duration SAVE_TIMEOUT = Duration.ofMillis(200);

  private final Map<Incarnation, LinkControl> controls = new HashMap<>();
  private final Supplier<LinkControl> backendControl;
  private final List<LinkRule> activeRules = new ArrayList<>();

  /** The last count that each link table reported, by rule ID. Entries outlive their process. */
  private final Map<String, Map<LinkControl, List<LinkCount>>> countsByRule =
      new ConcurrentHashMap<>();

  public LinkFaults(Supplier<LinkControl> backendControl) {
    this.backendControl = backendControl;
  }

  /** Sends the active rules, which a new process applies before it connects, and all later ones. */
  public synchronized void attachProcess(Incarnation incarnation) {
    incarnation
        .findLinkControl()
        .ifPresent(
            control -> {
              controls.put(incarnation, control);
              activeRules.forEach(control::addRule);
            });
  }

  public void discardFrom(String deadProcess) throws IOException {
    callControls(REPLY_TIMEOUT, () -> {}, control -> control.discardFrom(deadProcess));
  }

  /** Does not wait, because a slow process must not fail the step that killed another. */
  synchronized void startDiscard(String killedProcess) {
    backendControl.get().discardFrom(killedProcess);
    controls.values().forEach(control -> control.discardFrom(killedProcess));
  }

  /** Reads the counts of {@code incarnations}, which a signal is about to make unreadable. */
  void saveCounts(List<Incarnation> incarnations) throws IOException {
    if (countsByRule.isEmpty()) {
      return;
    }
    List<CompletableFuture<Void>> replies =
        incarnations.stream()
            .filter(incarnation -> incarnation.isReady() && !incarnation.isStopped())
            .flatMap(incarnation -> incarnation.findLinkControl().stream())
            .map(control -> requestCounts(control, countsByRule.keySet()))
            .toList();
    Polling.waitUntil(SAVE_TIMEOUT, () -> replies.stream().allMatch(CompletableFuture::isDone));
  }

  /** Each target has its own rule ID, and so its own count. */
  private static String formatRuleId(BoundStep bound, String target) {
    return bound.id() + target;
  }

  /** Returns the rules that have the effect of {@code effect} on the links of {@code bound}. */
  static List<LinkRule> createRules(BoundStep bound, Direction direction, LinkRule effect) {
    Set<String> peers = Set.copyOf(bound.peers());
    List<LinkRule> rules = new ArrayList<>();
    for (String target : bound.targets()) {
      String id = formatRuleId(bound, target);
      if (direction != Direction.INBOUND) {
        rules.add(effect.withLinks(id, Set.of(target), peers));
      }
      if (direction != Direction.OUTBOUND) {
        rules.add(effect.withLinks(id, peers, Set.of(target)));
      }
    }
    return rules;
  }

  void applyRules(BoundStep bound, List<LinkRule> rules, AppliedStep applied) throws IOException {
    // The error must reach the controller before its own timeout.
    Duration timeout =
        bound.followsPowerRemoval()
            ? BoundStep.CUT_COMPLETION_TIMEOUT.minus(REPLY_TIMEOUT)
            : REPLY_TIMEOUT;
    try {
      callControls(timeout, () -> activeRules.addAll(rules), control -> control.addRules(rules));
    } finally {
      // The rules are active even if a process was too slow to confirm them.
      applied.addEffect(createEffect(bound, rules));
    }
  }

  private Effect createEffect(BoundStep bound, List<LinkRule> rules) {
    List<String> ruleIds = rules.stream().map(LinkRule::id).distinct().toList();
    ruleIds.forEach(id -> countsByRule.putIfAbsent(id, new ConcurrentHashMap<>()));
    return new Effect() {
      @Override
      public List<StepEffect> countAffected() throws IOException {
        callControls(REPLY_TIMEOUT, () -> {}, control -> requestCounts(control, ruleIds));
        return bound.targets().stream().flatMap(target -> sumCountsByPeer(bound, target)).toList();
      }

      @Override
      public void revertEffect() throws IOException {
        callControls(
            REPLY_TIMEOUT,
            () -> activeRules.removeAll(rules),
            control -> requestEach(ruleIds, control::removeRules));
      }
    };
  }

  private CompletableFuture<Void> requestCounts(LinkControl control, Collection<String> ruleIds) {
    // A process that has exited reports no counts.
    return requestEach(
        ruleIds,
        id ->
            control
                .listCounts(id)
                .thenAccept(
                    counts ->
                        getCounts(id)
                            .merge(
                                control,
                                counts,
                                (saved, reported) -> reported.isEmpty() ? saved : reported)));
  }

  private Stream<StepEffect> sumCountsByPeer(BoundStep bound, String target) {
    Map<String, Long> countByPeer = new TreeMap<>();
    getCounts(formatRuleId(bound, target)).values().stream()
        .flatMap(List::stream)
        .forEach(
            link ->
                countByPeer.merge(
                    link.sender().equals(target) ? link.receiver() : link.sender(),
                    link.count(),
                    Long::sum));
    return countByPeer.entrySet().stream()
        .map(entry -> new StepEffect(target, entry.getKey(), entry.getValue()));
  }

  private Map<LinkControl, List<LinkCount>> getCounts(String ruleId) {
    return Objects.requireNonNull(countsByRule.get(ruleId), ruleId);
  }

  private static <T> CompletableFuture<Void> requestEach(
      Collection<T> arguments, Function<T, CompletableFuture<Void>> request) {
    return CompletableFuture.allOf(
        arguments.stream().map(request).toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Runs {@code update} and sends {@code request} to every link table in one atomic step, then
   * waits for the replies. A process that is stopped or still starting applies the request when it
   * runs.
   */
  private void callControls(
      Duration timeout, Runnable update, Function<LinkControl, CompletableFuture<Void>> request)
      throws IOException {
    List<BooleanSupplier> settled = new ArrayList<>();
    synchronized (this) {
      update.run();
      settled.add(request.apply(backendControl.get())::isDone);
      controls.keySet().removeIf(incarnation -> !incarnation.isAlive());
      controls.forEach(
          (incarnation, control) -> {
            CompletableFuture<Void> reply = request.apply(control);
            settled.add(() -> reply.isDone() || !incarnation.isReady() || incarnation.isStopped());
          });
    }
    if (!Polling.waitUntil(
        timeout, () -> settled.stream().allMatch(BooleanSupplier::getAsBoolean))) {
      throw new IOException(
          "a process did not confirm a link rule within " + Durations.format(timeout));
    }
  }
}
