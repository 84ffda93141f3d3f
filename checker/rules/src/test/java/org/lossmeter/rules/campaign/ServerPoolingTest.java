package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.result.ServerSummary;

class ServerPoolingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      configuration.digest | a/a/b     | a/a/b     | 1
      configuration.digest | a/a/b     | b/b/a     | 2
      configuration.digest | a/a/b     | b/a/a     | 2
      sync_binlog          | 1/1/0     | 0/1/1     | 1
      sync_binlog          | 1/1/0     | 0/0/1     | 2
      version              | 15/15/16  | 16/15/15  | 1
      version              | 15/15/16  | 16/16/15  | 2
      synchronous_commit   | on        | on, but local during step relax | 1
      synchronous_commit   | on        | on, but local during step a, but off during step b | 1
      synchronous_commit   | off       | on, but off during step relax | 2
      wal_sender_timeout   | absent    | 1s during step relax | 1
      wal_sender_timeout   | absent    | 1s during step a, but 2s during step b | 1
      """)
  void variantsDependOnTheNodesAndNotOnTheFault(
      String name, String firstValues, String secondValues, int expectedVariantCount) {
    CampaignModel campaign =
        new CampaignModel()
            .addTrial(attempt -> attempt.servers = summarizeServers(name, firstValues))
            .addTrial(attempt -> attempt.servers = summarizeServers(name, secondValues));

    assertThat(campaign.listProfiles()).hasSize(expectedVariantCount);
  }

  @ParameterizedTest
  @CsvSource({"wal_log_hints,1", "max_connections,2"})
  void storedDigestDoesNotSplitAProfileByRoundCount(String addedName, int expectedVariantCount) {
    List<SettingChange> changes = List.of(SettingChange.createRequired(addedName, "off", "on"));
    CampaignModel campaign =
        new CampaignModel()
            .addTrial(attempt -> attempt.servers = summarizeFormat3Server("", List.of()))
            .addTrial(attempt -> attempt.servers = summarizeFormat3Server(addedName, changes));

    assertThat(campaign.listProfiles()).hasSize(expectedVariantCount);
  }

  /** In format 3, the stored digest and names depend on all of {@code changes}. */
  private static ServerSummary summarizeFormat3Server(
      String addedName, List<SettingChange> changes) {
    Map<String, String> settings =
        Map.of("configuration.digest", "digest " + addedName, "configuration.added", addedName);
    ConfigurationObservation configuration =
        new ConfigurationObservation(List.of("fsync = on"), changes);
    return ServerSummary.of(
        List.of(
            new ServerObservation(
                "database-1", "1.0", new TreeMap<>(settings), null, configuration)));
  }

  private static ServerSummary summarizeServers(String name, String valuesByNode) {
    List<String> values = List.of(valuesByNode.split("/", -1));
    return ServerSummary.of(
        IntStream.range(0, values.size())
            .mapToObj(index -> createServer("database-" + (index + 1), name, values.get(index)))
            .toList());
  }

  private static ServerObservation createServer(String node, String name, String value) {
    boolean isVersion = name.equals("version");
    return new ServerObservation(
        node,
        isVersion ? value : "1.0",
        new TreeMap<>(isVersion || value.equals("absent") ? Map.of() : Map.of(name, value)));
  }
}
