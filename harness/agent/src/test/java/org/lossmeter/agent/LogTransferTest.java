package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;

class LogTransferTest extends AgentFixture {
  @Test
  void fetchedLogsAreDurable() throws IOException {
    startAgent();
    startShell();
    Path logDirectory = directory.resolve("logs");
    Path eventFile = directory.resolve("events.jfr");

    try (Recording events = new Recording()) {
      events.enable("jdk.FileForce").withoutThreshold();
      events.start();
      client.fetchLogs(ATTEMPT_ID, logDirectory).join();
      events.dump(eventFile);
    }

    Path processDirectory = logDirectory.resolve(SHELL);
    assertThat(RecordingFile.readAllEvents(eventFile))
        .extracting(event -> Path.of(event.getString("path")))
        .contains(
            processDirectory.resolve("output.log"), processDirectory, logDirectory, directory);
  }
}
