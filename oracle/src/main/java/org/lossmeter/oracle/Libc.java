package org.lossmeter.oracle;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;

/** The Linux system calls that the JDK does not expose. */
public final class Libc {
  public static final int SIGKILL = 9;
  public static final int SIGTERM = 15;
  public static final int SIGCONT = 18;
  public static final int SIGSTOP = 19;

  static {
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private Libc() {}

  public static native int dup(int descriptor) throws LastErrorException;

  public static native int close(int descriptor) throws LastErrorException;

  public static native int getsockopt(
      int descriptor, int level, int option, byte[] value, int[] length) throws LastErrorException;

  /** Returns -1 if the process has exited. */
  public static native int kill(int pid, int signal);
}
