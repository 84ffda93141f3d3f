package org.lossmeter.agent.process;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Divides the CPU time and memory of one process equally among the attempts that it serves at the
 * same time, so that a sum over attempts counts the process once. Thread-safe.
 */
public final class SharedUsage {
  private final LongSupplier cpuNanosReader;
  private final LongSupplier peakResidentBytesReader;
  private final Set<Share> activeShares = new HashSet<>();
  private long dividedCpuNanos;
  private int maxActiveCount = 1;

  /** The readers return the figures of the whole process, or 0 once it has exited. */
  SharedUsage(LongSupplier cpuNanosReader, LongSupplier peakResidentBytesReader) {
    this.cpuNanosReader = cpuNanosReader;
    this.peakResidentBytesReader = peakResidentBytesReader;
  }

  public static SharedUsage ofCurrentProcess() {
    ProcessHandle handle = ProcessHandle.current();
    return new SharedUsage(
        () -> OsProcesses.readCpuNanos(handle), () -> OsProcesses.readPeakResidentBytes(handle));
  }

  /** Returns a share that is not active yet. */
  public Share createShare() {
    return new Share();
  }

  /** Divides the CPU time since the last call. Without an active share, it waits for the next. */
  synchronized void divideCpuTime() {
    if (!activeShares.isEmpty()) {
      long newNanos = Math.max(0, cpuNanosReader.getAsLong() - dividedCpuNanos);
      activeShares.forEach(share -> share.cpuNanos += newNanos / activeShares.size());
      dividedCpuNanos += newNanos;
    }
  }

  /** One attempt's part of the process. It gains CPU time only while it is active. */
  public final class Share {
    private long cpuNanos;

    private Share() {}

    public void setActive(boolean active) {
      synchronized (SharedUsage.this) {
        divideCpuTime();
        if (active) {
          activeShares.add(this);
        } else {
          activeShares.remove(this);
        }
        maxActiveCount = Math.max(maxActiveCount, activeShares.size());
      }
    }

    public long readCpuNanos() {
      synchronized (SharedUsage.this) {
        divideCpuTime();
        return cpuNanos;
      }
    }

    /** Returns the process's peak, divided by the highest number of active shares. */
    public long readPeakResidentBytes() {
      synchronized (SharedUsage.this) {
        return peakResidentBytesReader.getAsLong() / maxActiveCount;
      }
    }
  }
}
