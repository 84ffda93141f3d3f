package org.lossmeter.systemtests.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.status.StatusPages;
import org.lossmeter.process.ReadOnlyHttpServer;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.status.CampaignStatus;
import org.lossmeter.report.status.CampaignStatus.Fault;
import org.lossmeter.report.status.CampaignStatus.FindingKind;
import org.lossmeter.report.status.CampaignStatus.Profile;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AnswerObstacle;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.reader.FaultReader;

/** The page of a campaign of 3,000 trials, whose names are markup or too long for a line. */
@Tag("extended")
class StatusPageTest {
  private static final String MARKUP = "<img src=x onerror=\"document.title='run'\"></h2>&amp;";
  private static final Endpoint ANY_PORT = new Endpoint("127.0.0.1", 0);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1366,768,3", "375,667,7"})
  void pageIsReadableAndFollowsTheCampaign(int width, int height, int maxScreenCount)
      throws Exception {
    AtomicReference<CampaignStatus> status = new AtomicReference<>(CampaignStatus.STARTING);
    try (Browser browser = Browser.startOrSkip(directory, width, height)) {
      try (ReadOnlyHttpServer server = StatusPages.startServer(ANY_PORT, directory, status::get)) {
        browser.loadPage("http://" + server.getEndpoint() + "/");
        assertThat(browser.readVisibleText()).contains("Campaign is starting");

        status.set(createStatus(1_200, 0));
        browser.awaitText("1,200 of 3,000 trials finished");
        double firstBarWidth = measureFirstBar(browser);
        browser.saveScreenshot("status-clean-" + width);
        browser.evaluateExpression("document.querySelector('.expected details').open = true");

        status.set(createStatus(2_400, 700));
        browser.awaitText("700 attempts: 700 with a loss. The table has the worst 10");
        assertThat(measureFirstBar(browser)).isLessThan(firstBarWidth);
        assertThat(
                browser
                    .evaluateExpression("document.querySelector('.expected details').open")
                    .asBoolean())
            .isTrue();
        browser.evaluateExpression("document.querySelector('.expected details').open = false");
        browser.saveScreenshot("status-loss-" + width);

        assertThat(browser.readVisibleText())
            .contains(
                MARKUP + ": no",
                "120 machines: 117 available, 3 slow",
                "100 attempts: 100 in the phase load");
        assertThat(
                browser
                    .evaluateExpression(
                        "document.getElementById('overview').getBoundingClientRect().bottom")
                    .asInt())
            .as("the end of the answers")
            .isLessThan(height);
        assertThat(browser.evaluateExpression("document.images.length").asInt()).isZero();
        assertThat(browser.evaluateExpression("document.title").asText())
            .isEqualTo("lossmeter: Campaign 2027-01-11 is running");
        assertThat(browser.evaluateExpression("document.documentElement.scrollHeight").asInt())
            .isLessThan(maxScreenCount * height);
        browser.evaluateExpression(
            "document.querySelectorAll('details').forEach(details => details.open = true)");
        browser.saveScreenshot("status-open-" + width);
        assertThat(
                browser
                    .evaluateExpression(
                        "Math.max(...[...document.querySelectorAll('main *')].map(element => element.getBoundingClientRect().right))")
                    .asDouble())
            .isLessThanOrEqualTo(width);
        assertThat(
                browser
                    .evaluateExpression(
                        "Math.min(...[...document.querySelectorAll('main *')].map(element => parseFloat(getComputedStyle(element).fontSize)))")
                    .asDouble())
            .isGreaterThanOrEqualTo(12);
      }
      browser.awaitText("This page is out of date");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET /status.json,localhost:1,200",
    "HEAD /,127.0.0.1,200",
    "GET /trials/0001-a.0002-attempt-1/report.html,localhost,200",
    "GET /,other.example,403",
    "POST /,localhost,405",
    "DELETE /report.html,localhost,405",
    "GET /report.html,localhost,200",
    "GET /campaign.json,localhost,404",
    "GET /trials/%2e%2e/%2e%2e/report.html,localhost,404"
  })
  void servesOnlyReadsOfTheStatusAndTheReports(String request, String host, int expectedStatus)
      throws IOException {
    Path campaign = directory.resolve("night");
    Files.writeString(
        Files.createDirectories(campaign.resolve("trials/0001-a.0002-attempt-1"))
            .resolve("report.html"),
        "report");
    Files.writeString(campaign.resolve("campaign.json"), "{}");
    Files.writeString(directory.resolve("report.html"), "outside the campaign");

    try (ReadOnlyHttpServer server =
            StatusPages.startServer(ANY_PORT, campaign, () -> CampaignStatus.STARTING);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getEndpoint().port())) {
      socket
          .getOutputStream()
          .write(
              "%s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n"
                  .formatted(request, host)
                  .getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 " + expectedStatus)
          .doesNotContain("outside the campaign");
    }
  }

  @Test
  void refreshKeepsTheSelectionAndTheFocus() throws Exception {
    AtomicReference<CampaignStatus> status = new AtomicReference<>(createStatus(1_200, 0));
    try (Browser browser = Browser.startOrSkip(directory, 1_366, 768);
        ReadOnlyHttpServer server = StatusPages.startServer(ANY_PORT, directory, status::get)) {
      // A trial's report links here before the campaign has written its own.
      browser.loadPage("http://" + server.getEndpoint() + "/report.html#matrix");
      browser.evaluateExpression("document.querySelector('#faults-0 summary').focus()");
      browser.evaluateExpression(
          "getSelection().selectAllChildren(document.querySelector('#profile-2 h2'))");
      Files.writeString(directory.resolve("report.html"), "the report");

      status.set(createStatus(2_400, 700));
      browser.awaitText("2,400 of 3,000 trials finished");

      assertThat(browser.evaluateExpression("getSelection().toString()").asText())
          .isEqualTo("async-control: control");
      assertThat(browser.evaluateExpression("document.activeElement.parentNode.id").asText())
          .isEqualTo("faults-0");
      String updatedHtml = readMainHtml(browser);
      browser.loadPage("http://" + server.getEndpoint() + "/");
      assertThat(updatedHtml).isEqualTo(readMainHtml(browser));
    }
  }

