package org.lossmeter.coordinator.fleet;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Endpoint;

/**
 * Sends each agent its first request. A first TLS handshake costs a JVM about half a CPU second,
 * and agents that share cores pay that at the same time, so no fixed timeout suits every inventory.
 *
 * @param baseTimeout how long the survey waits for the next reply, plus {@code allowance} for each
 *     agent that has not replied, up to {@code maxTimeout}
 */
record Survey(Duration baseTimeout, Duration allowance, Duration maxTimeout) {
  static final Survey DEFAULT =
      new Survey(Duration.ofSeconds(10), Duration.ofMillis(500), Duration.ofSeconds(90));

  <T> Replies<T> callAgents(
      Collection<Endpoint> agents, Function<Endpoint, CompletableFuture<T>> request) {
    Map<Endpoint, CompletableFuture<T>> calls = new LinkedHashMap<>();
    Semaphore completions = new Semaphore(0);
    for (Endpoint agent : agents) {
      CompletableFuture<T> result = new CompletableFuture<>();
      result.whenComplete((value, failure) -> completions.release());
      calls.put(agent, result);
    }
    Duration timeout = baseTimeout;
    try {
      RateLimiter handshakeLimiter = new RateLimiter(System.nanoTime());
      for (Map.Entry<Endpoint, CompletableFuture<T>> call : calls.entrySet()) {
        handshakeLimiter.awaitPermit();
        sendRequest(call.getKey(), request, call.getValue());
      }
      for (int pendingCount = calls.size(); pendingCount > 0; pendingCount--) {
        timeout = baseTimeout.plus(allowance.multipliedBy(pendingCount));
        timeout = timeout.compareTo(maxTimeout) < 0 ? timeout : maxTimeout;
        if (!completions.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
          break;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Throwable failure =
        new CompletionException(
            new TimeoutException("no reply within " + Durations.format(timeout)));
    calls.values().forEach(call -> call.completeExceptionally(failure));
    return Replies.awaitAll(calls);
  }

  /** A refusal is immediate and final. A slow failure is a handshake's timeout, and is retried. */
  private <T> void sendRequest(
      Endpoint agent,
      Function<Endpoint, CompletableFuture<T>> request,
      CompletableFuture<T> result) {
    long startNanos = System.nanoTime();
    request
        .apply(agent)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else if (!result.isDone()
                  && System.nanoTime() - startNanos >= baseTimeout.toNanos() / 2) {
                sendRequest(agent, request, result);
              } else {
                result.completeExceptionally(failure);
              }
            });
  }
}
