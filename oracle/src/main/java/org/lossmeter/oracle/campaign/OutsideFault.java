package org.lossmeter.oracle.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.lossmeter.oracle.Libc;

/** A fault that the oracle injects into a trial's processes itself, unknown to lossmeter. */
interface OutsideFault {
  /** Blocks until the fault is over. Returns whether it affected the trial. */
  boolean injectFault(RunningTrial trial) throws IOException, InterruptedException;

  static OutsideFault killInPhase(String phase, String processName, int delayMillis) {
    return trial -> {
      if (!trial.awaitPhase(phase)) {
        return false;
      }
      Thread.sleep(delayMillis);
      return trial.findProcesses(processName).stream().anyMatch(ProcessHandle::destroyForcibly);
    };
  }

  /**
   * Kills the next of {@code processNames} every second round. The first kill, and half of the
   * others, come as soon as the round begins, before its fault; the rest at a random later time.
   */
  static OutsideFault killAroundRounds(List<String> processNames, SplittableRandom random) {
    return trial -> {
      int killCount = 0;
      while (trial.awaitRound(2 * killCount + 2)) {
        Thread.sleep((killCount == 0 || random.nextBoolean()) ? 0 : random.nextInt(8000));
        if (!trial.hasResult()) {
          trial
              .findProcesses(processNames.get(killCount++ % processNames.size()))
              .forEach(ProcessHandle::destroyForcibly);
        }
      }
      return killCount > 0;
    };
  }

  /** Fails the machine of {@code processName}, {@code delayMillis} after round 2 has begun. */
  static OutsideFault failMachine(String processName, MachineFault fault, int delayMillis) {
    return trial -> {
      trial.awaitActivity("round 2 of");
      Thread.sleep(delayMillis);
      fault.injectFault(trial.findMachine(processName));
      return true;
    };
  }

  static OutsideFault deleteMarkFiles() {
    return trial -> {
      if (!trial.awaitPhase("load")) {
        return false;
      }
      try (Stream<Path> paths = Files.walk(trial.files().directory().resolve("data"))) {
        for (Path file : paths.filter(path -> path.toString().endsWith(".marks")).toList()) {
          Files.delete(file);
        }
      }
      return true;
    };
  }

  /** For each duration in turn, stops the workers when they next close a timed-out connection. */
  static OutsideFault stopWorkersAtTimeouts(List<Integer> durationsMillis) {
    return trial -> {
      if (!trial.awaitLoad()) {
        return false;
      }
      List<ProcessHandle> workers = trial.findProcesses("worker");
      AtomicInteger stopCount = new AtomicInteger();
      try {
        for (int durationMillis : durationsMillis) {
          int previousCount = stopCount.get();
          // Closing takes only milliseconds, so the tap's thread sends the signal.
          trial
              .tap()
              .setEarlyCloseListener(
                  () -> {
                    sendSignal(workers, Libc.SIGSTOP);
                    stopCount.incrementAndGet();
                  });
          sendSignal(workers, Libc.SIGCONT);
          trial
              .process()
              .waitUntil("a timeout", () -> stopCount.get() > previousCount || trial.hasResult());
          Thread.sleep(durationMillis);
        }
      } finally {
        sendSignal(workers, Libc.SIGCONT);
      }
      return stopCount.get() > 0;
    };
  }

  /** Lets the workers run for only a few milliseconds at a time, as a small CPU quota would. */
  static OutsideFault starveWorkers(int startMillis, int durationMillis, SplittableRandom random) {
    return trial -> {
      if (!trial.awaitLoad()) {
        return false;
      }
      Thread.sleep(startMillis);
      List<ProcessHandle> workers = trial.findProcesses("worker");
      long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMillis);
      while (System.nanoTime() - endNanos < 0) {
        pauseProcesses(workers, random.nextInt(20, 150));
        Thread.sleep(random.nextInt(1, 10));
      }
      return !workers.isEmpty();
    };
  }

  static void sendSignal(List<ProcessHandle> processes, int signal) {
    processes.stream()
        .filter(ProcessHandle::isAlive)
        .forEach(process -> Libc.kill(Math.toIntExact(process.pid()), signal));
  }

  private static void pauseProcesses(List<ProcessHandle> processes, int pauseMillis)
      throws InterruptedException {
    sendSignal(processes, Libc.SIGSTOP);
    try {
      Thread.sleep(pauseMillis);
    } finally {
      sendSignal(processes, Libc.SIGCONT);
    }
  }
}
