package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.control.ClusterLeaseLimits;
import org.lossmeter.process.Uptime;

/**
 * Limits how long an attempt may use an attached cluster without its coordinator, which may have
 * started a later attempt elsewhere. The file holds the lease's start, and exists until the attempt
 * is cleaned up. Without the file no limit applies: a local agent gets no lease. Thread-safe.
 */
final class ClusterLease {
  /** Spares a durable write for each poll. */
  private static final Duration MIN_RENEWAL_INTERVAL = Duration.ofSeconds(10);

  private final Path file;

  ClusterLease(Path file) {
    this.file = file;
  }

  boolean isPresent() {
    return Files.exists(file);
  }

  boolean allowsRun() {
    return isYoungerThan(ClusterLeaseLimits.MAX_RUN_AGE);
  }

  boolean allowsCleanup() {
    return isYoungerThan(ClusterLeaseLimits.MAX_CLEANUP_AGE);
  }

  /** Replaces an expired lease too, and creates a missing one if {@code create} is true. */
  synchronized void grantLease(Uptime start, boolean create) throws IOException {
    if (create || isPresent()) {
      DurableFiles.replace(file, Json.toBytes(start));
    }
  }

  synchronized void renewLease(Uptime start) throws IOException {
    if (isPresent()
        && allowsCleanup()
        && measureAge(start).filter(age -> age.compareTo(MIN_RENEWAL_INTERVAL) >= 0).isPresent()) {
      grantLease(start, /* create= */ false);
    }
  }

  synchronized void releaseLease() throws IOException {
    if (Files.deleteIfExists(file)) {
      DurableFiles.syncParent(file);
    }
  }

  /** A lease that is unreadable or from an earlier boot has expired. */
  synchronized boolean isYoungerThan(Duration maxAge) {
    try {
      return !isPresent()
          || measureAge(Uptime.readClock()).filter(age -> age.compareTo(maxAge) < 0).isPresent();
    } catch (IOException | RuntimeException e) {
      return false;
    }
  }

  private Optional<Duration> measureAge(Uptime now) throws IOException {
    Uptime start = Json.fromBytes(Files.readAllBytes(file), Uptime.class);
    return start.bootId().equals(now.bootId())
        ? Optional.of(Duration.ofMillis(now.millis() - start.millis()))
        : Optional.empty();
  }
}