  @Test
  void frozenServerIsReportedWhileItsRequestIsOpen() throws Exception {
    AtomicReference<CompletableFuture<CampaignStatus>> reply =
        new AtomicReference<>(CompletableFuture.completedFuture(CampaignStatus.STARTING));
    try (Browser browser = Browser.startOrSkip(directory, 1_366, 768);
        ReadOnlyHttpServer server =
            StatusPages.startServer(ANY_PORT, directory, () -> reply.get().join())) {
      browser.loadPage("http://" + server.getEndpoint() + "/");
      // Without a timeout, only the warning's own timer can show it.
      browser.evaluateExpression("void (AbortSignal.timeout = () => new AbortController().signal)");
      reply.set(new CompletableFuture<>());
      try {
        browser.awaitText("the server does not respond.");
      } finally {
        reply.get().complete(createStatus(1_200, 0));
      }

      browser.awaitText("1,200 of 3,000 trials finished");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "STOPPED,true,true",
    "STOPPED,false,false",
    "COMPLETE,true,true",
    "RUNNING,true,false"
  })
  void linksTheReportOfACampaignWithoutACoordinator(
      CampaignStatus.State state, boolean hasReport, boolean expectedLink) throws IOException {
    if (hasReport) {
      Files.writeString(directory.resolve("report.html"), "the report");
    }
    CampaignStatus status =
        new CampaignStatus(
            CampaignStatus.FORMAT_VERSION,
            state,
            "night",
            null,
            false,
            null,
            0.01,
            CampaignStatus.STARTING.trials(),
            List.of(),
            List.of(),
            List.of(),
            List.of());

    try (ReadOnlyHttpServer server = StatusPages.startServer(ANY_PORT, directory, () -> status)) {
      String page = IOUtils.toString(URI.create("http://" + server.getEndpoint() + "/"), UTF_8);

      assertThat(page.contains("Open the report")).isEqualTo(expectedLink);
    }
  }

  private static String readMainHtml(Browser browser) throws Exception {
    return browser.evaluateExpression("document.querySelector('main').outerHTML").asText();
  }

  private static double measureFirstBar(Browser browser) throws Exception {
    return browser
        .evaluateExpression("document.querySelector('.not_yet rect').getBoundingClientRect().width")
        .asDouble();
  }

  private static CampaignStatus createStatus(int finishedCount, int lossCount) {
    return new CampaignStatus(
        CampaignStatus.FORMAT_VERSION,
        CampaignStatus.State.RUNNING,
        "2027-01-11",
        "2027-01-11T22:00:00Z",
        false,
        Verdict.INCONCLUSIVE,
        0.01,
        new CampaignStatus.Trials(3_000, finishedCount, 100, 2_900 - finishedCount),
        List.of(
            createProfile("production-" + "x".repeat(60), Answer.NOT_YET, finishedCount, 0),
            createProfile(
                MARKUP, lossCount == 0 ? Answer.NOT_YET : Answer.NO, finishedCount, lossCount),
            createProfile("async-control", null, 24, 12)),
        IntStream.range(0, lossCount)
            .mapToObj(
                index ->
                    new CampaignStatus.Finding(
                        FindingKind.LOSS,
                        formatDirectory(index),
                        "trial",
                        MARKUP,
                        "split-brain",
                        90_000 - index,
                        index > 0))
            .toList(),
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    new CampaignStatus.RunningAttempt(
                        formatDirectory(finishedCount + index),
                        "trial",
                        MARKUP,
                        "split-brain",
                        "load",
                        7,
                        10,
                        35_000,
                        2_100_000,
                        2_099_400,
                        "load 0:00:35: 2,100,000 sent, 2,099,400 acknowledged"))
            .toList(),
        IntStream.range(0, 120)
            .mapToObj(
                index ->
                    new CampaignStatus.Machine(
                        "host-" + index + ":7400",
                        index < 117 ? "available" : "slow",
                        index < 117 ? "" : "an attempt was degraded: " + MARKUP))
            .toList());
  }

  private static Profile createProfile(
      String name, Answer answer, int finishedCount, int lossCount) {
    int trialCount = finishedCount / 24;
    double bound = 0.6 / trialCount;
    CampaignTotals totals =
        Json.getMapper()
            .convertValue(
                Map.of(
                    "failovers",
                    10 * trialCount,
                    "failovers_with_loss",
                    lossCount / 12,
                    "loss_bounds",
                    new LossBounds(1_000L * lossCount, 1_000L * lossCount)),
                CampaignTotals.class);
    return new Profile(
        name,
        null,
        answer == null ? Expectation.LOSS : Expectation.ZERO_LOSS,
        answer,
        answer == Answer.NOT_YET ? List.of(AnswerObstacle.UNSEALED_CAMPAIGNS) : List.of(),
        bound,
        FaultReader.PRESETS.stream()
            .map(
                fault ->
                    new Fault(
                        fault, totals, bound, Math.max(0, 60L - trialCount), fault.equals("pause")))
            .toList());
  }

  private static String formatDirectory(int index) {
    return "trials/%04d-production-split-brain-attempt-1-3fa85c10".formatted(index);
  }
}
