package org.lossmeter.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.lossmeter.common.Sha256;
import org.lossmeter.settings.OutputMarker.Version;

/**
 * Observes which of the files that an application names it writes, and gives each an {@link
 * OutputMarker}. The program may also read such a file, so the marker keeps the digest of the
 * content that the user last gave it. Not thread-safe.
 */
public final class ProgramOutputs {
  /** Fewer changes under load may be an edit of the program's configuration. */
  private static final int MIN_CHANGE_COUNT = 3;

  private final List<ObservedFile> files = new ArrayList<>();

  private static final class ObservedFile {
    final Path path;
    final OutputMarker marker;
    final String baseline;
    Version version;
    boolean output;
    int changeCount;
    int changeCountUnderLoad;

    ObservedFile(Path path) throws IOException {
      this.path = path;
      marker = new OutputMarker(path);
      version = Version.readVersion(path);
      Optional<String> recorded = marker.readBaseline();
      output = recorded.isPresent();
      if (output) {
        baseline = recorded.get();
        marker.renewLease(baseline, version);
      } else {
        marker.deleteMarker();
        baseline = Files.isRegularFile(path) && version.size() > 0 ? Sha256.computeHex(path) : "";
      }
    }

    /** Returns whether the program has not written the file, or the user may have edited it. */
    boolean mayBeInput() {
      return changeCount == 0
          || (!baseline.isEmpty()
              && changeCountUnderLoad > 0
              && changeCountUnderLoad < MIN_CHANGE_COUNT);
    }
  }

  public ProgramOutputs(Collection<Path> paths) {
    for (Path path : paths) {
      try {
        files.add(new ObservedFile(path));
      } catch (IOException unreadable) {
        // A file without a marker counts as an input, which can only prevent pooling.
      }
    }
  }

  /**
   * Marks each file that was created, or has changed repeatedly, and renews the leases.
   *
   * @param startingOrStopping whether the program has given no answer yet or is exiting, so that a
   *     single change counts too
   */
  public void pollFiles(boolean startingOrStopping) {
    for (ObservedFile file : files) {
      Version version = Version.readVersion(file.path);
      if (!version.equals(file.version)) {
        boolean created = file.changeCount == 0 && file.version.modifiedMillis() == 0;
        file.changeCount++;
        file.changeCountUnderLoad += startingOrStopping ? 0 : 1;
        file.version = version;
        file.output |= created || startingOrStopping || file.changeCount >= MIN_CHANGE_COUNT;
      }
      if (file.output && Files.isRegularFile(file.path)) {
        file.marker.renewLease(file.baseline, version);
      }
    }
  }

  /** Call it after the program's last exit. Any later change of a file is then an edit. */
  public void finishObservation() {
    for (ObservedFile file : files) {
      if (file.output && file.mayBeInput()) {
        file.marker.deleteMarker();
      } else if (file.output) {
        file.marker.releaseLease();
      }
    }
  }
}
