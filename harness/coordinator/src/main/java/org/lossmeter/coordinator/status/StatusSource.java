package org.lossmeter.coordinator.status;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.report.status.CampaignStatus;

/**
 * Reads a campaign's status on demand. It reuses a recent reading, so that any number of clients
 * take a bounded share of one core. Thread-safe.
 */
public final class StatusSource {
  private static final Duration MIN_REUSE_TIME = Duration.ofSeconds(1);

  /** A reading is reused for this many times as long as it took. */
  private static final int REUSE_FACTOR = 4;

  /** The directory lacks evidence, so it gives no answer. */
  public static final class MissingEvidenceException extends IOException {
    private static final long serialVersionUID = 1;
    private final transient List<String> problems;

    MissingEvidenceException(List<String> problems) {
      super(String.join("; ", problems));
      this.problems = problems;
    }

    public List<String> getProblems() {
      return problems;
    }
  }

  private final Path directory;
  private final boolean insideCoordinator;
  private @Nullable CampaignStatus status;
  private long expiryNanos;

  /** {@code insideCoordinator} is true in the process that runs the campaign. */
  public StatusSource(Path directory, boolean insideCoordinator) {
    this.directory = directory;
    this.insideCoordinator = insideCoordinator;
  }

  /**
   * Returns a recent status.
   *
   * @throws UsageException if the directory holds no campaign
   */
  public synchronized CampaignStatus getStatus() throws IOException {
    long startNanos = System.nanoTime();
    if (status == null || startNanos - expiryNanos >= 0) {
      Optional<StatusReading> reading =
          StatusReading.read(
              directory, insideCoordinator || CampaignSnapshot.hasCoordinator(directory));
      if (reading.isPresent() && !reading.get().problems().isEmpty()) {
        throw new MissingEvidenceException(reading.get().problems());
      }
      status = reading.map(StatusReading::createStatus).orElse(CampaignStatus.STARTING);
      long endNanos = System.nanoTime();
      expiryNanos =
          endNanos + Math.max(MIN_REUSE_TIME.toNanos(), REUSE_FACTOR * (endNanos - startNanos));
    }
    return status;
  }
}
