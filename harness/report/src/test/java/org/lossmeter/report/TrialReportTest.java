package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.report.html.HtmlRenderer;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.trial.ObservationFactory;
import org.lossmeter.settings.SettingsLoader;

class TrialReportTest {
  @TempDir Path directory;

  @Test
  void statesServerVersionAndNoCaveatForCleanFailover() throws IOException {
    for (String report : renderReports(createRecording(SyntheticAttempt.CLEAN, "kill-9"))) {
      assertThat(report)
          .contains(
              "Server versions: 9.6.0 (database-1, database-3)", "sent 60,000 of 60,000", "(exact)")
          .doesNotContain("Caveats", "load.rate: auto");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SHORTFALL|kill-9|Load shortfall, of 60,000 scheduled writes: 5,000 dropped",
        "RECOVERY|crash-restart|This was a recovery, not a failover",
        "LOG_ONLY|kill-9|Loss bounds: 0 to 1. The new primary has 1 acknowledged write only in its log"
      })
  void statesWhatLimitsTheVerdict(SyntheticAttempt kind, String fault, String expected)
      throws IOException {
    for (String report : renderReports(createRecording(kind, fault))) {
      assertThat(report).contains(expected);
    }
  }

  @Test
  void doesNotAttributeAPartialLogToAPurge() throws IOException {
    Recording clean = createRecording(SyntheticAttempt.CLEAN, "kill-9");
    Recording partial =
        new Recording(
            clean.trial().markLogPurged(),
            clean.events(),
            clean.outcomes(),
            clean.markers(),
            clean.state(),
            clean.log());

    for (String report : renderReports(partial)) {
      assertThat(report).contains("only a part of the log was read").doesNotContain("had purged");
    }
  }

  @Test
  void doesNotCallMissedFailoverRecovery() throws IOException {
    for (String report : renderReports(createRecording(SyntheticAttempt.RECOVERY, "kill-9"))) {
      assertThat(report).contains("no_failover").doesNotContain("recovery");
    }
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,true"})
  void evidenceStatesWhetherTheServersChanged(String finalVersion, boolean expected)
      throws IOException {
    Recording clean = createRecording(SyntheticAttempt.CLEAN, "kill-9");
    Observations original = clean.trial().observations();
    Observations observations =
        ObservationFactory.createObservations(
            original.roles(),
            original.rounds(),
            List.of(),
            List.of(),
            List.of(new ServerObservation("database-1", "1", new TreeMap<>())),
            List.of(new ServerObservation("database-1", finalVersion, new TreeMap<>())),
            /* rateMeasured= */ false,
            original.totalLoad(),
            null);
    TrialResult result =
        TrialAnalyzer.analyze(
            new Recording(
                clean.trial().withObservations(observations),
                clean.events(),
                clean.outcomes(),
                clean.markers(),
                clean.state(),
                clean.log()));

    assertThat(AttemptRules.assessAttempt(result, null).serversChanged()).isEqualTo(expected);
  }

  @Test
  void statesMeasuredRateAndEachKindOfShortfall() throws IOException {
    Recording clean = createRecording(SyntheticAttempt.CLEAN, "kill-9");
    Observations original = clean.trial().observations();
    Observations observations =
        ObservationFactory.createObservations(
            original.roles(),
            original.rounds(),
            List.of(),
            List.of(),
            original.servers(),
            original.finalServers(),
            /* rateMeasured= */ true,
            new LoadObservation(60_000, 60_000, 59_000, 700, 20, 0, Map.of()),
            null);

    for (String report :
        renderReports(
            new Recording(
                clean.trial().withObservations(observations),
                clean.events(),
                clean.outcomes(),
                clean.markers(),
                clean.state(),
                clean.log()))) {
      assertThat(report)
          .contains(
              "1,000 writes/s, chosen by load.rate: auto",
              "300 dropped",
              "700 skipped",
              "20 stalled");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "async|0|never|Your configuration runs async replication (my.cnf, line 9: flag is OFF).",
        "semi-sync|1|10s|Your configuration falls back to async replication after 10s (my.cnf, line 9",
        "semi-sync|2|never|semi-sync, wait_count=2, fallback_timeout=never, ack_point=receive."
      })
  void statesObservedReplicationAndChangedSettings(
      String mode, int waitCount, String fallbackTimeout, String expected) throws IOException {
    ServerObservation server =
        new ServerObservation(
            "database-1",
            "9.6.0",
            new TreeMap<>(),
            new ReplicationObservation(
                mode, waitCount, fallbackTimeout, "receive", "my.cnf, line 9: flag is OFF"),
            new ConfigurationObservation(
                List.of(),
                List.of(
                    SettingChange.createRequired("binlog_format", "MIXED", "ROW"),
                    SettingChange.createIsolation("datadir"))));
    Recording recording =
        SyntheticAttempt.CLEAN.createRecording(
            "00000000000000a1",
            "test",
            SettingsLoader.load(null, List.of("load.clients=4"), 8),
            Map.of(Diagnosis.LOCAL_CONFIGURATION_LABEL, "our files/local.yaml"),
            server);

    for (String report : renderReports(recording)) {
      assertThat(report)
          .containsSubsequence(
              expected,
              "binlog_format from MIXED to ROW.",
              "datadir.",
              "--local-config 'our files/local.yaml'");
      assertThat(report.contains("Your configuration"))
          .isEqualTo(expected.startsWith("Your configuration"));
    }
  }

  @Test
  void printsNoFailureReasonAsNodeName() throws IOException {
    SyntheticCampaign campaign =
        new SyntheticCampaign(directory, 1)
            .planTrial("safe", Expectation.ZERO_LOSS, "fault.count=2")
            .addAttempts(SyntheticAttempt.CLEAN);

    assertThat(campaign.renderReport(ReportFormat.HTML))
        .contains("; reason: unreachable")
        .doesNotContain("(unreachable)");
  }

  private static Recording createRecording(SyntheticAttempt kind, String fault) {
    return kind.createRecording(
        "00000000000000a1",
        "test",
        SettingsLoader.load(
            null, List.of("fault.type=" + fault, "load.clients=4", "load.rate=1000"), 8),
        Map.of(),
        new ServerObservation("database-1", "9.6.0", new TreeMap<>()));
  }

  private List<String> renderReports(Recording recording) throws IOException {
    TrialResult result = TrialAnalyzer.analyze(recording);
    return List.of(TrialText.format(result), HtmlRenderer.renderTrial(directory, result));
  }
}
