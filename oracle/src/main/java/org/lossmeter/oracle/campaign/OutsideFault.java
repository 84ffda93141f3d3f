package org.lossmeter.oracle.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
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

  /** Stops the workers when they begin to close connections whose writes have timed out. */
  static OutsideFault stopWorkersAtFirstTimeout(int stopMillis) {
    return trial -> {
      if (!trial.awaitLoad()) {
        return false;
      }
      List<ProcessHandle> workers = trial.findProcesses("worker");
      while (!trial.tap().awaitUnansweredClose(Duration.ofMillis(100))) {
        if (trial.hasResult()) {
          return false;
        }
      }
      pauseProcesses(workers, stopMillis);
      return true;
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
