package org.lossmeter.rules.legacy;

import static org.lossmeter.result.LegacyOrigin.StoredResult.DIFFERS;
import static org.lossmeter.result.LegacyOrigin.StoredResult.MATCHES;
import static org.lossmeter.result.LegacyOrigin.StoredResult.MISSING;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.lossmeter.common.Json;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.recording.file.PlantedLog;
import org.lossmeter.result.LegacyOrigin;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.campaign.CalibrationRules;
import org.lossmeter.rules.legacy.StoredResult.Conclusion;

/**
 * Opens the recordings of formats 1 to 7. It recounts their tables as version 0.3.0 did, and takes
 * everything else from the stored result. No other code reads their observations.
 */
public final class LegacyImporter {
  public static final int LAST_FORMAT_VERSION = 7;

  /** The release that wrote {@link #LAST_FORMAT_VERSION}. */
  private static final String LAST_RELEASE = "0.3.0";

  private static final int FIRST_FORMAT_WITH_PLANTED_WRITES = 3;

  private final Path trialDirectory;
  private final JsonNode trialDocument;
  private final LegacyRecount recount;

  private LegacyImporter(Path trialDirectory, JsonNode trialDocument, LegacyRecount recount) {
    this.trialDirectory = trialDirectory;
    this.trialDocument = trialDocument;
    this.recount = recount;
  }

  public static boolean isLegacyFormat(int formatVersion) {
    return formatVersion >= 1 && formatVersion <= LAST_FORMAT_VERSION;
  }

  /**
   * Reads and recounts the recording in {@code recordingDirectory}; empty if it has a later format.
   *
   * @throws DamagedRecordingException if a file is missing, altered or malformed
   */
  public static Optional<LegacyImporter> openRecording(Path recordingDirectory) throws IOException {
    RecordingReader reader = RecordingReader.open(recordingDirectory);
    if (!isLegacyFormat(reader.readFormatVersion())) {
      return Optional.empty();
    }
    JsonNode document = reader.readTrial(JsonNode.class);
    LegacyTrial trial;
    TrialRecord header;
    try {
      trial = LegacyTrial.convertJson(document, LegacyTrial.class);
      header = convertHeader(document);
    } catch (IllegalArgumentException e) {
      throw new DamagedRecordingException(Manifest.TRIAL + " is malformed: " + e.getMessage(), e);
    }
    return Optional.of(
        new LegacyImporter(
            recordingDirectory.toAbsolutePath().resolve("..").normalize(),
            document,
            new LegacyRecount(trial, reader.readTables(header))));
  }

  /** Returns the loss that a coordinator of format 2 kept of an attempt that it did not finish. */
  private static Optional<LossBounds> readUnrecordedLoss(Path attemptDirectory) throws IOException {
    Path file = attemptDirectory.resolve("round-loss.json");
    return Files.exists(file)
        ? Optional.of(Json.fromBytes(Files.readAllBytes(file), LossBounds.class))
        : Optional.empty();
  }

  /**
   * Returns the result of an attempt that a coordinator of formats 2 to 7 did not finish, if {@code
   * attemptDirectory} has findings of its rounds. {@code trial} must state its invalidity.
   */
  public static Optional<TrialResult> importUnfinishedAttempt(
      Path attemptDirectory, TrialRecord trial) throws IOException {
    List<RoundFindings> findings =
        LegacyFindings.readFindings(attemptDirectory.resolve("round-findings"));
    Optional<LossBounds> roundLoss = readUnrecordedLoss(attemptDirectory);
    if (findings.isEmpty() && roundLoss.isEmpty()) {
      return Optional.empty();
    }
    TrialResult result =
        TrialResult.createInvalid(Objects.requireNonNull(trial.invalidity()), trial, findings);
    return Optional.of(
        roundLoss
            .map(loss -> result.withRoundLoss(loss.mergeMaximum(result.roundLoss())))
            .orElse(result));
  }

  /** Returns the number of files from which {@link #importUnfinishedAttempt} takes its result. */
  public static int countFindingFiles(Path attemptDirectory) throws IOException {
    return LegacyFindings.listVersionFiles(attemptDirectory.resolve("round-findings")).size()
        + (readUnrecordedLoss(attemptDirectory).isPresent() ? 1 : 0);
  }

  public LegacyRecount getRecount() {
    return recount;
  }

  /** Combines the recount with the {@code result.json} beside the recording, if there is one. */
  public TrialResult importResult() throws IOException {
    Path resultFile = trialDirectory.resolve("result.json");
    if (!Files.exists(resultFile)) {
      return createResult(StoredResult.NONE, MISSING);
    }
    try {
      StoredResult stored = new StoredResult(Json.getMapper().readTree(resultFile.toFile()));
      TrialResult recounted =
          new LegacyVerdicts(recount, trialDocument, stored, false).createResult();
      return createResult(
          stored, new StoredResultCheck(recount, stored, recounted).compareResult(trialDocument));
    } catch (JsonProcessingException | IllegalArgumentException malformed) {
      return createResult(StoredResult.NONE, DIFFERS);
    }
  }

  private TrialResult createResult(StoredResult stored, LegacyOrigin.StoredResult comparison)
      throws IOException {
    int formatVersion = recount.trial.formatVersion();
    boolean keepsVerdicts = formatVersion == LAST_FORMAT_VERSION && comparison == MATCHES;
    TrialResult result =
        new LegacyVerdicts(recount, trialDocument, stored, keepsVerdicts).createResult();
    Optional<Conclusion> conclusion = stored.findConclusion();
    return result.withLegacy(
        new LegacyOrigin(
            formatVersion,
            keepsVerdicts ? LAST_RELEASE : null,
            comparison,
            conclusion.map(Conclusion::verdict).orElse(null),
            conclusion
                .map(Conclusion::lossBounds)
                .or(() -> conclusion.map(Conclusion::roundLoss))
                .orElse(null),
            new LegacyOrigin.Details(
                trialDocument,
                LegacyEvidence.assessAttempt(
                    result, recount.trial, trialDocument.path("observations")),
                recount.isValid()
                    ? CalibrationRules.compareIdentities(recount.getClassification(), readPlanted())
                    : null)));
  }

  private IdentitySet readPlanted() throws IOException {
    return recount.trial.formatVersion() < FIRST_FORMAT_WITH_PLANTED_WRITES
        ? PlantedLog.readPlanted(trialDirectory.resolve("logs"))
        : recount.tables.planted();
  }

  /** Keeps what identifies the attempt and decides its validity, and omits its history. */
  private static TrialRecord convertHeader(JsonNode document) {
    ObjectNode header = Json.getMapper().createObjectNode();
    document.forEachEntry(header::set);
    header.remove(List.of("observations", "fault_evidence"));
    if (header.get("invalidity") instanceof ObjectNode invalidity) {
      header.set(
          "invalidity", invalidity.deepCopy().without(List.of("round_findings", "round_loss")));
    }
    return LegacyTrial.convertJson(header, TrialRecord.class);
  }
}
