package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.result.Answer.NOT_YET;
import static org.lossmeter.result.Answer.YES;
import static org.lossmeter.result.Verdict.INCONCLUSIVE;
import static org.lossmeter.result.Verdict.LOSS;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.KnownLoss;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.CampaignModel.Attempt;

/** Which losses of other profiles, variants and campaigns block a clean profile. */
class FingerprintTest {
  private static final String FILES = "{'database': {'configuration': 'production'}}";

  private final CampaignModel pool = new CampaignModel();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'load': {'rate': %s}                                          | 1      | 2      | NOT_YET
      'conditions': {'link_latency': '%s'}                          | 0s     | 20ms   | NOT_YET
      'database': {'configuration': '%s'}                           | a      | copy   | NOT_YET
      'database': {'cluster': 'a'}, 'replication': {'mode': '%s'}   | sync   | async  | NOT_YET
      'database': {'settings': {'fsync': '%s'}}                     | on     | true   | NOT_YET
      'database': {'settings': {'unreported': '%s'}}                | on     | off    | YES
      'database': {'settings': {'FSYNC': '%s'}}                     | on     | true   | NOT_YET
      'database': {'settings': {'%s': 'warning'}}                   | logged | other  | NOT_YET
      'database': {'type': '%s'}                                    | a      | b      | YES
      'database': {'nodes': %s}                                     | 5      | 3      | YES
      'replication': {'ack_point': '%s'}                            | fsync  | read   | YES
      'failover': {'manager': 'builtin', 'require_quorum': %s}      | true   | false  | YES
      'failover': {'manager': 'tool', 'require_quorum': %s}         | true   | false  | NOT_YET
      'failover': {'manager': 'builtin', 'detection_timeout': '%s'} | 3s     | 4s     | YES
      'failover': {'manager': 'tool', 'detection_timeout': '%s'}    | 3s     | 4s     | YES
      'failover': {'manager': 'external', 'detection_timeout': '%s'} | 3s    | 4s     | NOT_YET
      'failover': {'manager': 'command', 'detection_timeout': '%s'} | 3s     | 4s     | NOT_YET
      'database': {'configuration': 'a'}, 'failover': {'manager': 'tool', 'detection_timeout': '%s'} | 3s | 4s | NOT_YET
      'database': {'type': 'builtin', 'group_commit_interval': '%s'} | 5ms   | 20ms   | YES
      'database': {'type': 'mariadb', 'group_commit_interval': '%s'} | 5ms   | 20ms   | NOT_YET
      'replication': {'ack_point': 'receive', 'fsync_interval': '%s'} | 1s   | 2s     | YES
      'replication': {'ack_point': 'fsync', 'fsync_interval': '%s'} | 1s     | 2s     | NOT_YET
      'database': {'type': 'mariadb'}, 'replication': {'ack_point': 'receive', 'fsync_interval': '%s'} | 1s | 2s | NOT_YET
      'database': {'nodes': 3}, 'replication': {'mode': '%s'}       | sync   | semi-sync | YES
      'database': {'nodes': 2}, 'replication': {'mode': '%s'}       | sync   | semi-sync | NOT_YET
      'database': {'nodes': 3}, 'replication': {%s}                 | 'mode': 'sync' | 'mode': 'semi-sync', 'wait_count': 2 | NOT_YET
      'database': {'nodes': 2}, 'failover': {'manager': 'builtin', 'promotion': '%s'} | most-received | first-reachable | NOT_YET
      'database': {'nodes': 3}, 'failover': {'manager': 'builtin', 'promotion': '%s'} | most-received | first-reachable | YES
      'load': {'retries': %s}                                       | 0      | 3      | YES
      """)
  void lossBlocksAnotherNameUnlessASettingOfTheSystemDiffers(
      String template, String cleanValue, String losingValue, Answer expected) {
    Consumer<Attempt> observe =
        attempt ->
            attempt.servers = new ServerSummary(List.of("1.0"), Map.of("fsync", List.of("on")));
    pool.useSettings("{" + template.formatted(cleanValue) + "}").addTrial(observe);
    pool.useSettings("{" + template.formatted(losingValue) + "}");
    addOtherProfile(observe.andThen(Attempt::loseWrites)).assertResult(LOSS, expected);
  }

  @ParameterizedTest
  @CsvSource({"rpl_semi_sync_source_timeout,YES", "appendfsync,NOT_YET"})
  void toggleSeparatesOnlyServersThatReportSemiSync(String reportedName, Answer expected) {
    String template = "{'failover': {'manager': 'builtin', 'toggle_semi_sync': %s}}";
    Consumer<Attempt> observe =
        attempt ->
            attempt.servers = new ServerSummary(List.of("1.0"), Map.of(reportedName, List.of("1")));
    pool.useSettings(template.formatted(true)).addTrial(observe);
    pool.useSettings(template.formatted(false));
    addOtherProfile(observe.andThen(Attempt::loseWrites)).assertResult(LOSS, expected);
  }

  @Test
  void unresolvedRoundBlocksARenamedProfile() {
    pool.addCleanTrial();
    addOtherProfile(Attempt::leaveRoundUnresolved).assertResult(INCONCLUSIVE, NOT_YET);
  }

  @ParameterizedTest
  @CsvSource({"own,2", "other,1", "other,2"})
  void lossOfAControlOnTheSameSystemBlocksUnderAnyFault(String fault, int step) {
    String template = "{'fault': {'type': '%s', 'steps': [%s]}}";
    pool.fault = "own";
    pool.useSettings(template.formatted(pool.fault, 1)).addCleanTrial().fault = fault;
    pool.useSettings(template.formatted(fault, step));
    pool.addTrial("control", Expectation.LOSS, List.of(Attempt::loseWrites))
        .assertResult(INCONCLUSIVE, NOT_YET);
  }

  @ParameterizedTest
  @CsvSource({
    "configuration.digest,1,NOT_YET",
    "configuration.added,1,NOT_YET",
    "configuration.overridden,1,NOT_YET",
    "load_sql_sha256,1,NOT_YET",
    "failover_tool_sha256,1,NOT_YET",
    "failover_tool_version,1,YES",
    "upgrade_version,1,NOT_YET",
    "configuration.digest,0,YES",
    "sync_binlog,1,YES"
  })
  void editedFilesSeparateSystemsOnlyByAnObservedDifference(
      String editedName, int losingWaitCount, Answer expected) {
    pool.useSettings(FILES)
        .addTrial(
            attempt -> {
              observeClients(attempt, "reply", 1);
              attempt.servers = attempt.servers.withSettings(Map.of(editedName, List.of("new")));
            });
    addOtherProfile(
            attempt -> {
              observeClients(attempt, "reply", losingWaitCount);
              attempt.servers = attempt.servers.withSettings(Map.of(editedName, List.of("old")));
              attempt.loseWrites();
            })
        .assertResult(LOSS, expected);
  }

  @ParameterizedTest
  @CsvSource({"WAIT 1,NOT_YET", "WAIT 2,YES"})
  void commitContractSeparatesSystemsWhateverReplicationWasDerived(
      String confirmation, Answer expected) {
    pool.useSettings(FILES).addTrial(attempt -> observeClients(attempt, "WAIT 1", 1));
    addOtherProfile(
            attempt -> {
              observeClients(attempt, confirmation, 0);
              attempt.loseWrites();
            })
        .assertResult(LOSS, expected);
  }

  @ParameterizedTest
  @CsvSource({"1,false,NOT_YET", "0,false,YES", "0,true,NOT_YET"})
  void legacyLossMatchesByTheReplicationOfUniformNodes(
      int waitCount, boolean nodesDiffer, Answer expected) {
    Map<String, String> distributions = nodesDiffer ? Map.of("fsync", "off on 1, on on 2") : null;
    pool.useSettings(FILES)
        .addTrial(
            attempt -> {
              observeClients(attempt, "WAIT 1", 1);
              attempt.servers =
                  attempt
                      .servers
                      .withSettings(createDigest("new"))
                      .withDistributions(distributions);
            });
    addOtherProfile(
            attempt -> {
              observeClients(attempt, "", waitCount);
              attempt.servers =
                  CampaignModel.SERVERS
                      .withSettings(createDigest("old"))
                      .withDistributions(distributions);
              attempt.legacyFormat = true;
              attempt.build = "0.3.0";
              attempt.loseWrites();
            })
        .assertResult(LOSS, expected);
  }

  @ParameterizedTest
  @CsvSource({"off on 1,NOT_YET", "off on 2,YES"})
  void numberOfNodesWithEachValueSeparatesSystems(String distribution, Answer expected) {
    pool.addTrial(
        attempt ->
            attempt.servers = attempt.servers.withDistributions(Map.of("fsync", "off on 1")));
    addOtherProfile(
            attempt -> {
              attempt.servers = attempt.servers.withDistributions(Map.of("fsync", distribution));
              attempt.loseWrites();
            })
        .assertResult(LOSS, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "safe,other,false,NOT_YET",
    "other,production,false,NOT_YET",
    "other,other,true,NOT_YET",
    "other,other,false,YES"
  })
  void unobservedLossMatchesByNameByFilesOrByItsVariantsServers(
      String profile, String configuration, boolean observedEarlier, Answer expected) {
    pool.useSettings(FILES).addCleanTrial().campaignId = "night-2";
    pool.useSettings(FILES.replace("production", configuration));
    if (observedEarlier) {
      pool.addTrial(profile, Expectation.ZERO_LOSS, List.of(attempt -> {}));
    }
    pool.addTrial(profile, Expectation.ZERO_LOSS, List.of(FingerprintTest::loseUnobserved))
        .assertResult(LOSS, expected);
  }

  @ParameterizedTest
  @CsvSource({"close,close,NOT_YET", "close,cancel,YES", "cancel,both,NOT_YET"})
  void unobservedLossMatchesOnlyThePlannedClients(
      String cleanAction, String losingAction, Answer expected) {
    String template = "{'load': {'on_timeout': '%s'}}";
    pool.useSettings(template.formatted(cleanAction)).addCleanTrial();
    pool.useSettings(template.formatted(losingAction));
    addOtherProfile(FingerprintTest::loseUnobserved).assertResult(LOSS, expected);
  }

  @Test
  void unobservedLossUnderOtherAppliedSettingsDoesNotChangeTheAnswer() {
    pool.addCleanTrial().campaignId = "night-2";
    pool.useSettings("{'replication': {'mode': 'semi-sync', 'fallback_timeout': '10s'}}")
        .addTrial(FingerprintTest::loseUnobserved);

    assertThat(pool.listAnswers()).containsExactly(YES, Answer.NO);
  }

  @ParameterizedTest
  @CsvSource({"1.0,INCONCLUSIVE,NOT_YET", "2.0,ZERO_LOSS,YES"})
  void lossOfAnExcludedCampaignBlocksAMatchingProfile(
      String version, Verdict expectedVerdict, Answer expectedAnswer) {
    TrialSummary trial = pool.addCleanTrial().trials.get(0);
    Fingerprint fingerprint =
        Fingerprints.ofAttempt(
            trial,
            pool.settingsByDigest.get(trial.settingsDigest()),
            CampaignModel.createAttempt(
                attempt -> attempt.servers = new ServerSummary(List.of(version), Map.of())));
    KnownLoss loss =
        Json.fromBytes(
            Json.toBytes(new KnownLoss("night-0", 7, fingerprint, false)), KnownLoss.class);
    pool.scope =
        new CampaignScope(
            List.of("night-1"), List.of(), List.of(), List.of("night-0"), List.of(loss));

    assertThat(loss.fingerprint()).isEqualTo(fingerprint);
    pool.assertResult(expectedVerdict, expectedAnswer);
  }

  @ParameterizedTest
  @CsvSource({
    "payments,,false,NOT_YET",
    "payments,payments,true,NOT_YET",
    "payments,orders,false,NOT_YET",
    "payments,orders,true,YES",
    ",orders,false,NOT_YET",
    ",orders,true,YES"
  })
  void onlyAnApplicationsOwnLossSparesOtherApplications(
      String application, String losingApplication, boolean onlyApplicationLoss, Answer expected) {
    pool.useSettings(FILES).addTrial(attempt -> observeApplication(attempt, application));
    addOtherProfile(
            attempt -> {
              observeApplication(attempt, losingApplication);
              attempt.loseWrites();
              attempt.onlyApplicationLoss = onlyApplicationLoss;
            })
        .assertResult(LOSS, expected);
  }

  @ParameterizedTest
  @CsvSource({"payments, same, NOT_YET", "payments, other, YES", "orders, other, NOT_YET"})
  void applicationsOwnLossFollowsItsNameAndItsProgram(
      String application, String digest, Answer expected) {
    pool.useSettings(FILES).addTrial(attempt -> observeProgram(attempt, application, digest));
    addOtherProfile(
            attempt -> {
              observeProgram(attempt, "orders", "same");
              attempt.loseWrites();
              attempt.onlyApplicationLoss = true;
            })
        .assertResult(LOSS, expected);
  }

  @Test
  void applicationsOwnLossIgnoresWhatTheProbesDoOnATimeout() {
    pool.useSettings(FILES)
        .addTrial(
            attempt ->
                attempt.servers =
                    attempt.servers.withCommitContracts(
                        List.of(new CommitContract(null, null, true, 3, "orders"))));
    addOtherProfile(
            attempt -> {
              observeApplication(attempt, "orders");
              attempt.loseWrites();
              attempt.onlyApplicationLoss = true;
            })
        .assertResult(LOSS, Answer.NOT_YET);
  }

  private static void observeProgram(Attempt attempt, String application, String digest) {
    observeApplication(attempt, application);
    attempt.servers =
        attempt.servers.withSettings(Map.of(ServerObservation.APPLICATION_DIGEST, List.of(digest)));
  }

  private static void observeApplication(Attempt attempt, String application) {
    attempt.servers =
        attempt.servers.withCommitContracts(
            List.of(new CommitContract(null, null, false, 0, application)));
  }

  private CampaignModel addOtherProfile(Consumer<Attempt> change) {
    pool.campaignId = "night-2";
    return pool.addTrial("other", Expectation.ZERO_LOSS, List.of(change));
  }

  private static void loseUnobserved(Attempt attempt) {
    attempt.loseWrites();
    attempt.stopByHarness();
  }

  private static Map<String, List<String>> createDigest(String digest) {
    return Map.of("configuration.digest", List.of(digest));
  }

  private static void observeClients(Attempt attempt, String confirmation, int waitCount) {
    attempt.servers =
        attempt.servers.withCommitContracts(
            List.of(new CommitContract(confirmation, null, false, 0)));
    attempt.replication = new ReplicationObservation("any", waitCount, "never", "receive", null);
  }
}
