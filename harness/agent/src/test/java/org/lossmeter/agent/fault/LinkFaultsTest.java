package org.lossmeter.agent.fault;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.lossmeter.control.BoundStep;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;

class LinkFaultsTest {
  private static final BoundStep SILENCE = BoundStep.bindSilence("database-1", List.of("worker-1"));
  private static final LinkRule RULE =
      new LinkRule(
          "stall", Set.of("database-1"), Set.of("worker-1"), LinkRule.Kind.STALL, Duration.ZERO);

  /** Confirms each rule through {@code confirmation}. */
  private record SlowControl(CompletableFuture<Void> confirmation) implements LinkControl {
    @Override
    public CompletableFuture<Void> addRule(LinkRule rule) {
      return confirmation;
    }

    @Override
    public CompletableFuture<Void> removeRules(String id) {
      return confirmation;
    }

    @Override
    public CompletableFuture<List<LinkCount>> listCounts(String id) {
      return confirmation.thenApply(unused -> List.of());
    }

    @Override
    public CompletableFuture<Void> discardFrom(String deadProcess) {
      return confirmation;
    }
  }

  @Test
  void ruleOfAnOrdinaryStepMustBeConfirmedWithinFourSeconds() {
    BoundStep stall = new BoundStep("1/0/", SILENCE.step(), SILENCE.targets(), SILENCE.peers());

    assertThatIOException()
        .isThrownBy(() -> applyRule(stall, new CompletableFuture<>()))
        .withMessage("a process did not confirm a link rule within 4s");
  }

  @Test
  void ruleAfterAPowerCutMayBeConfirmedLater() {
    CompletableFuture<Void> confirmation =
        CompletableFuture.runAsync(
            () -> {}, CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS));

    assertThatCode(() -> applyRule(SILENCE, confirmation)).doesNotThrowAnyException();
  }

  private static void applyRule(BoundStep bound, CompletableFuture<Void> confirmation)
      throws IOException {
    new LinkFaults(() -> new SlowControl(confirmation))
        .applyRules(bound, List.of(RULE), new AppliedStep(bound.id()));
  }
}
