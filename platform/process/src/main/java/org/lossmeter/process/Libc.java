package org.lossmeter.process;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The system calls for which Java 17 has no API, on 64-bit Linux. Each returns -1 on failure, and
 * {@link #getErrorNumber} then returns the calling thread's errno.
 */
public final class Libc {
  public static final int SIGKILL = 9;
  public static final int SIGSTOP = 19;

  static {
    Native.register("c");
  }

  private Libc() {}

  /** Does now what would delay the first system call by about 100 ms. */
  public static void loadLibrary() {}

  public static int getErrorNumber() {
    return Native.getLastError();
  }

  /** Returns {@code result}, or throws with errno's description if it is negative. */
  public static int requireSuccess(int result, String operation) throws IOException {
    if (result < 0) {
      throw new IOException(operation + " failed: " + strerror(getErrorNumber()));
    }
    return result;
  }

  /** Sends {@code signal} to one thread. The C library has no tgkill before version 2.30. */
  public static int signalThread(long processId, long threadId, int signal) {
    return syscall(Platform.isIntel() ? 234 : 131, processId, threadId, signal);
  }

  public static native int open(String path, int flags);

  public static native int close(int descriptor);

  public static native int read(int descriptor, Pointer buffer, long length);

  public static native int write(int descriptor, Pointer buffer, long length);

  public static native int ppoll(
      Pointer descriptors, long count, Pointer timeout, @Nullable Pointer signalMask);

  public static native int syncfs(int descriptor);

  public static native int unshare(int flags);

  public static native int mount(
      String source, String target, String type, long flags, String options);

  public static native int kill(int processId, int signal);

  public static native int getpgid(int processId);

  public static native int ptrace(int request, int threadId, long address, long data);

  public static native int waitpid(int processId, int[] status, int options);

  public static native int geteuid();

  public static native int getegid();

  public static native int getpagesize();

  private static native int syscall(long number, long first, long second, long third);

  private static native String strerror(int errorNumber);
}
