package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;

/**
 * One attempt's exclusive use of an attached cluster, among all agents of this account and machine.
 * The kernel releases it when the agent dies. Thread-safe.
 */
final class ClusterLock {
  /** Closing any channel releases a POSIX lock, so this process opens each file only once. */
  private static final Set<Path> OPEN_FILES = ConcurrentHashMap.newKeySet();

  private final Path file;
  private @Nullable FileChannel channel;

  /** The lock belongs to the addresses in {@code nodes}, whatever the cluster's name. */
  ClusterLock(List<Endpoint> nodes) {
    List<String> addresses = nodes.stream().map(Endpoint::toString).sorted().toList();
    String digest =
        Sha256.computeHex(Json.toBytes(List.of(System.getProperty("user.name"), addresses)));
    file =
        Path.of(
            System.getProperty("java.io.tmpdir"),
            "lossmeter-cluster-" + digest.substring(0, 16) + ".lock");
  }

  /** Returns whether this instance holds the lock afterwards. */
  synchronized boolean tryAcquire() throws IOException {
    if (channel == null && OPEN_FILES.add(file)) {
      boolean locked = false;
      try {
        channel =
            FileChannel.open(
                file,
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS);
        locked = channel.tryLock() != null;
      } finally {
        if (!locked) {
          closeFile();
        }
      }
    }
    return channel != null;
  }

  synchronized void release() throws IOException {
    if (channel != null) {
      closeFile();
    }
  }

  private void closeFile() throws IOException {
    FileChannel opened = channel;
    try (opened) {
      channel = null;
    } finally {
      OPEN_FILES.remove(file);
    }
  }
}
