package org.lossmeter.coordinator.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOSupplier;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.process.ReadOnlyHttpServer;
import org.lossmeter.process.ReadOnlyHttpServer.Response;
import org.lossmeter.report.ReportFormat;
import org.lossmeter.report.html.HtmlRenderer;
import org.lossmeter.report.status.CampaignStatus;

/** The paths of {@code status --serve}. Of the directory's files, it serves only HTML reports. */
public final class StatusPages {
  private static final String HTML_TYPE = "text/html";
  private static final Pattern REPORT_PATH =
      Pattern.compile("/((?:trials/\\w[\\w.-]*/)?report\\.html)");
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  private final Path directory;
  private final IOSupplier<CampaignStatus> source;

  private StatusPages(Path directory, IOSupplier<CampaignStatus> source) {
    this.directory = directory;
    this.source = source;
  }

  /**
   * On a loopback address, requests for any other host are refused. A web site could otherwise read
   * the page through a name of its own that resolves to that address.
   */
  public static ReadOnlyHttpServer startServer(
      Endpoint address, Path directory, IOSupplier<CampaignStatus> source) throws IOException {
    StatusPages pages = new StatusPages(directory, source);
    boolean loopback = LOOPBACK_HOST.matcher(address.host()).matches();
    return new ReadOnlyHttpServer(
        address,
        (path, host) ->
            loopback && host != null && !LOOPBACK_HOST.matcher(host).matches()
                ? Response.ofError(
                    HttpURLConnection.HTTP_FORBIDDEN,
                    "the Host header must be localhost or a loopback address")
                : pages.renderPath(path));
  }

  private Response renderPath(String path) throws IOException {
    return switch (path) {
      case "/" -> renderStatus();
      // A trial's report links to the campaign's, which a running campaign has yet to write.
      case "/report.html" -> hasReport() ? readReport(path) : renderStatus();
      case "/status.json" ->
          Response.of("application/json", new String(Json.toIndentedBytes(source.get()), UTF_8));
      case "/status.js" ->
          Response.of(
              "text/javascript",
              IOUtils.resourceToString("/org/lossmeter/coordinator/status/status.js", UTF_8));
      default -> readReport(path);
    };
  }

  private Response renderStatus() throws IOException {
    return Response.of(HTML_TYPE, HtmlRenderer.renderStatus(source.get(), hasReport()));
  }

  private boolean hasReport() {
    return Files.isRegularFile(directory.resolve(ReportFormat.HTML.getFileName()));
  }

  private Response readReport(String path) throws IOException {
    Matcher report = REPORT_PATH.matcher(path);
    return report.matches() && Files.isRegularFile(directory.resolve(report.group(1)))
        ? Response.of(HTML_TYPE, Files.readString(directory.resolve(report.group(1))))
        : Response.NOT_FOUND;
  }
}
