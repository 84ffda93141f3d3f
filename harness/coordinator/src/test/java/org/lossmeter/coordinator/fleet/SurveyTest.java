package org.lossmeter.coordinator.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;

class SurveyTest {
  private static final Endpoint FIRST = new Endpoint("first", 1);
  private static final Endpoint SECOND = new Endpoint("second", 1);

  private final AtomicInteger requestCount = new AtomicInteger();

  @Test
  void retriesAHandshakeThatTimedOutAndWaitsLongerThanTheBaseTimeout() {
    Survey survey = new Survey(Duration.ofMillis(20), Duration.ofMinutes(1), Duration.ofMinutes(1));

    Replies<String> replies =
        survey.callAgents(
            List.of(FIRST),
            agent ->
                requestCount.incrementAndGet() == 3
                    ? completedFuture("reply")
                    : CompletableFuture.runAsync(() -> {}, delayedExecutor(30, MILLISECONDS))
                        .thenCompose(none -> failedFuture(new IOException("handshake timed out"))));

    assertThat(replies.values()).containsEntry(FIRST, "reply");
  }

  @Test
  void repeatsNoRefusedRequest() {
    Replies<String> replies =
        Survey.DEFAULT.callAgents(
            List.of(FIRST),
            agent -> failedFuture(new IOException("refusal " + requestCount.incrementAndGet())));

    assertThat(replies.failures().get(FIRST)).hasMessage("refusal 1");
  }

  @Test
  void endsWithoutASilentAgent() {
    Survey survey = new Survey(Duration.ofMillis(20), Duration.ofMinutes(1), Duration.ofMillis(50));

    Replies<String> replies =
        survey.callAgents(
            List.of(FIRST, SECOND),
            agent -> agent.equals(FIRST) ? new CompletableFuture<>() : completedFuture("reply"));

    assertThat(replies.values()).containsOnlyKeys(SECOND);
    assertThat(replies.failures().get(FIRST)).hasMessage("no reply within 50ms");
  }
}
