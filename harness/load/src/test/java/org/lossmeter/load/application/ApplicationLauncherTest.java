package org.lossmeter.load.application;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class ApplicationLauncherTest {
  @ParameterizedTest
  @CsvSource({"database.endpoint=router, 1", "database.nodes=3, 3"})
  void relayedProgramGetsOneAddressForAnEndpoint(
      String override, int expectedCount, @TempDir Path directory) throws IOException {
    LocalConfiguration machine =
        LocalConfiguration.load(
            Files.writeString(
                directory.resolve("local.yaml"),
                """
                clusters:
                  staging:
                    nodes: ['127.0.0.1:1', '127.0.0.1:2', '127.0.0.1:3']
                    endpoints: {router: '127.0.0.1:4'}
                """));
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "database.type=postgresql",
                "database.cluster=staging",
                "fault.type=none",
                "conditions.timeout_share=0.1",
                override),
            2);
    AttemptPlan plan =
        LoopbackPlans.createPlan(settings).attachCluster(machine.clusters().get("staging"));

    try (Dialer dialer = new Dialer(plan, "worker-1", new LinkTable())) {
      AdapterContext context = new AdapterContext(plan, dialer, machine);

      assertThat(ApplicationLauncher.resolveAddresses(context, "worker-1")).hasSize(expectedCount);
    }
  }
}
