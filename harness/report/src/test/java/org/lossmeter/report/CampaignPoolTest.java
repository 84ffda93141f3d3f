package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.report.SyntheticAttempt.CLEAN;
import static org.lossmeter.result.Expectation.ZERO_LOSS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.result.Answer;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.ServerSizes;

class CampaignPoolTest {
  @TempDir Path directory;

  private SyntheticCampaign first;
  private SyntheticCampaign second;
  private SyntheticCampaign third;
  private CampaignPool pool;

  @BeforeEach
  void runFirstCampaign() throws IOException {
    first = new SyntheticCampaign(directory, 1).planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    second = new SyntheticCampaign(directory, 2);
    third = new SyntheticCampaign(directory, 3);
    pool = new CampaignPool(directory.resolve("pooled"));
  }

  @Test
  void poolsDifferentSeedsAndCountsEachAttemptOnce() throws IOException {
    second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);

    CampaignReport report = poolCampaigns(first, second, first);

    assertThat(report.result().rows())
        .extracting(row -> row.totals().failovers())
        .containsExactly(2);
    assertThat(report.result().warnings()).isEmpty();
    assertThat(report.result().profiles().get(0).card().changes())
        .isEqualTo("No change in build, settings or losses.");
    assertThat(ReportFormat.HTML.renderReport(report))
        .contains(
            "61 more clean failovers, or 61 more nights",
            "href=\"../night%202/trials/attempt-1/report.html\"")
        .doesNotContain("recording_damaged");
  }

  @Test
  void completesPartialCopyOfSameCampaign() throws IOException {
    pool.addCampaign(first.directory, first.planTrial("safe", ZERO_LOSS).build());

    CampaignResult result = poolCampaigns(first.addAttempts(CLEAN)).result();

    assertThat(result.verdict()).isEqualTo(Verdict.ZERO_LOSS);
    assertThat(result.totals().failovers()).isEqualTo(2);
  }

  @Test
  void separatesSettingsAndNamesChangesInOrderOfStartTime() throws IOException {
    second
        .planTrial("safe", ZERO_LOSS, "replication.fallback_timeout=10s")
        .addAttempts(SyntheticAttempt.LOSS);

    CampaignReport report = poolCampaigns(second, first);

    assertThat(report.result().rows())
        .extracting(row -> row.totals().failovers())
        .containsExactly(1, 1);
    assertThat(report.result().headline())
        .contains("safe (variant 2)", "fallback_timeout=10s")
        .doesNotContain("variant 1");
    assertThat(listChanges(report))
        .containsExactly(
            "Under kill-9, 13,500 lost in 1 of 1 failover; previously 0 lost in 1 failover.",
            "The setting replication.fallback_timeout changed from never to 10s; different settings are not pooled.");
  }

  /** With several rounds, the weakest MySQL node decides the recorded {@code replication.*}. */
  @ParameterizedTest
  @CsvSource({
    "replication.mode=async,semi-sync,on,LOSS,NOT_YET",
    "replication.fallback_timeout=10s,semi-sync,on,LOSS,NOT_YET",
    "replication.ack_point=receive,semi-sync,on,LOSS,NOT_YET",
    "replication.mode=async,semi-sync,off,AGENT_LOST_AFTER_LOSS,NOT_YET",
    "replication.mode=async,semi-sync,on,CLEAN,YES",
    "replication.mode=async,semi-sync,off,LOSS,YES",
    "replication.mode=async,async,off,LOSS,YES"
  })
  void lossCountsAgainstTheSameServersUnderAnotherObservedReplication(
      String observed,
      String requestedMode,
      String strictMode,
      SyntheticAttempt attempt,
      Answer expected)
      throws IOException {
    String type = "database.type=mysql";
    String files = "database.configuration=production";
    second.planTrial("files", ZERO_LOSS, type, files).addAttempts(CLEAN);
    third.setServer("1.0", strictMode);
    third
        .planTrial(
            "files",
            ZERO_LOSS,
            type,
            files,
            observed,
            "replication.requested.mode=" + requestedMode)
        .addAttempts(attempt);
    poolCampaigns(second, third);

    assertThat(pool.buildReport(0.96).result().profiles().get(0).answer()).isEqualTo(expected);
  }

  /** The files can change after the planning, so its observations do not identify the servers. */
  @ParameterizedTest
  @CsvSource({
    "sizes,LOSS,on,NOT_YET",
    "unread_files,LOSS,on,NOT_YET",
    "sizes,UNCOVERED,on,NOT_YET",
    "sizes,AGENT_LOST_AFTER_LOSS,off,NOT_YET",
    "sizes,CLEAN,on,YES",
    "sizes,LOSS,off,YES",
    "sizes,UNCOVERED,off,YES"
  })
  void findingCountsAgainstTheSameServersUnderOtherPlanningObservations(
      String observation, SyntheticAttempt attempt, String strictMode, Answer expected)
      throws IOException {
    String[] overrides = {"database.type=mysql", "database.configuration=production"};
    second.planTrial("files", ZERO_LOSS, overrides).addAttempts(CLEAN);
    third.setServer("1.0", strictMode);
    third.resolver =
        settings ->
            new ReplicationResolver.Resolution(
                settings.replication(),
                null,
                null,
                observation.equals("sizes") ? new ServerSizes(1 << 28, 0) : null,
                observation.equals("unread_files") ? List.of("included.conf") : List.of(),
                null);
    third.planTrial("files", ZERO_LOSS, overrides).addAttempts(attempt);
    poolCampaigns(second, third);

    assertThat(pool.buildReport(0.96).result().profiles().get(0).answer()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1,NOT_YET", "2,YES"})
  void onlyStatedServerSettingsSeparatePlans(int value, Answer expected) throws IOException {
    String type = "database.type=mysql";
    String setting = "database.settings.innodb_io_capacity=";
    second.planTrial("tuned", ZERO_LOSS, type, setting + 1).addAttempts(CLEAN);
    third.resolver =
        settings ->
            new ReplicationResolver.Resolution(
                settings.replication().withObserved(3, 0, null, AckPoint.FSYNC),
                null,
                null,
                new ServerSizes(1 << 28, 0),
                List.of(),
                null);
    third.planTrial("tuned", ZERO_LOSS, type, setting + value).addAttempts(SyntheticAttempt.LOSS);
    poolCampaigns(second, third);

    assertThat(pool.buildReport(0.96).result().profiles().get(0).answer()).isEqualTo(expected);
  }

  @Test
  void namesTheVariantWhoseFindingRulesOutAYes() throws IOException {
    second.setServer("2.0", "on");
    second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    first.planTrial("safe", ZERO_LOSS).addAttempts(SyntheticAttempt.AGENT_LOST_AFTER_LOSS);

    assertThat(poolCampaigns(first, second).result().describeProfiles().get(1).describeAnswer())
        .contains("profile safe (variant 1) may have hit the same system", "omit");
  }

  @ParameterizedTest
  @CsvSource({"semi-sync,2,NOT_YET", "async,1,YES"})
  void exclusionKeepsACampaignWhoseControlLostWritesOnTheSameSystem(
      String mode, int expectedCampaignCount, Answer expectedAnswer) throws IOException {
    second
        .planTrial("control", Expectation.LOSS, "replication.mode=" + mode)
        .addAttempts(SyntheticAttempt.LOSS);
    pool.excludeCampaign("night-2");
    poolCampaigns(first, second);

    CampaignResult result = pool.buildReport(0.96).result();

    assertThat(result.profiles()).extracting(ProfileAnswer::answer).containsExactly(expectedAnswer);
    assertThat(result.campaigns()).hasSize(expectedCampaignCount);
  }

  @Test
  void namesEachNightsTrialUniquelyInJUnit() throws IOException {
    second.planTrial("safe", ZERO_LOSS).addAttempts(SyntheticAttempt.LOSS);

    assertThat(ReportFormat.JUNIT.renderReport(poolCampaigns(first, second)))
        .contains(
            "name=\"trial-1 of night-1\"><system-out", "name=\"trial-1 of night-2\"><failure");
  }

  @Test
  void lossCountsAgainstTheSameServersIfTheirReplicationIsLaterStated() throws IOException {
    String type = "database.type=mysql";
    String files = "database.configuration=production";
    String fallback = "replication.fallback_timeout=10s";
    second
        .planTrial(
            "files", ZERO_LOSS, type, files, fallback, "replication.requested.mode=semi-sync")
        .addAttempts(SyntheticAttempt.LOSS);
    third.planTrial("files", ZERO_LOSS, type, files, fallback).addAttempts(CLEAN);
    poolCampaigns(second, third);

    assertThat(pool.buildReport(0.96).result().profiles())
        .extracting(ProfileAnswer::answer)
        .containsExactly(Answer.NO, Answer.NOT_YET);
  }

  /**
   * The first night states a value and loses. The second states none, and observes {@code
   * observed}.
   */
  @ParameterizedTest
  @CsvSource({
    "mysql,configuration,fallback_timeout=10s,fallback_timeout=20s,on,NOT_YET",
    "mariadb,configuration,ack_point=receive,fallback_timeout=10s,on,NOT_YET",
    "postgresql,configuration,ack_point=receive,mode=sync,on,NOT_YET",
    "redis,configuration,ack_point=receive,ack_point=fsync,on,NOT_YET",
    "mysql,configuration,fallback_timeout=10s,fallback_timeout=20s,off,YES",
    "mysql,configuration,mode=async,mode=semi-sync,on,NOT_YET",
    "mysql,settings.sql_mode,mode=async,mode=semi-sync,on,YES"
  })
  void lossUnderARestatedValueCountsAgainstAnotherObservedReplication(
      String type,
      String source,
      String stated,
      String observed,
      String strictMode,
      Answer expected)
      throws IOException {
    assertThat(poolRestatedLoss(type, source, stated, observed, strictMode))
        .containsExactly(Answer.NO, expected);
  }

  /** A Redis client decides {@code replication.mode} itself, which its contract shows. */
  @Test
  void lossOfClientsThatDoNotWaitSparesClientsThatDo() throws IOException {
    second.server = second.server.withCommitContract(new CommitContract(null, null, false, 0));
    third.server = third.server.withCommitContract(new CommitContract("WAIT 1", null, false, 0));

    assertThat(poolRestatedLoss("redis", "configuration", "mode=async", "mode=semi-sync", "on"))
        .containsExactly(Answer.NO, Answer.YES);
  }

  private List<Answer> poolRestatedLoss(
      String type, String source, String stated, String observed, String strictMode)
      throws IOException {
    String typeOverride = "database.type=" + type;
    String sourceOverride = "database." + source + "=production";
    second
        .planTrial("files", ZERO_LOSS, typeOverride, sourceOverride, "replication." + stated)
        .addAttempts(SyntheticAttempt.LOSS);
    third.setServer("1.0", strictMode);
    third
        .planTrial(
            "files",
            ZERO_LOSS,
            typeOverride,
            sourceOverride,
            "replication." + observed,
            "replication.requested.mode=semi-sync")
        .addAttempts(CLEAN);
    poolCampaigns(second, third);

    return pool.buildReport(0.96).result().profiles().stream().map(ProfileAnswer::answer).toList();
  }

  @Test
  void separatesBuilds() throws IOException {
    second.buildVersion = "0.0.1+other";

    CampaignReport report =
        poolCampaigns(first, second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN));

    assertThat(report.result().rows())
        .extracting(row -> row.totals().failovers())
        .containsExactly(1, 1);
    assertThat(listChanges(report)).singleElement().asString().contains("to 0.0.1+other");
  }

  @ParameterizedTest
  @CsvSource({
    "2.0,on,version changed from 1.0 to 2.0",
    "1.0,off,strict_mode changed from on to off"
  })
  void separatesReportedServers(String version, String strictMode, String expectedChange)
      throws IOException {
    second.setServer(version, strictMode);

    CampaignReport report =
        poolCampaigns(first, second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN));

    assertThat(report.result().rows())
        .extracting(row -> row.totals().failovers())
        .containsExactly(1, 1);
    assertThat(listChanges(report)).singleElement().asString().contains(expectedChange);
  }

  @Test
  void separatesCampaignsWithUnknownServerSetting() throws IOException {
    for (SyntheticCampaign campaign : List.of(first, second)) {
      campaign.setServer("1.0", "unknown");
      campaign.planTrial("attached", ZERO_LOSS).addAttempts(CLEAN);
    }

    assertThat(poolCampaigns(first, second).result().rows())
        .extracting(row -> row.totals().failovers())
        .containsExactly(1, 1, 1);
  }

  @Test
  void flagsRepeatedSeed() throws IOException {
    second.planTrial("safe", ZERO_LOSS, "seed=1001").addAttempts(CLEAN);

    assertThat(poolCampaigns(first, second).result().warnings())
        .singleElement()
        .asString()
        .contains("1 trial repeated the seed");
  }

  @Test
  void poolsMeasuredRatesAndStatesTheirRange() throws IOException {
    second.measuredRate = 1_200;
    first.planTrial("auto", ZERO_LOSS, "load.rate=auto").addAttempts(CLEAN);
    second.planTrial("auto", ZERO_LOSS, "load.rate=auto").addAttempts(CLEAN);
    CampaignFiles.writeJson(second.directory, second.build());

    CampaignReport report = poolCampaigns(first, second);

    assertThat(report.result().rows())
        .extracting(row -> row.totals().failovers())
        .containsExactly(1, 2);
    assertThat(ReportFormat.TEXT.renderReport(report))
        .contains("a measured 1,000 to 1,200 writes/s");
    assertThat(
            Verification.verifyCampaign(second.directory, CampaignFiles.read(second.directory))
                .problems())
        .isEmpty();
  }

  @Test
  void prefersLateRecordingToInvalidRecordInEarlierCopy() throws IOException {
    SyntheticCampaign earlierCopy =
        new SyntheticCampaign(directory.resolve("copy"), 2)
            .planTrial("safe", ZERO_LOSS)
            .addAttempts(SyntheticAttempt.AGENT_LOST, CLEAN);
    second.planTrial("safe", ZERO_LOSS).addAttempts(SyntheticAttempt.LOSS, CLEAN);

    CampaignResult result = poolCampaigns(earlierCopy, second).result();

    assertThat(result.verdict()).isEqualTo(Verdict.LOSS);
    assertThat(result.totals().attempts()).isEqualTo(2);
  }

  private CampaignReport poolCampaigns(SyntheticCampaign... campaigns) {
    for (SyntheticCampaign campaign : campaigns) {
      pool.addCampaign(campaign.directory, campaign.build());
    }
    return pool.buildReport(0.05);
  }

  private static List<String> listChanges(CampaignReport report) {
    return report.result().changes().stream().map(CampaignChange::description).toList();
  }
}
