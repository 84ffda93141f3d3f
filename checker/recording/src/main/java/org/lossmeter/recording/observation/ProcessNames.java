package org.lossmeter.recording.observation;

/** The conventions by which a process's name tells whom it connects to. */
public final class ProcessNames {
  private static final String WORKER_PREFIX = "worker-";
  private static final String ROUTER_PREFIX = "router-";

  private ProcessNames() {}

  public static boolean isWorker(String process) {
    return process.startsWith(WORKER_PREFIX);
  }

  public static boolean isRouter(String process) {
    return process.startsWith(ROUTER_PREFIX);
  }

  /** Returns the name of the process that, if it exists, carries all writes of {@code worker}. */
  public static String formatRouter(String worker) {
    return ROUTER_PREFIX + worker.substring(WORKER_PREFIX.length());
  }
}
