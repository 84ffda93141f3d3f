package org.lossmeter.volume;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.lossmeter.process.Libc;

/**
 * The thread that waits for a request. Confined to the thread that serves the volume.
 *
 * <p>While an FSYNC request is open, the kernel holds the file's lock, and so blocks every write to
 * that file. A real disk's stall does not. A long sync therefore gets its reply at once, and
 * ptrace(2) parks the caller before it returns from the system call.
 */
final class Caller {
  private static final int PTRACE_DETACH = 17;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final int PTRACE_INTERRUPT = 0x4207;

  /** If the volume exits, the parked thread is killed and never sees its sync succeed. */
  private static final int PTRACE_O_EXITKILL = 1 << 20;

  private static final int WNOHANG_WALL = 0x40000001;
  private static final int STOPPED_STATUS = 0x7f;
  private static final long AGENT_PID = ProcessHandle.current().parent().orElseThrow().pid();

  private final int threadId;
  private boolean parked;

  Caller(int threadId) {
    this.threadId = threadId;
  }

  /** The agent writes a server's configuration files also during a disk fault. */
  boolean isAgent() {
    return Files.exists(Path.of("/proc/" + AGENT_PID + "/task/" + threadId));
  }

  /** An exiting thread gives up its descriptor table before it waits for any file to close. */
  static boolean hasAgentExited() {
    return new Caller((int) AGENT_PID).readStatusField("FDSize").equals("0");
  }

  boolean isParked() {
    return parked;
  }

  /**
   * Makes the thread stop before it next runs in user space, and returns whether that succeeded. A
   * worker of io_uring reports its result from inside the kernel, so it cannot be parked.
   */
  boolean parkThread() {
    parked =
        !readStatusField("Name").startsWith("iou-")
            && Libc.ptrace(PTRACE_SEIZE, threadId, 0, PTRACE_O_EXITKILL) == 0;
    if (parked) {
      Libc.ptrace(PTRACE_INTERRUPT, threadId, 0, 0);
    }
    return parked;
  }

  /** Lets a parked thread return. Returns false if it has not stopped yet, or is exiting. */
  boolean releaseThread() {
    return Libc.ptrace(PTRACE_DETACH, threadId, 0, 0) == 0;
  }

  /** Returns whether a parked thread has exited, which its parent learns only after this call. */
  boolean reapThread() {
    int[] status = new int[1];
    int result = Libc.waitpid(threadId, status, WNOHANG_WALL);
    return result < 0 || (result > 0 && (status[0] & 0xff) != STOPPED_STATUS);
  }

  /** Kills the process of a parked thread. */
  void killProcess() {
    Libc.kill(threadId, Libc.SIGKILL);
  }

  /** A thread with a pending SIGKILL cannot exit until its request has a reply. */
  boolean isKilled() {
    String pendingSignals = readStatusField("SigPnd");
    return !pendingSignals.isEmpty()
        && (Long.parseUnsignedLong(pendingSignals, 16) & (1L << (Libc.SIGKILL - 1))) != 0;
  }

  /** Returns an empty string if there is no such thread. */
  private String readStatusField(String name) {
    try {
      return Files.readAllLines(Path.of("/proc/" + threadId + "/status")).stream()
          .filter(line -> line.startsWith(name + ":"))
          .map(line -> line.substring(name.length() + 1).strip())
          .findFirst()
          .orElse("");
    } catch (IOException e) {
      return "";
    }
  }
}
