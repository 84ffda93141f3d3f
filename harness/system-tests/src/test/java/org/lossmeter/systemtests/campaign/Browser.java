package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.Json;

/** A headless Chromium with a fixed viewport, driven through chromedriver's WebDriver protocol. */
final class Browser implements AutoCloseable {
  private static final Pattern STARTED_LINE =
      Pattern.compile("started successfully on port (\\d+)");
  private static final int MAX_START_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process driver;
  private String sessionUrl;

  private Browser(Process driver) {
    this.driver = driver;
  }

  /** Skips the calling test if chromedriver is not on PATH. */
  static Browser startOrSkip(Path directory, int width, int height) throws Exception {
    assumeTrue(
        Pattern.compile(":")
            .splitAsStream(System.getenv("PATH"))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromedriver"))),
        "chromedriver is not on PATH");
    return startDriver(directory, width, height, MAX_START_COUNT);
  }

  private static Browser startDriver(Path directory, int width, int height, int remainingStartCount)
      throws Exception {
    Path logFile = Files.createTempFile(directory, "chromedriver", ".log");
    ProcessBuilder builder = new ProcessBuilder("chromedriver", "--port=0");
    // A killed browser leaves its temporary files behind.
    builder.environment().put("TMPDIR", directory.toString());
    Browser browser =
        new Browser(builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start());
    try {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  !browser.driver.isAlive()
                      || STARTED_LINE.matcher(Files.readString(logFile)).find());
      String log = Files.readString(logFile);
      // The driver takes a free IPv6 port, and exits if another process has that number on IPv4.
      if (log.contains("IPv4 port not available") && remainingStartCount > 1) {
        browser.close();
        return startDriver(directory, width, height, remainingStartCount - 1);
      }
      Matcher started = STARTED_LINE.matcher(log);
      assertThat(started.find()).as("%s", log).isTrue();
      browser.sessionUrl = "http://127.0.0.1:" + started.group(1) + "/session";
      browser.sessionUrl +=
          "/"
              + browser
                  .sendCommand("", createCapabilities(directory, width, height))
                  .path("sessionId")
                  .asText();
      return browser;
    } catch (Exception | AssertionError e) {
      browser.close();
      throw e;
    }
  }

  void loadPage(String url) throws Exception {
    sendCommand("/url", Map.of("url", url));
  }

  JsonNode evaluateExpression(String expression) throws Exception {
    return sendCommand(
        "/execute/sync", Map.of("script", "return " + expression, "args", List.of()));
  }

  String readVisibleText() throws Exception {
    return evaluateExpression("document.body.innerText").asText();
  }

  void awaitText(String text) {
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(readVisibleText()).contains(text));
  }

  /**
   * Saves the whole page as {@code name}.png, if the property {@code screenshots} names a
   * directory.
   */
  void saveScreenshot(String name) throws Exception {
    String directory = System.getProperty("screenshots");
    if (directory != null) {
      JsonNode clip =
          evaluateExpression(
              "{x: 0, y: 0, scale: 1, width: innerWidth, height: document.documentElement.scrollHeight}");
      JsonNode image =
          sendCommand(
              "/goog/cdp/execute",
              Map.of(
                  "cmd",
                  "Page.captureScreenshot",
                  "params",
                  Map.of("captureBeyondViewport", true, "clip", clip)));
      Files.write(Path.of(directory, name + ".png"), image.path("data").binaryValue());
    }
  }

  @Override
  public void close() {
    List<ProcessHandle> processes =
        Stream.concat(driver.descendants(), Stream.of(driver.toHandle())).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    driver.onExit().join();
  }

  private static Map<String, ?> createCapabilities(Path directory, int width, int height)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--headless",
                "--disable-gpu",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + Files.createTempDirectory(directory, "profile")));
    if (System.getProperty("user.name").equals("root")) {
      // Chromium refuses to start its sandbox as root.
      arguments.add("--no-sandbox");
    }
    Map<String, ?> viewport =
        Map.of(
            "deviceMetrics",
            Map.of("width", width, "height", height, "pixelRatio", 1, "mobile", width < height));
    return Map.of(
        "capabilities",
        Map.of(
            "alwaysMatch",
            Map.of("goog:chromeOptions", Map.of("args", arguments, "mobileEmulation", viewport))));
  }

  private JsonNode sendCommand(String path, Map<String, ?> body) throws Exception {
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(URI.create(sessionUrl + path))
                .timeout(TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(body)))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.getMapper().readTree(response.body()).path("value");
  }
}
