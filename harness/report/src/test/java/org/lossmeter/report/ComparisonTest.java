package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.report.SyntheticAttempt.CLEAN;
import static org.lossmeter.result.Expectation.ZERO_LOSS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.report.comparison.CampaignComparison;
import org.lossmeter.report.comparison.ComparisonView;
import org.lossmeter.report.comparison.ProfileComparison;
import org.lossmeter.report.comparison.ValueChange;
import org.lossmeter.report.html.HtmlRenderer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Difference;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.ServerSizes;

class ComparisonTest {
  @TempDir Path directory;
  private SyntheticCampaign first;
  private SyntheticCampaign second;

  @BeforeEach
  void createCampaigns() {
    first = new SyntheticCampaign(directory, 1);
    second = new SyntheticCampaign(directory, 2);
  }

  @Test
  void namesTheChangedOptionsOfTheUsersFilesInsteadOfTheirDigest() throws IOException {
    setOptions(
        first,
        "on",
        "cache_size = 1G",
        "skip-checks",
        "strict-mode = on",
        "loop_wait: 10",
        "save 60 100");
    setOptions(
        second, "off", "cache_size = 2G", "strict-mode = off", "loop_wait: 5", "save 60 100");
    first.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);

    assertThat(compareCampaigns(first.build(), second.build()).profiles().get(0).changes())
        .containsExactly(
            new ValueChange(ValueChange.Kind.SERVER, "strict_mode", "on", "off"),
            new ValueChange(ValueChange.Kind.SERVER_FILE, "cache_size", "1G", "2G"),
            new ValueChange(ValueChange.Kind.SERVER_FILE, "loop_wait", "10", "5"),
            new ValueChange(ValueChange.Kind.SERVER_FILE, "skip-checks", "set", null));
    assertThat(describeChanges(first.build(), second.build()))
        .contains("In the servers' files, cache_size changed from 1G to 2G")
        .doesNotContain("digest");
  }

  @Test
  void listsOnlyTheReplicationSettingsThatWereInForce() throws IOException {
    String[] files = {"database.type=mysql", "database.configuration=production"};
    second.planTrial("safe", ZERO_LOSS, files).addAttempts(CLEAN);
    first
        .planTrial(
            "safe",
            ZERO_LOSS,
            files[0],
            files[1],
            "replication.fallback_timeout=5s",
            "replication.requested.mode=semi-sync")
        .addAttempts(CLEAN);

    assertThat(compareCampaigns(first.build(), second.build()).profiles().get(0).changes())
        .containsExactly(
            new ValueChange(
                ValueChange.Kind.SETTING, "replication.fallback_timeout", "5s", "never"));
  }

  @Test
  void keepsTheDigestIfOnlyTheOrderOfTheOptionsChanged() throws IOException {
    setOptions(first, "on", "size = 1", "count = 2");
    setOptions(second, "on", "count = 2", "size = 1");
    first.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);

    assertThat(compareCampaigns(first.build(), second.build()).profiles().get(0).changes())
        .extracting(ValueChange::name)
        .containsExactly(ConfigurationObservation.DIGEST_SETTING);
  }

  @ParameterizedTest
  @CsvSource({
    "6600,Mean p50 latency rose from 4.41 ms to 6.61 ms.",
    "4700,'No change in build, settings or losses.'"
  })
  void reportNamesOnlyAClearChangeOfTenPercent(long latencyMicros, String expected)
      throws IOException {
    CampaignResult before = runWithLatency(first, 4400);
    CampaignResult after = runWithLatency(second, latencyMicros);

    assertThat(describeChanges(before, after)).isEqualTo(expected);
    ProfileComparison profile = compareCampaigns(before, after).profiles().get(0);
    assertThat(profile.latencyP50Micros().direction()).isEqualTo(Difference.Direction.HIGHER);
    assertThat(profile.writesPerSecond().a().value()).isEqualTo(1_000);
    assertThat(profile.faults().get(0).downtimeMicros().a().value()).isEqualTo(4_050_000);
  }

  @Test
  void everyFormatShowsTheChangesAndKeepsNamesAsText() throws IOException {
    String name = "<img src=x onerror=alert(1)>";
    first
        .planTrial(name, ZERO_LOSS)
        .addAttempts(CLEAN)
        .planTrial(name, ZERO_LOSS)
        .addAttempts(CLEAN);
    second.setServer("2.0", "on");
    second
        .planTrial(name, ZERO_LOSS, "replication.fallback_timeout=10s")
        .addAttempts(SyntheticAttempt.LOSS);
    CampaignComparison comparison = compareCampaigns(first.build(), second.build());
    Document page = Jsoup.parse(HtmlRenderer.renderComparison(comparison));

    assertThat(page.select("img")).isEmpty();
    for (String text : List.of(new ComparisonView(comparison).formatText(), page.text())) {
      assertThat(text)
          .containsSubsequence(
              name,
              "A: not yet at 1%. B: no.",
              "Changed: replication.fallback_timeout, repeats, version.",
              "13,500 lost in 1 of 1 failover",
              "Rounds with loss under kill-9",
              "0% (0% to 65.8%)",
              "100% (20.7% to 100%)",
              "too few trials");
    }
    assertThat(
            Json.fromBytes(Json.toBytes(comparison), JsonNode.class)
                .at("/profiles/0/changes/2")
                .toString())
        .isEqualTo("{\"kind\":\"server\",\"name\":\"version\",\"a\":\"1.0\",\"b\":\"2.0\"}");
  }

  @Test
  void trialsThatTheEvidenceAddedAreNoChangedSetting() throws IOException {
    CampaignResult fixed = first.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN).build();
    CampaignResult longer = markUntilAnswer(runWithLatency(second, 19_400));

    assertThat(describeChanges(markUntilAnswer(fixed), longer))
        .isEqualTo("No change in build, settings or losses.");
    assertThat(describeChanges(fixed, longer))
        .isEqualTo("The setting repeats changed from 1 to --until-answer.");
  }

  @Test
  void pairsTheOnlyProfilesUnderTestAndSelectedOnes() throws IOException {
    CampaignResult before =
        first
            .planTrial("old", ZERO_LOSS)
            .planTrial("control", Expectation.LOSS, "replication.mode=async")
            .build();
    CampaignResult after =
        second.planTrial("new", ZERO_LOSS, "fault.type=pause", "load.clients=4").build();

    assertThat(new ComparisonView(compareCampaigns(before, after)).formatText())
        .containsSubsequence(
            "Profiles old (A) and new (B)", "Changed: load.clients", "Profile control: only in A");
    CampaignComparison.Selection old =
        new CampaignComparison.Selection(first.directory, "old", before);
    assertThat(
            CampaignComparison.of(
                    old, new CampaignComparison.Selection(first.directory, "control", before))
                .profiles())
        .singleElement()
        .satisfies(
            profile ->
                assertThat(profile.changes())
                    .extracting(ValueChange::name)
                    .contains("replication.mode", "expect"));
    assertThatThrownBy(
            () ->
                CampaignComparison.of(
                    old, new CampaignComparison.Selection(second.directory, null, after)))
        .hasMessageEndingWith("has no profile 'old'; expected one of new");
  }

  @Test
  void namesAChangedFaultSettingBetweenTwoProfilesOfOneCampaign() throws IOException {
    CampaignResult result =
        first
            .planTrial("short", ZERO_LOSS, "fault.type=replica-lag", "fault.duration=1s")
            .addAttempts(CLEAN)
            .planTrial("long", ZERO_LOSS, "fault.type=replica-lag", "fault.duration=2s")
            .addAttempts(CLEAN)
            .build();

    ProfileComparison profile =
        CampaignComparison.of(
                new CampaignComparison.Selection(first.directory, "short", result),
                new CampaignComparison.Selection(first.directory, "long", result))
            .profiles()
            .get(0);

    assertThat(profile.changes())
        .containsExactly(new ValueChange(ValueChange.Kind.SETTING, "fault.duration", "1s", "2s"));
    assertThat(profile.faults())
        .singleElement()
        .satisfies(fault -> assertThat(fault.downtimeMicros().change()).isNotNull());
  }

  @Test
  void pairsAFaultWhoseLabelChangedBecauseAnotherOfItsTypeWasAdded() throws IOException {
    first
        .planTrial("safe", ZERO_LOSS, "fault.type=replica-lag", "fault.duration=1s")
        .addAttempts(CLEAN);
    second
        .planTrial("safe", ZERO_LOSS, "fault.type=replica-lag", "fault.duration=2s")
        .addAttempts(CLEAN)
        .planTrial("safe", ZERO_LOSS, "fault.type=replica-lag", "fault.duration=1s")
        .addAttempts(CLEAN);

    assertThat(describeChanges(first.build(), second.build()))
        .isEqualTo("Under replica-lag (duration=2s), 0 lost in 1 failover; previously not run.");
  }

  @Test
  void namesAnOptionWhoseValuesWereReorderedBesideAnotherChange() throws IOException {
    setOptions(first, "on", "size = 1", "size = 2", "count = 1");
    setOptions(second, "on", "size = 2", "size = 1", "count = 2");
    first.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);

    assertThat(compareCampaigns(first.build(), second.build()).profiles().get(0).changes())
        .containsExactly(
            new ValueChange(ValueChange.Kind.SERVER_FILE, "count", "1", "2"),
            new ValueChange(ValueChange.Kind.SERVER_FILE, "size", "1; 2", "2; 1"));
  }

  @Test
  void optionThatALaterLineOverridesIsNotCalledUnset() throws IOException {
    setOptions(first, "on", "size 1", "# ignored by the server: old_option");
    setOptions(second, "on", "size 1", "size 2");
    first.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);

    assertThat(compareCampaigns(first.build(), second.build()).profiles().get(0).changes())
        .containsExactly(
            new ValueChange(
                ValueChange.Kind.SERVER_FILE, "old_option", "ignored by the server", null),
            new ValueChange(ValueChange.Kind.SERVER_FILE, "size", "1", "1; 2"));
  }

  @Test
  void namesEachOptionOfAFailoverTool() throws IOException {
    setOptions(
        first,
        "on",
        "tool quorum 2",
        "tool parallel-syncs 1",
        "tool.conf: hz 10",
        "tool.conf: timeout 0",
        "save 60 100");
    setOptions(
        second,
        "on",
        "tool quorum 3",
        "tool parallel-syncs 1",
        "tool.conf: hz 20",
        "tool.conf: timeout 0",
        "save 30 100");
    first.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);

    assertThat(compareCampaigns(first.build(), second.build()).profiles().get(0).changes())
        .containsExactly(
            new ValueChange(ValueChange.Kind.SERVER_FILE, "save", "60 100", "30 100"),
            new ValueChange(ValueChange.Kind.SERVER_FILE, "tool quorum", "2", "3"),
            new ValueChange(ValueChange.Kind.SERVER_FILE, "tool.conf: hz", "10", "20"));
  }

  @Test
  void sizesThatFollowFromAnOptionAreNoChange() throws IOException {
    for (SyntheticCampaign campaign : List.of(first, second)) {
      long bytes = campaign == first ? 1 << 20 : 2 << 20;
      setOptions(campaign, "on", "cache_size = " + bytes);
      campaign.resolver =
          stated ->
              new ReplicationResolver.Resolution(
                  stated.replication(), null, null, new ServerSizes(bytes, bytes), List.of(), null);
      campaign.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    }

    assertThat(compareCampaigns(first.build(), second.build()).profiles().get(0).changes())
        .extracting(ValueChange::name)
        .containsExactly("cache_size");
  }

  @Test
  void spellingsOfAnOptionShareOneName() throws IOException {
    setOptions(first, "on", "cache_size = 1G", "log_size = 1G");
    setOptions(second, "on", "cache_size = 1G", "log-size = 1G", "cache-size = 2G");
    first.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    second.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);

    assertThat(compareCampaigns(first.build(), second.build()).profiles().get(0).changes())
        .containsExactly(
            new ValueChange(ValueChange.Kind.SERVER_FILE, "cache_size", "1G", "1G; 2G"));
  }

  @Test
  void commitContractIsComparedOnlyIfBothSidesRecordedIt() throws IOException {
    first.planTrial("unrecorded", ZERO_LOSS).addAttempts(CLEAN);
    first.server = first.server.withCommitContract(new CommitContract(null, null, false, 0));
    first.planTrial("recorded", ZERO_LOSS).addAttempts(CLEAN);
    second.server = second.server.withCommitContract(new CommitContract(null, null, true, 0));
    second.planTrial("unrecorded", ZERO_LOSS).addAttempts(CLEAN);
    second.planTrial("recorded", ZERO_LOSS).addAttempts(CLEAN);

    assertThat(compareCampaigns(first.build(), second.build()).profiles())
        .filteredOn(profile -> !profile.changes().isEmpty())
        .extracting(ProfileComparison::findProfileName)
        .containsExactly("recorded");
  }

  private static CampaignResult markUntilAnswer(CampaignResult result) {
    return CampaignResult.of(
        List.of(result.campaigns().get(0).withUntilAnswer(true)),
        result.settings(),
        result.trials());
  }

  private static void setOptions(SyntheticCampaign campaign, String strictMode, String... lines) {
    ConfigurationObservation configuration =
        new ConfigurationObservation(List.of(lines), List.of());
    TreeMap<String, String> settings = new TreeMap<>(configuration.summarizeConfiguration());
    settings.put("strict_mode", strictMode);
    campaign.server =
        campaign
            .server
            .withSettings(settings)
            .withConfiguration(configuration)
            .withReplication(
                new ReplicationObservation("semi-sync", 1, "never", "fsync", "my.cnf"));
  }

  /** Each of the three trials is 10 us slower than the one before it. */
  private static CampaignResult runWithLatency(SyntheticCampaign campaign, long micros)
      throws IOException {
    for (int index = 0; index < 3; index++) {
      campaign.planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    }
    CampaignResult result = campaign.build();
    List<TrialSummary> trials = new ArrayList<>();
    for (TrialSummary trial : result.trials()) {
      AttemptSummary attempt = trial.attempts().get(0);
      trials.add(
          trial.withAttempts(
              List.of(
                  attempt.withDiagnosis(
                      attempt
                          .diagnosis()
                          .withSteadyLatencyP50Micros(List.of(micros + 10L * trials.size()))))));
    }
    return result.withTrials(trials);
  }

  private CampaignComparison compareCampaigns(CampaignResult before, CampaignResult after) {
    return CampaignComparison.of(
        new CampaignComparison.Selection(first.directory, null, before),
        new CampaignComparison.Selection(second.directory, null, after));
  }

  private String describeChanges(CampaignResult before, CampaignResult after) {
    CampaignPool pool = new CampaignPool(directory);
    pool.addCampaign(first.directory, before);
    pool.addCampaign(second.directory, after);
    List<ProfileAnswer> variants = pool.buildReport(0.01).result().profiles();
    return variants.get(variants.size() - 1).card().changes();
  }
}
