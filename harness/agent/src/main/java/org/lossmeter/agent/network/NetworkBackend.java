package org.lossmeter.agent.network;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkControl;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;

/** The addresses, link faults and link counters of one attempt on one machine. Thread-safe. */
public interface NetworkBackend {
  /**
   * Reserves an address for a port of the topology's {@code node}, so that every address is known
   * before any process starts and stays the same over restarts.
   */
  Endpoint reserveAddress(String node) throws IOException;

  /** Reserves an address of an earlier agent again. */
  void restoreAddress(Endpoint address) throws IOException;

  /** Starts the links of {@code plan} that begin at this backend's addresses. */
  void startLinks(AttemptPlan plan) throws IOException;

  /**
   * Applies link rules, and counts the traffic that they affect. {@link #startLinks} may replace
   * it.
   */
  LinkControl getLinkControl();

  /**
   * Gives the link proxies that start later the flag that they read before each delivery. Other
   * processes find it in {@code supplyDirectory}.
   */
  void setPowerCheck(Predicate<String> hasPower, Path supplyDirectory);

  /**
   * Makes the kernel drop every packet from {@code senders}, in one step. Returns the confirmation,
   * or empty if the kernel carries none of their links.
   */
  Optional<CompletableFuture<Void>> dropPackets(List<String> senders);

  /** Ends {@link #dropPackets}, and releases what the proxies held while the power was off. */
  void resumeTraffic(List<String> senders);

  /** Returns whether {@code process} must apply link rules to its own connections. */
  boolean needsRulesInProcess(ProcessPlan process);

  String getBindHost(ProcessPlan process);

  /** Returns the command line that runs {@code command} in the network of {@code process}. */
  List<String> wrapCommand(ProcessPlan process, List<String> command);

  /** Returns the dialer of the agent's own connections, which no link rule affects. */
  Dialer createDialer(AttemptPlan plan);

  /** Returns whether {@code process} is reached through a gateway that has exited unexpectedly. */
  default boolean hasGatewayFailed(ProcessPlan process) {
    return false;
  }

  /** Blocks briefly. */
  boolean acceptsConnections(Endpoint address);

  /** Closes the links and drops the bytes that they hold. Idempotent. */
  void stopLinks();

  /** Call it once the attempt's processes have exited. Idempotent. */
  void releaseAddresses() throws IOException;
}
