package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.adapters.server.ServerPrograms;

/** Removes the System V segment of a killed server. Linux allows only 4,096 segments by default. */
final class SharedMemory {
  private static final Path SEGMENT_TABLE = Path.of("/proc/sysvipc/shm");
  private static final int LOCK_FILE_PID_LINE = 0;
  private static final int LOCK_FILE_SEGMENT_LINE = 6;
  private static final int SEGMENT_ID_COLUMN = 1;
  private static final int CREATOR_PID_COLUMN = 4;

  /**
   * Waits for the lock file of the server that replaces the shell, and marks its segment for
   * removal. The server reaps this job, and would take any other exit status for a crash.
   */
  private static final String MARK_SCRIPT =
      """
      (while kill -0 $$; do
        set -- $(sed -n '1p;7p' "$0")
        if [ $# = 3 ] && [ "$1" = $$ ]; then ipcrm --shmem-id "$3"; break; fi
        sleep 0.1
      done; exit 0) >/dev/null 2>&1 &
      exec "$@"
      """;

  private SharedMemory() {}

  /** Returns a command whose server's segment ends with it, also if the agent is killed. */
  static List<String> wrapServerCommand(String lockFile, List<String> command) {
    return Stream.concat(Stream.of("sh", "-c", MARK_SCRIPT, lockFile), command.stream()).toList();
  }

  /** Removes the segment that {@code lockFile} names, if the process that it names created it. */
  static void removeSegment(Path lockFile) throws IOException {
    List<String> lines = Files.exists(lockFile) ? Files.readAllLines(lockFile) : List.of();
    if (lines.size() <= LOCK_FILE_SEGMENT_LINE || lines.get(LOCK_FILE_SEGMENT_LINE).isBlank()) {
      return;
    }
    String segmentId = splitColumns(lines.get(LOCK_FILE_SEGMENT_LINE))[SEGMENT_ID_COLUMN];
    for (String segment : Files.readAllLines(SEGMENT_TABLE)) {
      String[] columns = splitColumns(segment);
      // A segment that is marked for removal has the key 0.
      if (!columns[0].equals("0")
          && columns[SEGMENT_ID_COLUMN].equals(segmentId)
          && columns[CREATOR_PID_COLUMN].equals(lines.get(LOCK_FILE_PID_LINE))) {
        ServerPrograms.runProgram(List.of("ipcrm", "--shmem-id", segmentId));
      }
    }
  }

  private static String[] splitColumns(String line) {
    return line.strip().split("\\s+", -1);
  }
}
