package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.IOUtils;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.control.MachineInfo;
import org.slf4j.LoggerFactory;

/**
 * One attempt's exclusive use of an attached cluster, among all agents of this machine. The kernel
 * releases it when the agent dies. Thread-safe.
 */
final class ClusterLock {
  /** Closing any channel releases a POSIX lock, so this process opens each file only once. */
  private static final Set<Path> OPEN_FILES = ConcurrentHashMap.newKeySet();

  private final List<Path> files;
  private final Map<Path, FileChannel> channels = new HashMap<>();

  /** Two locks conflict if their {@code nodes} share a server, whatever names they use for it. */
  ClusterLock(List<Endpoint> nodes) {
    files =
        nodes.stream()
            .flatMap(
                node -> listAliases(node.host()).stream().map(host -> host + " " + node.port()))
            .map(address -> Sha256.computeHex(Json.toBytes(address)).substring(0, 16))
            .distinct()
            .sorted()
            .map(
                digest ->
                    Path.of(
                        System.getProperty("java.io.tmpdir"), "lossmeter-node-" + digest + ".lock"))
            .toList();
  }

  /** A server may listen on all addresses of this machine, so they have one alias. */
  private static List<String> listAliases(String host) {
    List<String> aliases = new ArrayList<>(List.of(host.toLowerCase(Locale.ROOT)));
    try {
      for (InetAddress address : InetAddress.getAllByName(host)) {
        boolean local =
            address.isLoopbackAddress()
                || address.isAnyLocalAddress()
                || NetworkInterface.getByInetAddress(address) != null;
        aliases.add(local ? "localhost" : address.getHostAddress());
      }
    } catch (IOException e) {
      // A fault may have removed the name, and the clean-up still needs the lock.
      LoggerFactory.getLogger(ClusterLock.class).debug("cannot resolve {}", host, e);
    }
    return aliases;
  }

  /** Returns 16 hexadecimal digits that are equal for the agents that share these locks. */
  static String computeMachineTag() throws IOException {
    Path directory = Path.of(System.getProperty("java.io.tmpdir"));
    Object directoryKey = Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
    return Sha256.computeHex(Json.toBytes(MachineInfo.readMachineId() + " " + directoryKey))
        .substring(0, 16);
  }

  /** Returns whether this instance holds the lock afterwards. */
  synchronized boolean tryAcquire() throws IOException {
    boolean locked = false;
    try {
      for (Path file : files) {
        if (!channels.containsKey(file) && !tryLockFile(file)) {
          return false;
        }
      }
      locked = true;
      return true;
    } finally {
      if (!locked) {
        release();
      }
    }
  }

  synchronized void release() throws IOException {
    try {
      IOUtils.close(channels.values().toArray(FileChannel[]::new));
    } finally {
      OPEN_FILES.removeAll(channels.keySet());
      channels.clear();
    }
  }

  private boolean tryLockFile(Path file) throws IOException {
    if (!OPEN_FILES.add(file)) {
      return false;
    }
    FileChannel channel;
    try {
      channel = openSharedFile(file);
    } catch (IOException e) {
      OPEN_FILES.remove(file);
      throw e;
    }
    channels.put(file, channel);
    return channel.tryLock() != null;
  }

  /** In a sticky directory, the kernel may refuse O_CREAT for another account's file. */
  private static FileChannel openSharedFile(Path file) throws IOException {
    try {
      Files.setPosixFilePermissions(
          Files.createFile(file), PosixFilePermissions.fromString("rw-rw-rw-"));
    } catch (FileAlreadyExistsException e) {
      // An earlier run has created it.
    }
    return FileChannel.open(file, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
  }
}
