package org.lossmeter.agent.process;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.settings.Signal;

/** The operating system processes that run one {@link Incarnation}. Thread-safe. */
interface ProcessSet {
  Process getRoot();

  /** Returns the live members quickly, and may miss one that has just started. */
  List<ProcessHandle> sampleHandles();

  /** Returns the members that get {@code signal}. */
  List<ProcessHandle> listRecipients(Signal signal);

  /** Returns the member that a server's other processes descend from. */
  ProcessHandle findForkingServer();

  /** Returns the CPU time so far. The kernel's figure vanishes with a member. */
  long readCpuNanos();

  long readPeakResidentBytes();

  /** Ends the incarnation, without waiting for that. */
  void killMembers();

  /** Completes when nothing of the incarnation runs any more. */
  CompletableFuture<Void> awaitExit();
}
