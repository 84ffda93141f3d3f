package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Json;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.settings.reader.FaultReader;

/**
 * Writes three synthetic nights of 300 trials with 120 rounds and 200 million writes each, for
 * harness/report/screenshot-reports: a clean one, a mixed one, and one with harness failures.
 */
final class SampleNights {
  private static final int TRIAL_COUNT = 300;

  /** Further trials of each fault reuse the recordings of these, which saves minutes. */
  private static final int REPEAT_COUNT = 2;

  /** The first attempts of the first trials of the third night. A clean rerun follows each. */
  private static final List<SyntheticAttempt> FAILURES =
      List.of(
          SyntheticAttempt.UNCOVERED,
          SyntheticAttempt.LEDGER_MAJORITY_LOST,
          SyntheticAttempt.DEGRADED_BEFORE_FAULT,
          SyntheticAttempt.NO_PRIMARY,
          SyntheticAttempt.AGENT_LOST);

  /** Runs only when selected by name, with the directory in the property {@code output}. */
  @Test
  void writeNights() {
    IntStream.rangeClosed(1, 3)
        .parallel()
        .forEach(day -> Uncheck.run(() -> writeNight(Path.of(System.getProperty("output")), day)));
  }

  private static void writeNight(Path directory, int day) throws IOException {
    SyntheticCampaign night = new SyntheticCampaign(directory, day);
    night.clientCount = 4;
    Iterator<SyntheticAttempt> failures = FAILURES.iterator();
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      for (String fault : FaultReader.PRESETS.subList(0, 12)) {
        if (day == 2 && repeat % 2 == 1) {
          planTrial(night, "async-replicas", Expectation.ZERO_LOSS, fault, "replication.mode=async")
              .addAttempts(
                  fault.matches(".*(partition|lag)")
                      ? SyntheticAttempt.LOSS
                      : SyntheticAttempt.CLEAN);
          continue;
        }
        planTrial(night, "production", Expectation.ZERO_LOSS, fault, "replication.mode=semi-sync");
        if (day == 3 && failures.hasNext()) {
          night.addAttempts(failures.next());
        }
        night.addAttempts(SyntheticAttempt.CLEAN);
      }
    }
    List<TrialSummary> copies = copyTrials(night);
    night.clientCount = 400;
    planTrial(night, "control", Expectation.LOSS, "replica-lag", "replication.mode=async")
        .addAttempts(SyntheticAttempt.LOSS);
    if (day == 3) {
      night.plantLosses = true;
      planTrial(
              night,
              "calibration",
              Expectation.CALIBRATION,
              "kill-9",
              "database.calibration_loss=0.0001")
          .addAttempts(SyntheticAttempt.SCATTERED_LOSS);
    }
    CampaignResult written = night.build();
    CampaignResult result =
        CampaignResult.of(
            written.campaigns(),
            written.settings(),
            Stream.concat(written.trials().stream(), copies.stream()).toList());
    CampaignFiles.writeReports(night.directory, result);
    assertThat(result.totals().failovers()).isGreaterThan(36_000);
    assertThat(Files.size(night.directory.resolve(TrialFiles.REPORT))).isLessThan(5_000_000);
  }

  private static List<TrialSummary> copyTrials(SyntheticCampaign night) throws IOException {
    List<TrialSummary> originals = night.build().trials();
    List<TrialSummary> copies = new ArrayList<>();
    for (int index = originals.size(); index < TRIAL_COUNT; index++) {
      TrialSummary original = originals.get(index % originals.size());
      AttemptSummary last = original.attempts().get(original.attempts().size() - 1);
      String directory = "trials/copy-" + index;
      Files.createSymbolicLink(
          night.directory.resolve(directory), night.directory.resolve(last.directory()));
      ObjectNode copy =
          Json.getMapper()
              .valueToTree(original.withAttempts(List.of(last.withDirectory(directory))));
      copy.put("trial_id", "copy-" + index).withObject("/attempts/0/evidence").put("seed", index);
      copies.add(Json.getMapper().convertValue(copy, TrialSummary.class));
    }
    return copies;
  }

  private static SyntheticCampaign planTrial(
      SyntheticCampaign night,
      String profile,
      Expectation expectation,
      String fault,
      String override) {
    return night.planTrial(
        profile,
        expectation,
        "fault.type=" + fault,
        "fault.count=120",
        "load.duration=56m",
        override);
  }
}
