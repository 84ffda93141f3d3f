package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Event;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.RoundFindingsStore;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.InvalidityRules;

/**
 * The files from which an attempt's result follows. A reader, or a coordinator after a power cut,
 * finds each finding in the recording or beside it.
 */
public record AttemptDirectory(Path path) {
  private static final String ABORT_FILE_NAME = "abort.json";
  private static final String UNOBSERVED_FILE_NAME = "unobserved";
  private static final String STAGING_PREFIX = "download-";

  /** Returns whether a coordinator has stored anything of a round, or the reason for an abort. */
  public boolean hasFindings() throws IOException {
    return !describeUnfinished().equals(InvalidityRules.UNFINISHED);
  }

  /**
   * Returns the number of stored versions of the rounds' findings; 0 once they are being deleted.
   */
  public int countFindingVersions() throws IOException {
    try {
      return new RoundFindingsStore(path).countVersions();
    } catch (IOException | UncheckedIOException e) {
      if (TrialFiles.hasOutcome(path)) {
        return 0;
      }
      throw e;
    }
  }

  /** Returns whether the attempt has neither a recording nor {@code versionCount} versions. */
  public boolean lacksFindings(int versionCount) throws IOException {
    // Earlier formats state no count. The recording arrives before the versions are deleted.
    return (versionCount == 0 ? !hasFindings() : countFindingVersions() < versionCount)
        && !TrialFiles.hasOutcome(path);
  }

  /** Returns the result that the attempt would have without a recording. */
  public TrialResult analyzeFindings(AttemptInfo info) throws IOException {
    return TrialAnalyzer.analyze(
        Recording.createInvalid(info.createInvalidRecord(describeUnfinished()), List.of()));
  }

  /** Writes the recording of an attempt whose controller committed none. */
  public void writeInvalidRecording(AttemptInfo info, Invalidity invalidity, List<Event> events)
      throws IOException {
    TrialRecord trial = info.createInvalidRecord(PublishedFindings.addFindings(path, invalidity));
    Path staged = createStagingPath();
    RecordingWriter.commit(
        staged, RecordingWriter.writeFiles(Recording.createInvalid(trial, events), staged));
    installRecording(staged);
  }

  /** Returns a number that grows with every revision of a round. */
  public static long sumRevisions(List<RoundFindings> rounds) {
    return rounds.stream().mapToLong(RoundFindings::revision).sum();
  }

  /**
   * Returns the {@link CampaignManifest.Finding#revision} of the recording behind {@code summary}.
   */
  public long readRevision(AttemptSummary summary) throws IOException {
    if (summary.counts() != null || hasCommittedRecording()) {
      return CampaignManifest.Finding.FINAL_REVISION;
    }
    return readFindingsRevision();
  }

  /** Returns the {@link CampaignManifest.Finding#revision} of {@code round-findings}. */
  public long readFindingsRevision() throws IOException {
    return sumRevisions(
        PublishedFindings.addFindings(path, InvalidityRules.UNFINISHED).roundFindings());
  }

  /** Durably records that the attempt may have run on where no coordinator could see it. */
  public void markUnobserved() throws IOException {
    DurableFiles.replace(Files.createDirectories(path).resolve(UNOBSERVED_FILE_NAME), new byte[0]);
  }

  public boolean isUnobserved() {
    return Files.exists(path.resolve(UNOBSERVED_FILE_NAME));
  }

  public void markObserved() throws IOException {
    Files.deleteIfExists(path.resolve(UNOBSERVED_FILE_NAME));
  }

  /** Returns why a coordinator ended the attempt, if one has decided that. */
  public Optional<Invalidity> readAbort() throws IOException {
    return JsonFiles.readIfExists(path.resolve(ABORT_FILE_NAME), Invalidity.class);
  }

  /**
   * Durably stores why the attempt ends, and returns the reason that applies. An earlier one stays,
   * unless it has a cause that excuses it and {@code invalidity} has none. {@link
   * InvalidityRules#COORDINATOR_EXIT} only stands for an unknown reason, and is not stored.
   */
  Invalidity recordAbort(Invalidity invalidity) throws IOException {
    Invalidity applicable =
        readAbort()
            .filter(earlier -> earlier.cause() == null || invalidity.cause() != null)
            .orElse(invalidity);
    if (!applicable.equals(InvalidityRules.COORDINATOR_EXIT)) {
      JsonFiles.writeDurably(path.resolve(ABORT_FILE_NAME), applicable);
    }
    return applicable;
  }

  /** Deletes the reason for an abort, which a committed recording supersedes. */
  void deleteAbort() throws IOException {
    Files.deleteIfExists(path.resolve(ABORT_FILE_NAME));
  }

  /** Returns whether the attempt has an intact recording that its controller wrote. */
  public boolean hasCommittedRecording() throws IOException {
    Path recordingDirectory = path.resolve(TrialFiles.RECORDING);
    if (!Files.exists(recordingDirectory)) {
      return false;
    }
    try {
      TrialRecord trial = RecordingReader.read(recordingDirectory).trial();
      return trial.invalidity() == null || trial.observations() != null;
    } catch (DamagedRecordingException damaged) {
      return false;
    }
  }

  /** Returns a path that no other transfer uses. One that timed out may still write. */
  Path createStagingPath() {
    return path.resolve(STAGING_PREFIX + AttemptPlans.generateId());
  }

  /** Durably makes the committed directory {@code staged} the recording, which is never partial. */
  void installRecording(Path staged) throws IOException {
    Path recordingDirectory = path.resolve(TrialFiles.RECORDING);
    Path replaced = createStagingPath();
    Files.deleteIfExists(path.resolve(TrialFiles.RESULT));
    if (Files.exists(recordingDirectory)) {
      Files.move(recordingDirectory, replaced);
    }
    Files.move(staged, recordingDirectory);
    DurableFiles.sync(path);
    FileUtils.deleteQuietly(replaced.toFile());
  }

  private Invalidity describeUnfinished() throws IOException {
    return PublishedFindings.addFindings(path, readAbort().orElse(InvalidityRules.UNFINISHED));
  }
}
