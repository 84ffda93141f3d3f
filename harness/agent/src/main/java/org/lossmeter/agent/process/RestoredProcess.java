package org.lossmeter.agent.process;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.lossmeter.adapter.NodeProcess;
import org.lossmeter.common.Polling;

/** Lets an adapter stop and start {@code process} while it restores the node. */
public record RestoredProcess(ManagedProcess process) implements NodeProcess {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  @Override
  public boolean isRunning() {
    return process.findRunning().filter(incarnation -> !incarnation.isExitPlanned()).isPresent();
  }

  @Override
  public boolean startProcess() throws IOException {
    if (!isRunning()) {
      // A graceful shutdown can wait for a replica indefinitely.
      killProcess();
      process.startProcess();
    }
    Polling.awaitCondition(
        process.getName() + " to accept connections",
        READY_TIMEOUT,
        IOException::new,
        () -> process.findRunning().map(Incarnation::isReady).orElse(true));
    return isRunning();
  }

  @Override
  public void stopProcess(Shutdown shutdown) throws IOException {
    Optional<Incarnation> running = process.findRunning();
    try {
      if (running.isPresent()) {
        running.get().planExit();
        shutdown.requestExit();
      }
    } finally {
      process.findRunning().ifPresent(Incarnation::killProcess);
      process.awaitExit().join();
    }
  }

  @Override
  public List<String> wrapCommand(List<String> command) {
    return process.wrapCommand(command);
  }
}
