package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;

/** Loads local pages in headless Chromium. */
record Chromium(Path executable, Path workingDirectory) {
  private static final int TIMEOUT_SECONDS = 120;

  /** Finds {@code chromium} on PATH, or prints a notice and skips the calling test. */
  static Chromium findOrSkip(Path workingDirectory) {
    Optional<Path> executable =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getenv("PATH"))
            .map(entry -> Path.of(entry, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    if (executable.isEmpty()) {
      System.err.println("SKIPPED browser test: chromium is not on PATH");
    }
    assumeTrue(executable.isPresent(), "chromium is not on PATH");
    return new Chromium(executable.orElseThrow(), workingDirectory);
  }

  /** Returns the DOM that the browser holds after loading {@code file}. */
  Document loadPage(Path file) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                executable.toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + workingDirectory.resolve("chromium-profile"),
                "--dump-dom"));
    if (System.getProperty("user.name").equals("root")) {
      // Chromium refuses to start its sandbox as root.
      command.add("--no-sandbox");
    }
    command.add(file.toUri().toString());
    Path domFile = workingDirectory.resolve("dom.html");
    Path logFile = workingDirectory.resolve("chromium.log");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(domFile.toFile())
            .redirectError(logFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS))
          .as("chromium exited within the timeout")
          .isTrue();
      assertThat(process.exitValue()).as(Files.readString(logFile)).isZero();
    } finally {
      process.destroyForcibly();
    }
    return Jsoup.parse(Files.readString(domFile));
  }
}
