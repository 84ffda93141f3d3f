package org.lossmeter.settings;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;

/**
 * The hidden directory beside a file that an application writes. It holds the file's baseline, its
 * last observed version, and a lease for each running program, because parallel trials share it.
 * The baseline is the digest of the user's content, or empty if the file was missing or empty.
 */
final class OutputMarker {
  /** Covers the writes until the lease's next renewal, which another trial's set-up may see. */
  private static final Duration LEASE = Duration.ofSeconds(5);

  private static final String BASELINE_FILE = "baseline";
  private static final String VERSION_FILE = "version";
  private static final String LEASE_PREFIX = "lease-";

  private final Path file;
  private final Path directory;
  private final Path lease;
  private @Nullable Version storedVersion;

  /** A missing file has the size and the time 0. */
  record Version(long size, long modifiedMillis) {
    static Version readVersion(Path path) {
      File file = path.toFile();
      return new Version(file.length(), file.lastModified());
    }
  }

  OutputMarker(Path file) {
    this.file = file;
    directory = file.resolveSibling("." + file.getFileName() + ".lossmeter-output");
    lease = directory.resolve(LEASE_PREFIX + UUID.randomUUID());
  }

  /** Returns nothing if the file has no marker, or has changed while no program ran. */
  Optional<String> readBaseline() {
    try {
      // A program stores its last version before it releases its lease.
      long expiryMillis = listLeases().stream().mapToLong(File::lastModified).max().orElse(0);
      Version stored =
          Json.fromBytes(Files.readAllBytes(directory.resolve(VERSION_FILE)), Version.class);
      Version current = Version.readVersion(file);
      boolean leased =
          stored.modifiedMillis() <= current.modifiedMillis()
              && current.modifiedMillis() <= expiryMillis;
      return leased || current.equals(stored)
          ? Optional.of(Files.readString(directory.resolve(BASELINE_FILE)))
          : Optional.empty();
    } catch (IOException | UncheckedIOException unmarked) {
      return Optional.empty();
    }
  }

  /** Creates the marker if necessary. An existing one keeps its baseline. */
  void renewLease(String baseline, Version version) {
    try {
      if (!Files.exists(lease)) {
        Files.createDirectories(directory);
        Files.createFile(lease);
        storedVersion = null;
      }
      Files.setLastModifiedTime(lease, FileTime.from(Instant.now().plus(LEASE)));
      if (!Files.exists(directory.resolve(BASELINE_FILE))) {
        replaceEntry(BASELINE_FILE, baseline.getBytes(UTF_8));
      }
      if (!version.equals(storedVersion)) {
        replaceEntry(VERSION_FILE, Json.toBytes(version));
        storedVersion = version;
      }
    } catch (IOException e) {
      // The file then counts as an input, which can only prevent pooling.
    }
  }

  /** Also deletes the expired leases of killed workers. */
  void releaseLease() {
    FileUtils.deleteQuietly(lease.toFile());
    listLeases().stream()
        .filter(other -> other.lastModified() < System.currentTimeMillis())
        .forEach(FileUtils::deleteQuietly);
  }

  void deleteMarker() {
    FileUtils.deleteQuietly(directory.toFile());
  }

  private List<File> listLeases() {
    File[] leases = directory.toFile().listFiles((parent, name) -> name.startsWith(LEASE_PREFIX));
    return leases == null ? List.of() : Arrays.asList(leases);
  }

  private void replaceEntry(String name, byte[] content) throws IOException {
    Path temporary = Files.write(directory.resolve("new-" + lease.getFileName()), content);
    Files.move(temporary, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}
