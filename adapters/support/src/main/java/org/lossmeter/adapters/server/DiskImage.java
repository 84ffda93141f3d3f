package org.lossmeter.adapters.server;

import com.sun.jna.LastErrorException;
import com.sun.jna.NativeLong;
import com.sun.jna.ptr.IntByReference;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.lossmeter.common.Polling;

/**
 * An ext4 filesystem in a sparse file, on which power cuts and disk stalls are real.
 *
 * @param nested whether the server's files are on a second filesystem, in the image's only file.
 *     The image's page cache is then the volatile cache of the server's device, and freezing the
 *     image blocks the server's syncs but not its buffered writes.
 */
record DiskImage(Path file, boolean nested) {
  /** Each image's name is unique, because mount(8) may find a loop device by its file's path. */
  static final String DEVICE_FILE_GLOB = "device-*.ext4";

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);
  private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
  private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;
  private static final long FIFREEZE = 0xC0045877L;
  private static final long FITHAW = 0xC0045878L;

  /** Creates and formats the image, unless an earlier start of the node did. */
  void createIfMissing(long sizeBytes) throws IOException {
    if (Files.exists(file)) {
      return;
    }
    Path partialFile = Files.createTempFile(file.getParent(), "image", ".partial");
    createFilesystem(partialFile, nested ? sizeBytes + sizeBytes / 4 : sizeBytes);
    if (nested) {
      DiskImage outerImage = new DiskImage(partialFile, /* nested= */ false);
      PrivateMount mount = mountOuterFilesystem(partialFile);
      try {
        String name = DEVICE_FILE_GLOB.replace("*", UUID.randomUUID().toString());
        createFilesystem(mount.getLocalPath().resolve(name), sizeBytes);
      } finally {
        mount.releaseMount();
      }
      outerImage.awaitDeviceRelease();
    }
    Files.move(partialFile, file);
  }

  private static void createFilesystem(Path target, long sizeBytes) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(target.toFile(), "rw")) {
      content.setLength(sizeBytes);
    }
    // A new sparse file reads as zeros, so the journal needs no initialization.
    ServerPrograms.runProgram(
        List.of(
            "mkfs.ext4",
            "-q",
            "-m",
            "0",
            "-E",
            "lazy_journal_init=1,nodiscard",
            target.toString()));
  }

  /**
   * Waits until no loop device is backed by this image. mount(8) would reuse that device, and with
   * it a filesystem that has been shut down.
   */
  void awaitDeviceRelease() throws IOException {
    Polling.awaitCondition(
        "the release of the loop device of " + file,
        RELEASE_TIMEOUT,
        IOException::new,
        () -> !isAttached());
  }

  boolean isAttached() throws IOException {
    return Files.exists(file)
        && !ServerPrograms.runProgram(List.of("losetup", "--associated", file.toString()))
            .isEmpty();
  }

  /**
   * Thaws the image of an agent that was killed together with the mount's holder. A frozen
   * filesystem keeps its loop device and its blocked writers, and a new mount reaches it again.
   */
  void thawIfAttached() throws IOException {
    if (isAttached()) {
      mountOuterFilesystem(file).releaseMount();
    }
  }

  private static PrivateMount mountOuterFilesystem(Path imageFile) throws IOException {
    return PrivateMount.mountImage(
        new DiskImage(imageFile, /* nested= */ false), imageFile.resolveSibling("."));
  }

  /** Stops the filesystem without writing its journal or any dirty page. */
  void shutDownFilesystem(Path mountedDirectory) throws IOException {
    sendRequest(mountedDirectory, EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH);
  }

  /** While the filesystem is frozen, every write blocks and reads go on. */
  void setFrozen(Path mountedDirectory, boolean frozen) throws IOException {
    sendRequest(mountedDirectory, frozen ? FIFREEZE : FITHAW, 0);
  }

  /** Throws unless {@code path} is on a loop device whose backing file is this image. */
  void verifyDevice(Path path) throws IOException {
    long device = (Long) Files.getAttribute(path, "unix:dev");
    long major = (device >>> 8) & 0xfff;
    long minor = (device & 0xff) | ((device >>> 12) & 0xfff00);
    Path attribute = Path.of("/sys/dev/block", major + ":" + minor, "loop", "backing_file");
    if (!Files.exists(attribute) || !Files.readString(attribute).equals(file.toRealPath() + "\n")) {
      throw new IOException(
          path + " is on device " + major + ":" + minor + ", which is not backed by " + file);
    }
  }

  /**
   * These requests stop whichever filesystem receives them. The open descriptor is verified rather
   * than the path, so a concurrent unmount cannot redirect a request to the host's filesystem.
   */
  private void sendRequest(Path mountedDirectory, long request, int argument) throws IOException {
    try {
      int descriptor = Libc.INSTANCE.open(mountedDirectory.toString(), Libc.O_RDONLY);
      try {
        verifyDevice(Path.of("/proc/self/fd/" + descriptor));
        Libc.INSTANCE.ioctl(descriptor, new NativeLong(request), new IntByReference(argument));
      } finally {
        Libc.INSTANCE.close(descriptor);
      }
    } catch (LastErrorException e) {
      throw new IOException(
          "ioctl 0x" + Long.toHexString(request) + " failed on " + file + ": " + e.getMessage(), e);
    }
  }
}
