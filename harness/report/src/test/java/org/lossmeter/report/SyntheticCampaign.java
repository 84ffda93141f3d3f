package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.report.campaign.AutoRate;
import org.lossmeter.report.campaign.ContinuedSettings;
import org.lossmeter.report.diagnosis.AckHistory;
import org.lossmeter.report.diagnosis.RoundFacts;
import org.lossmeter.result.Continuation;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.settings.AnswerSettings;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.reader.FaultReader;

/** Writes a campaign directory of synthetic recordings through the production writers. */
final class SyntheticCampaign {
  final Path directory;
  String buildVersion = BuildInfo.getVersion();
  int clientCount = 2;
  long measuredRate = 1_000;

  /** Whether later attempts list their lost writes as a calibration does. */
  boolean plantLosses;

  /** The planted writes of each attempt, unless {@link #plantLosses} is set. */
  final IdentitySet planted = new IdentitySet();

  /** What the planning of later trials observes on the servers. */
  ReplicationResolver resolver = ReplicationResolver.NONE;

  /** What each node reports in later attempts. */
  ServerObservation server = new ServerObservation("database-1", "", new TreeMap<>());

  private final CampaignBuilder builder;
  private final int day;
  private TrialSettings settings;
  private Map<String, String> labels = Map.of();
  private int trialCount;
  private int attemptCount;

  /** Creates a campaign whose presets need no proof. */
  SyntheticCampaign(Path parentDirectory, int day) {
    this(
        parentDirectory,
        day,
        new AnswerSettings(AnswerSettings.DEFAULT.correlation(), FaultReader.PRESETS));
  }

  SyntheticCampaign(Path parentDirectory, int day, AnswerSettings answerSettings) {
    this.day = day;
    directory = parentDirectory.resolve("night " + day);
    builder =
        new CampaignBuilder(
            new CampaignInfo(
                "night-" + day,
                Instant.parse("2027-01-01T00:00:00Z").plus(Duration.ofDays(day)).toString(),
                answerSettings));
    setServer("1.0", "on");
  }

  /** Sets what the server reports in later attempts. */
  void setServer(String version, String strictMode) {
    server =
        server.withVersion(version).withSettings(new TreeMap<>(Map.of("strict_mode", strictMode)));
  }

  SyntheticCampaign planTrial(String profile, Expectation expectation, String... overrides) {
    List<String> allOverrides =
        new ArrayList<>(
            List.of(
                "seed=" + (1_000 * day + ++trialCount),
                "fault.type=kill-9",
                "load.clients=" + clientCount,
                "load.workers=2",
                "load.rate=60000"));
    allOverrides.addAll(List.of(overrides));
    settings = SettingsLoader.load(null, allOverrides, 8, resolver);
    builder.addTrial("trial-" + trialCount, profile, expectation, settings);
    return this;
  }

  /** Adds attempts to the trial that was planned last. */
  SyntheticCampaign addAttempts(SyntheticAttempt... kinds) throws IOException {
    boolean autoRate = settings.load().autoRate();
    for (SyntheticAttempt kind : kinds) {
      Path attemptDirectory = getAttemptDirectory(++attemptCount);
      Path recordingDirectory = attemptDirectory.resolve(TrialFiles.RECORDING);
      Recording recording =
          kind.createRecording(
              HexFormat.of().toHexDigits(1_000L * day + attemptCount),
              buildVersion,
              autoRate ? settings.withRate(measuredRate) : settings,
              autoRate
                  ? Map.of(AutoRate.LIMIT_LABEL, Long.toString(settings.load().rate()))
                  : labels,
              server);
      recording =
          recording.withPlanted(
              plantLosses
                  ? recording
                      .outcomes()
                      .getIdentities(Outcome.ACKNOWLEDGED)
                      .subtract(recording.state().valid())
                  : planted);
      RecordingWriter.commit(
          recordingDirectory, RecordingWriter.writeFiles(recording, recordingDirectory));
      Files.write(attemptDirectory.resolve(TrialFiles.METRICS), createMetrics(recording));
      TrialResult result = TrialAnalyzer.analyze(recording);
      TrialReport.write(attemptDirectory, result);

      builder.addAttempt(
          "trial-" + trialCount, AttemptReader.readSummary(directory, attemptDirectory, result));
    }
    return this;
  }

  /** Gives later attempts the labels that link their pages to the campaign's. */
  SyntheticCampaign addCampaignLabels(String profile) {
    labels = Map.of("profile", profile, "campaign_id", "night-" + day);
    return this;
  }

  /** Adds an attempt that runs the last {@code roundCount} rounds of the latest trial. */
  SyntheticCampaign addContinuation(int roundCount, SyntheticAttempt kind) throws IOException {
    TrialSettings planned = settings;
    Map<String, String> plannedLabels = labels;
    labels = new TreeMap<>(labels);
    labels.putAll(new Continuation(planned.seed(), planned.fault().count()).toLabels());
    settings = planned.withSeed(-planned.seed()).withFault(planned.fault().withCount(roundCount));
    labels.putAll(ContinuedSettings.createLabels(planned, settings));
    addAttempts(kind);
    settings = planned;
    labels = plannedLabels;
    return this;
  }

  /** Marks the trial that was planned last as pending. */
  SyntheticCampaign markPending() {
    builder.markPending("trial-" + trialCount);
    return this;
  }

  Path getAttemptDirectory(int attemptNumber) {
    return directory.resolve("trials/attempt-" + attemptNumber);
  }

  CampaignResult build() {
    return builder.build();
  }

  String renderReport(ReportFormat format) throws IOException {
    return format.renderReport(CampaignReport.of(build(), directory));
  }

  /** Returns samples of 60,000 acks per second, except in the recording's gaps. */
  private static byte[] createMetrics(Recording recording) {
    List<Map<String, Long>> samples = new ArrayList<>();
    RoundFacts first = RoundFacts.indexRounds(recording.trial(), recording.events()).get(1);
    long ackCount = 0;
    for (long millis = 0;
        first != null && millis <= first.getObservations().totalLoad().millis();
        millis += 250) {
      samples.add(
          Map.of(
              "elapsed_millis",
              millis,
              "acknowledged",
              ackCount,
              "ledger_backlog_bytes",
              millis * millis % 4_001));
      ackCount +=
          60
              * first.acks().listIntervals(node -> true, millis, millis + 250).stream()
                  .mapToLong(AckHistory.Interval::computeMillis)
                  .sum();
    }
    return Json.toBytes(Map.of("samples", samples));
  }
}
