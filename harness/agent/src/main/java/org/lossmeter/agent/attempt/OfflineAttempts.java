package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.lossmeter.control.KeptData;

/**
 * The attempts in a data directory that no agent serves. Unlike the start of an agent, these
 * operations end no process, run no hook and delete only what they are asked to.
 */
public final class OfflineAttempts {
  public static final String DIRECTORY_NAME = "attempts";
  public static final String ID_PATTERN = "[0-9a-f]{16}";

  private final Path directory;

  public OfflineAttempts(Path dataDirectory) {
    this.directory = dataDirectory.resolve(DIRECTORY_NAME);
  }

  public List<String> listAttemptIds() throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(name -> name.matches(ID_PATTERN))
          .toList();
    }
  }

  /** Returns the newest attempt first. */
  public List<KeptData> listKeptData() throws IOException {
    List<KeptData> kept = new ArrayList<>();
    for (String attemptId : listAttemptIds()) {
      AttemptFiles files = new AttemptFiles(directory.resolve(attemptId));
      kept.add(files.measureFiles(attemptId, Attempt.readState(files).getLabels()));
    }
    kept.sort(Comparator.comparing(KeptData::age));
    return kept;
  }

  /** Deletes the database and ledger files, but not the recording and the logs. */
  public void deleteData(String attemptId) throws IOException {
    new AttemptFiles(directory.resolve(attemptId)).retainData(Set.of());
  }

  public void deleteAttempt(String attemptId) throws IOException {
    deleteData(attemptId);
    FileUtils.deleteDirectory(directory.resolve(attemptId).toFile());
  }
}
