package org.lossmeter.systemtests.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.process.Commands;

@Tag("extended")
@Tag("postgresql")
class PatroniAccessTest {
  /** Either would let the token's holder run programs as the servers' user. */
  @Test
  void tokenControlsNeitherPatroniNorItsSuperuserSession(@TempDir Path directory) throws Exception {
    String[] settings =
        "database.type=postgresql failover.manager=patroni failover.detection_timeout=6s load.rate=100 load.on_timeout=close fault.type=switchover"
            .split(" ");
    AdapterContractTest.assumeRunnable(List.of(settings));
    try (RunningTrial trial = new RunningTrial(directory, settings)) {
      trial.awaitLoad();
      String login =
          "lossmeter:" + Files.readString(trial.outputDirectory.resolve("database.token")).strip();
      JsonNode configuration = readConfiguration(trial);

      SoftAssertions softly = new SoftAssertions();
      softly
          .assertThat(patchConfiguration(configuration, login))
          .isEqualTo(HttpURLConnection.HTTP_UNAUTHORIZED);
      // A role's value overrides the one that the token's role can set as the database's owner.
      softly
          .assertThat(querySuperuserSettings(configuration, login))
          .contains("search_path=pg_catalog");
      softly.assertAll();
      assertThat(trial.awaitResult(0).at("/rounds/0/new_primary").asText())
          .isIn("database-2", "database-3");
    }
  }

  private static JsonNode readConfiguration(RunningTrial trial) throws Exception {
    try (Stream<Path> attempts = Files.list(trial.outputDirectory.resolve("data/attempts"))) {
      Path file = attempts.findAny().orElseThrow().resolve("data/database-1/server/patroni.yml");
      return Json.getMapper().readTree(file.toFile());
    }
  }

  /** Returns the response's status. An unread body would make Patroni reset the connection. */
  private static int patchConfiguration(JsonNode configuration, String login) throws Exception {
    String address = configuration.at("/restapi/connect_address").asText();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address + "/config"))
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
            .method("PATCH", HttpRequest.BodyPublishers.noBody())
            .build();
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .build()
        .send(request, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  private static String querySuperuserSettings(JsonNode configuration, String login)
      throws Exception {
    JsonNode server = configuration.get("postgresql");
    return Commands.runProcess(
        new ProcessBuilder(
            server.get("bin_dir").asText() + "/psql",
            "-XAtw",
            "--dbname=postgresql://" + login + "@" + server.get("connect_address").asText(),
            "--command=SELECT rolconfig FROM pg_roles WHERE rolsuper"),
        "psql");
  }
}
