package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.systemtests.LossmeterProcess;

@Tag("extended")
@Tag("postgresql")
class ServerEnvironmentTest {
  @Test
  void libpqVariablesDoNotReachTheStartedServers(@TempDir Path directory) throws Exception {
    List<String> settings =
        List.of("database.type=postgresql", "load.clients=8", "load.rate=100", "load.duration=8s");
    AdapterContractTest.assumeRunnable(settings);
    List<String> arguments = new ArrayList<>(List.of("trial", "--output=output"));
    settings.forEach(setting -> arguments.add("--set=" + setting));
    List<String> environment = List.of("PGPASSWORD=other", "PGDATABASE=shop", "PGSSLMODE=require");

    try (LossmeterProcess trial = new LossmeterProcess(directory, arguments, environment)) {
      assertThat(trial.awaitExit(0).readStdout()).contains("Verdict: zero_loss");
    }
  }
}
