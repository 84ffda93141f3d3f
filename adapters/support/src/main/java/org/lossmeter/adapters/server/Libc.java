package org.lossmeter.adapters.server;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;

/** The system calls for which Java 17 has no API. */
interface Libc extends Library {
  Libc INSTANCE = Native.load("c", Libc.class);
  int O_RDONLY = 0;

  int open(String path, int flags) throws LastErrorException;

  int ioctl(int descriptor, NativeLong request, Object... arguments) throws LastErrorException;

  int close(int descriptor);

  int geteuid();
}
