package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.lossmeter.adapters.server.ServerPrograms;

/** Removes the System V segment of a killed server. Linux allows only 4,096 segments by default. */
final class SharedMemory {
  private static final Path SEGMENT_TABLE = Path.of("/proc/sysvipc/shm");
  private static final int LOCK_FILE_PID_LINE = 0;
  private static final int LOCK_FILE_SEGMENT_LINE = 6;
  private static final int SEGMENT_ID_COLUMN = 1;
  private static final int CREATOR_PID_COLUMN = 4;

  private SharedMemory() {}

  /** Removes the segment that {@code lockFile} names, if the process that it names created it. */
  static void removeSegment(Path lockFile) throws IOException {
    List<String> lines = Files.exists(lockFile) ? Files.readAllLines(lockFile) : List.of();
    if (lines.size() <= LOCK_FILE_SEGMENT_LINE || lines.get(LOCK_FILE_SEGMENT_LINE).isBlank()) {
      return;
    }
    String segmentId = splitColumns(lines.get(LOCK_FILE_SEGMENT_LINE))[SEGMENT_ID_COLUMN];
    for (String segment : Files.readAllLines(SEGMENT_TABLE)) {
      String[] columns = splitColumns(segment);
      if (columns[SEGMENT_ID_COLUMN].equals(segmentId)
          && columns[CREATOR_PID_COLUMN].equals(lines.get(LOCK_FILE_PID_LINE))) {
        ServerPrograms.runProgram(List.of("ipcrm", "--shmem-id", segmentId));
      }
    }
  }

  private static String[] splitColumns(String line) {
    return line.strip().split("\\s+", -1);
  }
}
