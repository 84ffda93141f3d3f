package org.lossmeter.oracle.campaign;

import java.io.IOException;
import java.time.Duration;
import org.lossmeter.oracle.Libc;

/** The ways in which a whole machine fails. */
enum MachineFault {
  KILL,
  RESTART,
  /** Longer than the coordinator waits for a heartbeat, and shorter than an agent's lease. */
  PAUSE,
  FULL_DISK;

  private static final Duration PAUSE_DURATION = Duration.ofSeconds(20);

  void injectFault(LocalMachine machine) throws IOException, InterruptedException {
    switch (this) {
      case KILL -> machine.killProcesses();
      case RESTART -> {
        machine.killProcesses();
        machine.startAgent();
      }
      case PAUSE -> {
        machine.sendSignal(Libc.SIGSTOP);
        Thread.sleep(PAUSE_DURATION.toMillis());
        machine.sendSignal(Libc.SIGCONT);
      }
      case FULL_DISK -> machine.fillDisk();
    }
  }
}
