package org.lossmeter.database.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.state.Checkpoint.Boundary;
import org.lossmeter.storage.MultipartFile;

/**
 * Verifies the checksums of a checkpoint's segments, in the unpurged log and in the state file. It
 * reads no segment whose files still have the {@link Boundary#verifiedVersion}, so the time of a
 * restart does not depend on the size of the files.
 */
record FileVerifier(WriteAheadLog log, MultipartFile stateFile) {
  private static final int CHUNK_BYTES = 256 << 10;

  /**
   * Returns the boundaries before the first damaged segment, with their current versions.
   *
   * @param includeUnversioned whether to read the segments in a file that still takes appends
   */
  List<Boundary> listIntactBoundaries(List<Boundary> boundaries, boolean includeUnversioned)
      throws IOException {
    List<Boundary> intact = new ArrayList<>(boundaries.subList(0, 1));
    Map<Long, String> partVersions = new HashMap<>();
    for (Boundary end : boundaries.subList(1, boundaries.size())) {
      Boundary start = intact.get(intact.size() - 1);
      String version = readVersion(start, end, partVersions);
      // The version of a purged segment is a suffix of the one that it had before.
      boolean readRequired =
          version == null ? includeUnversioned : !end.verifiedVersion().endsWith(version);
      if (readRequired
          && !((isPurged(start) || log.isIntact(start.position(), end.position()))
              && isStateIntact(start, end))) {
        break;
      }
      intact.add(end.withVerifiedVersion(version == null ? Boundary.UNVERIFIED : version));
    }
    return intact;
  }

  private @Nullable String readVersion(Boundary start, Boundary end, Map<Long, String> partVersions)
      throws IOException {
    String logVersion =
        isPurged(start)
            ? ""
            : log.getFile().readVersion(start.position().offset(), end.position().offset());
    String stateVersion =
        stateFile.readVersion(start.stateOffset(), end.stateOffset(), partVersions);
    return logVersion == null || stateVersion == null ? null : logVersion + "|" + stateVersion;
  }

  private boolean isPurged(Boundary start) {
    return start.position().offset() < log.getStartOffset();
  }

  private boolean isStateIntact(Boundary start, Boundary end) throws IOException {
    FrameReader reader = new FrameReader(stateFile, CHUNK_BYTES);
    try {
      for (long offset = start.stateOffset(); offset < end.stateOffset(); ) {
        ByteReader frames = reader.readChunk(offset, end.stateOffset());
        if (!frames.hasRemaining()) {
          return false;
        }
        offset += frames.getRemaining();
        Frames.verifyChecksums(frames);
      }
      return true;
    } catch (MalformedDataException damage) {
      return false;
    }
  }
}
