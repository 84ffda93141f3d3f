package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Event;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.SegmentStore;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.legacy.LegacyImporter;
import org.lossmeter.rules.trial.InvalidityRules;

/**
 * The files from which an attempt's result follows. A reader, or a coordinator after a power cut,
 * finds each finding in the recording or beside it.
 */
public record AttemptDirectory(Path path) {
  private static final String ABORT_FILE_NAME = "abort.json";
  private static final String UNOBSERVED_FILE_NAME = "unobserved";
  private static final String STAGING_PREFIX = "download-";

  /** Returns whether a coordinator has stored a segment, or the reason for an abort. */
  public boolean hasFindings() throws IOException {
    return countSegments() > 0 || readAbort().isPresent();
  }

  /** Counts the stored segments, or an earlier format's findings; 0 once they are being deleted. */
  public int countSegments() throws IOException {
    try {
      return new SegmentStore(path).getIndex().countIds() + LegacyImporter.countFindingFiles(path);
    } catch (IOException | UncheckedIOException e) {
      if (TrialFiles.hasOutcome(path)) {
        return 0;
      }
      throw e;
    }
  }

  /** Returns whether the attempt has neither a recording nor {@code segmentCount} segments. */
  public boolean lacksFindings(int segmentCount) throws IOException {
    // Earlier formats state no count. The recording arrives before the segments are deleted.
    return (segmentCount == 0 ? !hasFindings() : countSegments() < segmentCount)
        && !TrialFiles.hasOutcome(path);
  }

  /** Returns the result that the attempt would have without a committed recording. */
  public TrialResult analyzeFindings(AttemptInfo info) throws IOException {
    Invalidity invalidity = readAbort().orElse(InvalidityRules.UNFINISHED);
    Optional<TrialResult> imported =
        LegacyImporter.importUnfinishedAttempt(path, info.createInvalidRecord(invalidity));
    return imported.isPresent()
        ? imported.get()
        : TrialAnalyzer.analyze(createInvalidRecording(info, invalidity, List.of()));
  }

  /** Writes the recording of an attempt whose controller committed none. */
  public void writeInvalidRecording(AttemptInfo info, Invalidity invalidity, List<Event> events)
      throws IOException {
    if (LegacyImporter.countFindingFiles(path) > 0) {
      throw new UsageException(
          path + " has findings of an earlier release, and only that release can finish it");
    }
    Path staged = createStagingPath();
    RecordingWriter.commit(
        staged,
        RecordingWriter.writeFiles(createInvalidRecording(info, invalidity, events), staged));
    installRecording(staged);
  }

  /** Returns the recording that the stored segments give. */
  Recording createInvalidRecording(AttemptInfo info, Invalidity invalidity, List<Event> events)
      throws IOException {
    try {
      SegmentStore segments = new SegmentStore(path);
      TrialRecord trial = info.createInvalidRecord(invalidity);
      // Only the segments have the rate that the controller measured.
      Optional<SegmentId> first = segments.getIndex().listIds().stream().findFirst();
      if (info.settings().load().autoRate() && first.isPresent()) {
        trial = trial.withSettings(segments.loadSegment(first.get()).trial().settings());
      }
      return UncommittedHistory.createRecording(trial, events, segments);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Returns the {@link CampaignManifest.Finding#revision} of the recording behind {@code summary}.
   */
  public long readRevision(AttemptSummary summary) throws IOException {
    return summary.counts() != null || hasCommittedRecording()
        ? CampaignManifest.Finding.FINAL_REVISION
        : countSegments();
  }

  /** Durably records that an agent may hold evidence that no coordinator has collected. */
  public void markUnobserved() throws IOException {
    markUnobserved(CollectionState.NONE);
  }

  /** Also records what the agents have delivered so far. */
  public void markUnobserved(CollectionState state) throws IOException {
    JsonFiles.writeDurably(Files.createDirectories(path).resolve(UNOBSERVED_FILE_NAME), state);
  }

  public CollectionState readCollectionState() throws IOException {
    if (!isUnobserved()) {
      return CollectionState.COMPLETE;
    }
    Path file = path.resolve(UNOBSERVED_FILE_NAME);
    // The mark of 0.4.0 is empty.
    return Files.size(file) == 0
        ? CollectionState.NONE
        : JsonFiles.readIfExists(file, CollectionState.class).orElseThrow();
  }

  public boolean isUnobserved() {
    return !Files.notExists(path.resolve(UNOBSERVED_FILE_NAME));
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
   * unless it has a cause that exempts it and {@code invalidity} has none. {@link
   * InvalidityRules#COORDINATOR_EXIT} only stands for an unknown reason, and is not stored. A
   * reason that lets rounds keep their verdicts is never stored without its limit on them.
   *
   * @param reportedRound the controller's latest known round, or 0. Only the start of a round shows
   *     that the restore before it has reported all its findings
   */
  Invalidity recordAbort(Invalidity invalidity, int reportedRound) throws IOException {
    return replaceAbort(selectAbort(invalidity), reportedRound);
  }

  /** Returns the reason that {@link #recordAbort} applies, without adding a limit. */
  Invalidity selectAbort(Invalidity invalidity) throws IOException {
    return readAbort()
        .filter(earlier -> earlier.cause() == null || invalidity.cause() != null)
        .orElse(invalidity);
  }

  /**
   * Like {@link #recordAbort}, for the result of {@link #selectAbort}. Unless that has a limit, the
   * new one includes the rounds that have arrived since the last call.
   */
  Invalidity replaceAbort(Invalidity selected, int reportedRound) throws IOException {
    Invalidity reason = limitKeptRounds(selected, reportedRound);
    if (!reason.equals(InvalidityRules.COORDINATOR_EXIT)) {
      JsonFiles.writeDurably(path.resolve(ABORT_FILE_NAME), reason);
    }
    return reason;
  }

  /** The continuation runs all rounds that are not stored, so no later segment may add one. */
  private Invalidity limitKeptRounds(Invalidity reason, int reportedRound) throws IOException {
    if (!reason.majorityConfirmed() || reason.collectedRounds() != null) {
      return reason;
    }
    int closedCount = new SegmentStore(path).getIndex().countClosedRounds();
    Invalidity counted = reason.withCollectedRounds(closedCount);
    return closedCount > 0 && reportedRound <= closedCount
        ? counted.withUnrestoredRound(
            Math.min(
                closedCount, Objects.requireNonNullElse(reason.unrestoredRound(), closedCount)))
        : counted;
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
      return trial.invalidity() == null || trial.hasFailedFinalRead();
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
}
