package org.lossmeter.settings;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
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

  private static final int MAX_PREFIX_BYTES = 1 << 16;

  /** Such a file has no content of the user, provided that the program does write it. */
  private static final Pattern LOG_NAME = Pattern.compile("(?i).*\\.(log|out|err|pid|acks)");

  private final List<ObservedFile> files = new ArrayList<>();
  private final MissingFiles missingFiles = new MissingFiles();

  private static final class ObservedFile {
    final Path path;
    final OutputMarker marker;
    final String baseline;
    final byte[] initialPrefix;
    Version version;
    boolean output;

    /** Whether the program's start has removed the end of the content, or all of it. */
    boolean truncated;

    /** Whether each change has kept the content, and the name is not that of a configuration. */
    boolean appendOnly;

    int changeCount;
    int changeCountUnderLoad;

    /** {@code created} is true if {@code path} was missing at the program's start. */
    ObservedFile(Path path, boolean created) throws IOException {
      this.path = path;
      marker = new OutputMarker(path);
      version = created ? new Version(0, 0) : Version.readVersion(path);
      initialPrefix = created ? new byte[0] : readPrefix(path);
      appendOnly = !ProgramFiles.hasInputName(path);
      Optional<String> recorded = marker.readBaseline();
      output = recorded.isPresent();
      if (output) {
        baseline = recorded.get();
        marker.renewLease(baseline, Version.readVersion(path));
      } else {
        marker.deleteMarker();
        output = created;
        baseline = version.size() == 0 || hasLogName() ? "" : Sha256.computeHex(path);
      }
    }

    boolean hasLogName() {
      return LOG_NAME.matcher(path.toString()).matches();
    }

    boolean isTruncated() {
      try {
        byte[] prefix = readPrefix(path);
        return prefix.length == 0
            || (prefix.length < initialPrefix.length
                && Arrays.mismatch(prefix, initialPrefix) == prefix.length);
      } catch (IOException e) {
        return !Files.exists(path);
      }
    }

    boolean hasInitialPrefix() {
      try {
        int index = Arrays.mismatch(readPrefix(path), initialPrefix);
        return index < 0 || index == initialPrefix.length;
      } catch (IOException e) {
        return false;
      }
    }

    /** Returns whether the program has not written the file, or the user may have edited it. */
    boolean mayBeInput() {
      if (changeCount == 0) {
        // A list of errors, for example, is written only in some trials.
        return !baseline.isEmpty() || ProgramFiles.hasInputName(path);
      }
      return !baseline.isEmpty()
          && !truncated
          && !appendOnly
          && changeCountUnderLoad > 0
          && changeCountUnderLoad < MIN_CHANGE_COUNT;
    }
  }

  public ProgramOutputs(Collection<Path> paths) {
    for (Path path : paths) {
      if (Files.exists(path)) {
        observeFile(path, /* created= */ false);
      } else {
        missingFiles.addPath(path);
      }
    }
  }

  private void observeFile(Path path, boolean created) {
    try {
      if (Files.isRegularFile(path)) {
        files.add(new ObservedFile(path, created));
      }
    } catch (IOException unreadable) {
      // A file without a marker counts as an input, which can only prevent pooling.
    }
  }

  private static byte[] readPrefix(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      return input.readNBytes(MAX_PREFIX_BYTES);
    }
  }

  /**
   * Marks each file that was created or appended to, or has changed repeatedly, and renews the
   * leases.
   *
   * @param startingOrStopping whether the program has given no answer yet or is exiting, so that a
   *     single change counts too
   */
  public void pollFiles(boolean startingOrStopping) {
    missingFiles.takeCreatedPaths().forEach(path -> observeFile(path, /* created= */ true));
    for (ObservedFile file : files) {
      Version version = Version.readVersion(file.path);
      if (!version.equals(file.version)) {
        file.changeCount++;
        file.changeCountUnderLoad += startingOrStopping ? 0 : 1;
        long addedByteCount = version.size() - file.version.size();
        file.appendOnly = file.appendOnly && addedByteCount >= 0 && file.hasInitialPrefix();
        file.version = version;
        if (file.changeCountUnderLoad == 0) {
          file.truncated = file.isTruncated();
        }
        file.output |=
            startingOrStopping
                || file.hasLogName()
                || (file.appendOnly && addedByteCount > 0)
                || file.changeCount >= MIN_CHANGE_COUNT;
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
