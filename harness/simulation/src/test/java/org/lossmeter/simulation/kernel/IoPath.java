package org.lossmeter.simulation.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** One direction of a network link, or a disk's queue, with the faults that affect it. */
public final class IoPath {
  public enum FaultKind {
    STALL,
    DELAY,
    /** Operations fail: a datagram is dropped and a connection is reset. */
    FAILURE
  }

  private final Simulator simulator;
  private final LongSupplier latencyNanos;
  private final List<Fault> faults = new ArrayList<>();
  private final List<Runnable> stalledOperations = new ArrayList<>();
  private long stallEndNanos;
  private long failureEndNanos;

  public IoPath(Simulator simulator, LongSupplier latencyNanos) {
    this.simulator = simulator;
    this.latencyNanos = latencyNanos;
  }

  /** Delays new operations until {@code durationNanos} from now. Replaces the previous call. */
  public void stallOperations(long durationNanos) {
    stallEndNanos = simulator.getNowNanos() + durationNanos;
  }

  /** Fails the operations of the next {@code durationNanos}. Replaces the previous call. */
  public void failOperations(long durationNanos) {
    failureEndNanos = simulator.getNowNanos() + durationNanos;
  }

  /** Adds a fault that lasts until {@link Fault#removeFault}. */
  public Fault addFault(FaultKind kind, long delayNanos) {
    Fault fault = new Fault(kind, delayNanos);
    faults.add(fault);
    return fault;
  }

  public boolean isFailing() {
    return countOperation(FaultKind.FAILURE) || simulator.getNowNanos() < failureEndNanos;
  }

  /** Returns the time that faults add to an operation that starts now. */
  public long computeFaultDelayNanos() {
    countOperation(FaultKind.DELAY);
    return Math.max(0, stallEndNanos - simulator.getNowNanos()) + sumDelayNanos();
  }

  private long sumDelayNanos() {
    long delayNanos = 0;
    for (Fault fault : faults) {
      delayNanos += fault.delayNanos;
    }
    return delayNanos;
  }

  /** Starts an operation that later ones may overtake. */
  public void startOperation(Runnable completion) {
    startOperation(1, completion);
  }

  /** Each fault of kind {@link FaultKind#DELAY} delays the operation {@code delayCount} times. */
  public void startOperation(long delayCount, Runnable completion) {
    simulator.scheduleTask(
        drawDelayNanos() + (delayCount - 1) * sumDelayNanos(), () -> runAfterStall(completion));
  }

  /** Returns an executor whose operations complete in order. */
  public Executor openChannel() {
    return new Executor() {
      private long lastEndNanos;

      @Override
      public void execute(Runnable completion) {
        long nowNanos = simulator.getNowNanos();
        lastEndNanos = Math.max(lastEndNanos, nowNanos + drawDelayNanos());
        simulator.scheduleTask(lastEndNanos - nowNanos, () -> runAfterStall(completion));
      }
    };
  }

  /** Runs {@code completion} as soon as no fault of kind {@link FaultKind#STALL} remains. */
  public void runAfterStall(Runnable completion) {
    if (countOperation(FaultKind.STALL)) {
      stalledOperations.add(completion);
    } else {
      completion.run();
    }
  }

  private long drawDelayNanos() {
    return computeFaultDelayNanos() + latencyNanos.getAsLong();
  }

  /** Counts one operation for each fault of {@code kind}, and returns whether there is any. */
  private boolean countOperation(FaultKind kind) {
    boolean affected = false;
    for (Fault fault : faults) {
      if (fault.kind == kind) {
        fault.affectedCount++;
        affected = true;
      }
    }
    return affected;
  }

  /** A fault without a fixed end, which counts the operations that it affects. */
  public final class Fault {
    private final FaultKind kind;
    private final long delayNanos;
    private long affectedCount;

    private Fault(FaultKind kind, long delayNanos) {
      this.kind = kind;
      this.delayNanos = delayNanos;
    }

    public long getAffectedCount() {
      return affectedCount;
    }

    public void removeFault() {
      faults.remove(this);
      List<Runnable> operations = List.copyOf(stalledOperations);
      stalledOperations.clear();
      operations.forEach(IoPath.this::runAfterStall);
    }
  }
}
