package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogTextScannerTest {
  @Test
  void findsTextOnceWhenItsLineIsComplete(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("output.log");
    LogTextScanner scanner = new LogTextScanner(List.of("Forced shutdown", "Timeout"));
    assertThat(scanner.findNewTexts(file)).isEmpty();

    Files.writeString(file, "started\nForced shut");
    assertThat(scanner.findNewTexts(file)).isEmpty();

    Files.writeString(file, "down by user secret\n", StandardOpenOption.APPEND);
    assertThat(scanner.findNewTexts(file)).containsExactly("Forced shutdown");
    assertThat(scanner.findNewTexts(file)).isEmpty();
  }
}
