package org.lossmeter.volume;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.IoFutures;
import org.lossmeter.process.Libc;

/**
 * A FUSE mount and its connection to the kernel. The mount is in the namespace of one idle thread,
 * so it ends with this process, and the thread that serves it cannot block on it. Not thread-safe.
 */
final class FuseMount {
  static final int MAX_TRANSFER_BYTES = 1 << 20;

  private static final String DEVICE = "/dev/fuse";
  private static final int REPLY_HEADER_BYTES = 16;
  private static final int O_RDWR_NONBLOCK_CLOEXEC = 02004002;
  private static final int CLONE_NEWNS = 0x20000;
  private static final int MS_REC_PRIVATE = 0x44000;
  private static final int MS_NOSUID_NODEV_NOATIME = 0x406;

  private final String mountPoint;
  private final ByteBuffer requestBuffer = allocateBuffer();
  private final ByteBuffer replyBuffer = allocateBuffer();
  private final Pointer requestPointer = Native.getDirectBufferPointer(requestBuffer);
  private final Pointer replyPointer = Native.getDirectBufferPointer(replyBuffer);
  private CompletableFuture<Void> unmounted = new CompletableFuture<>();
  private int descriptor = -1;
  private String holderThreadId = "";

  FuseMount(String mountPoint) {
    this.mountPoint = mountPoint;
  }

  /** Returns the ID of the thread whose namespace has the mount. */
  String mountFilesystem() throws IOException {
    descriptor =
        Libc.requireSuccess(Libc.open(DEVICE, O_RDWR_NONBLOCK_CLOEXEC), "opening " + DEVICE);
    // allow_other would close the mount to the agent if that is outside the mount's user namespace.
    String options =
        "fd=%s,rootmode=40000,user_id=%s,group_id=%s,default_permissions%s"
            .formatted(
                descriptor,
                Integer.toUnsignedString(Libc.geteuid()),
                Integer.toUnsignedString(Libc.getegid()),
                Libc.geteuid() == 0 ? ",allow_other" : "");
    CompletableFuture<String> mounted = new CompletableFuture<>();
    CompletableFuture<Void> end = new CompletableFuture<>();
    unmounted = end;
    Thread holder = new Thread(() -> holdMount(options, mounted, end), "mount");
    holder.setDaemon(true);
    holder.start();
    holderThreadId = IoFutures.awaitResult(mounted);
    return holderThreadId;
  }

  /** Returns the path by which another process reaches the mount. */
  Path getRootPath() {
    return Path.of("/proc", holderThreadId, "root", mountPoint);
  }

  private void holdMount(
      String options, CompletableFuture<String> mounted, CompletableFuture<Void> end) {
    try {
      Path thread = Files.readSymbolicLink(Path.of("/proc/thread-self"));
      Libc.requireSuccess(Libc.unshare(CLONE_NEWNS), "creating a mount namespace");
      Libc.requireSuccess(Libc.mount("none", "/", "", MS_REC_PRIVATE, ""), "making / private");
      Libc.requireSuccess(
          Libc.mount("lossmeter", mountPoint, "fuse", MS_NOSUID_NODEV_NOATIME, options),
          "mounting a FUSE filesystem on " + mountPoint);
      mounted.complete(thread.getFileName().toString());
      end.join();
    } catch (IOException e) {
      mounted.completeExceptionally(e);
    }
  }

  /** Fails every open request. The kernel's cached pages end with the mount. */
  void unmountFilesystem() {
    Libc.close(descriptor);
    unmounted.complete(null);
  }

  int getDescriptor() {
    return descriptor;
  }

  /** Returns null if no request is waiting. */
  @Nullable FuseRequest readRequest() throws IOException {
    int length = Libc.read(descriptor, requestPointer, requestBuffer.capacity());
    if (length < 0 && isTransient(Libc.getErrorNumber())) {
      return null;
    }
    Libc.requireSuccess(length, "reading from " + DEVICE);
    return FuseRequest.parse(requestBuffer);
  }

  /** Returns the buffer to which the caller appends the body of the next reply. */
  ByteBuffer startReply() {
    return replyBuffer.clear().position(REPLY_HEADER_BYTES);
  }

  /** Sends the body that follows {@link #startReply}. */
  void sendReply(long requestId) throws IOException {
    writeReply(requestId, 0);
  }

  /** Sends a reply without a body. {@code errorNumber} is 0 for a success. */
  void sendStatus(long requestId, int errorNumber) throws IOException {
    startReply();
    writeReply(requestId, errorNumber);
  }

  private void writeReply(long requestId, int errorNumber) throws IOException {
    int length = replyBuffer.position();
    replyBuffer.putInt(0, length).putInt(4, -errorNumber).putLong(8, requestId);
    int result = Libc.write(descriptor, replyPointer, length);
    if (result < 0 && Libc.getErrorNumber() != Errno.ENOENT) {
      Libc.requireSuccess(result, "writing to " + DEVICE);
    }
  }

  /** ENOENT means that the request's caller was killed. */
  private static boolean isTransient(int errorNumber) {
    return errorNumber == Errno.EAGAIN || errorNumber == Errno.EINTR || errorNumber == Errno.ENOENT;
  }

  private static ByteBuffer allocateBuffer() {
    return ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES + 8192).order(ByteOrder.nativeOrder());
  }
}
