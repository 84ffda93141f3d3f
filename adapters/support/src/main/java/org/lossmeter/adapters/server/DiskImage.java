package org.lossmeter.adapters.server;

import com.sun.jna.LastErrorException;
import com.sun.jna.NativeLong;
import com.sun.jna.ptr.IntByReference;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An ext4 filesystem in a sparse file, on which power cuts and disk stalls are real. */
record DiskImage(Path file) {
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
    try (RandomAccessFile content = new RandomAccessFile(partialFile.toFile(), "rw")) {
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
            partialFile.toString()));
    Files.move(partialFile, file);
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
