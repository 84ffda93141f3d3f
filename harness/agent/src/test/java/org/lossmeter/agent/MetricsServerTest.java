package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;

class MetricsServerTest extends AgentFixture {
  @Test
  void servesProcessMetrics() throws IOException {
    startAgent();
    startShell();

    try (MetricsServer metrics = new MetricsServer(server, new Endpoint("127.0.0.1", 0))) {
      URI address = URI.create("http://127.0.0.1:" + metrics.getPort() + "/metrics");

      assertThat(IOUtils.toString(address, StandardCharsets.UTF_8).lines())
          .contains(
              "# TYPE lossmeter_process_cpu_seconds_total counter",
              "# TYPE lossmeter_process_running gauge",
              "lossmeter_process_running{attempt=\""
                  + ATTEMPT_ID
                  + "\",process=\"database-2\"} 1.0");
    }
  }
}
