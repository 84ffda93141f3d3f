package org.lossmeter.adapters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.SettingsLoader;

class NodeResolverTest {
  private static final AttemptPlan PLAN =
      LoopbackPlans.createPlan(SettingsLoader.load(null, List.of(), 2));

  @Test
  @Timeout(30)
  void findsANodeWhileAnotherIsSilent() throws Exception {
    CompletableFuture<String> silentReply = new CompletableFuture<>();
    NodeResolver resolver =
        new NodeResolver(
            PLAN, node -> node.equals("database-1") ? silentReply.join() : "identity of " + node);
    assertThat(resolver.resolveNode("identity of database-3").get()).isEqualTo("database-3");
    silentReply.complete("late");
  }

  @Test
  void namesARecordedServerThatNoLongerReplies() {
    NodeResolver resolver =
        new NodeResolver(
            PLAN,
            node -> {
              throw new IOException(node + " is down");
            });

    resolver.recordIdentity("started at 12:00", "database-2");

    assertThat(resolver.resolveNode("started at 12:00")).isCompletedWithValue("database-2");
  }

  @Test
  void refusesAServerOfAnotherCluster() {
    assertThatThrownBy(new NodeResolver(PLAN, node -> node).resolveNode("foreign")::join)
        .hasCauseInstanceOf(PermanentSetupException.class);
  }
}
