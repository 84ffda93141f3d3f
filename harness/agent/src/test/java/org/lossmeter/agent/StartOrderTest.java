package org.lossmeter.agent;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;

class StartOrderTest extends AgentFixture {
  @Test
  void processStartsOnceItsDependencyAcceptsConnections() throws IOException {
    startAgent();
    startAttempt("failover-manager");
    await().during(Duration.ofSeconds(1)).until(() -> getProcess().incarnation() == 0);

    Endpoint dependency =
        api.listAttempts().join().stream()
            .filter(attempt -> attempt.attemptId().equals(ATTEMPT_ID))
            .findFirst()
            .orElseThrow()
            .plan()
            .getProcess(APPENDER)
            .address();
    try (ServerSocket listener = new ServerSocket()) {
      listener.setReuseAddress(true);
      listener.bind(new InetSocketAddress(dependency.host(), dependency.port()));
      waitUntil(() -> getProcess().incarnation() > 0);
    }
  }
}
