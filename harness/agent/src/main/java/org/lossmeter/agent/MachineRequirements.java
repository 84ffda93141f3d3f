package org.lossmeter.agent;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.process.Commands;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ProcessSpec;

/** Checks the operating system features that every trial needs, whatever its database. */
public final class MachineRequirements {
  /**
   * A database node holds about 130 descriptors for jars, data files, selectors, links and reads.
   */
  private static final int NODE_DESCRIPTOR_COUNT = 192;

  /** An agent holds up to 200 descriptors for jars, selectors, reads and the links of 7 nodes. */
  private static final int AGENT_DESCRIPTOR_COUNT = 320;

  /** An agent's pipes and sockets for each process that it starts. */
  private static final int DESCRIPTORS_PER_PROCESS = 8;

  /** A proxy's listener, and both sockets of two connections. */
  private static final int DESCRIPTORS_PER_LINK = 5;

  /** A ledger node's selector, files and sockets, without those for the workers. */
  private static final int LEDGER_NODE_DESCRIPTOR_COUNT = 20;

  /** A relayed connection has an accepted and a dialed socket. */
  public static final int DESCRIPTORS_PER_RELAYED_CONNECTION = 2;

  private MachineRequirements() {}

  /** Returns the part of {@code openFileLimit} that concurrent trials may reserve. */
  public static long computeUsableDescriptorCount(long openFileLimit) {
    return openFileLimit - AGENT_DESCRIPTOR_COUNT;
  }

  /** The inverse of {@link #computeUsableDescriptorCount}. */
  public static long computeOpenFileLimit(long usableDescriptorCount) {
    return Math.min(usableDescriptorCount, Long.MAX_VALUE - AGENT_DESCRIPTOR_COUNT)
        + AGENT_DESCRIPTOR_COUNT;
  }

  /** Returns what {@code process} adds to its agent, or to the JVM that its ledger nodes share. */
  public static long estimateDescriptorCount(ProcessSpec process, TrialSettings settings) {
    return process.role() == Role.LEDGER
        ? LEDGER_NODE_DESCRIPTOR_COUNT + (long) settings.load().workers()
        : DESCRIPTORS_PER_PROCESS + (long) DESCRIPTORS_PER_LINK * process.links().size();
  }

  public static int countClientConnections(LoadSettings load) {
    return (load.clients() - 1) / load.clientsPerConnection() + 1;
  }

  /**
   * Returns whether a database node's agent relays the clients on other machines, to stop them at a
   * power cut's flag. A write that waits for a replica is as safe after the flag as before it.
   */
  public static boolean relaysRemoteClients(TrialSettings settings) {
    List<Action> actions = settings.fault().steps().stream().map(FaultStep::action).toList();
    return actions.contains(Action.POWER_CUT)
        && !settings.conditions().usesNamespaces()
        && (settings.replication().mode() == ReplicationMode.ASYNC
            || settings.replication().fallbackTimeout() != null
            || actions.contains(Action.CHANGE_SETTING));
  }

  /** Throws a {@link UsageException} unless the programs that launch child processes work. */
  public static void checkPrograms() {
    try {
      Commands.runCommand(
          List.of("setsid", "prlimit", "setpriv", "--pdeathsig", "KILL", "sh", "-c", ":"),
          Map.of());
    } catch (IOException e) {
      throw new UsageException(
          "running trials requires Linux with setsid, prlimit and setpriv from util-linux 2.33 or later on"
              + " PATH: "
              + e.getMessage(),
          e);
    }
  }

  /**
   * Throws a {@link UsageException} unless this process's open file limit, which its children
   * inherit, suffices for a database node and for the agent of one trial.
   */
  public static void checkOpenFileLimit(TrialSettings settings) {
    checkOpenFileLimit(settings, /* relaysClients= */ false);
  }

  /** With {@code relaysClients}, every client connection passes through the agent. */
  public static void checkOpenFileLimit(TrialSettings settings, boolean relaysClients) {
    findOpenFileRefusal(settings, relaysClients, MachineInfo.readOpenFileLimit())
        .ifPresent(
            refusal -> {
              throw new UsageException(refusal);
            });
  }

  /** Returns the message of {@link #checkOpenFileLimit} on an agent with {@code limit}. */
  public static Optional<String> findOpenFileRefusal(
      TrialSettings settings, boolean relaysClients, long limit) {
    LoadSettings load = settings.load();
    long connectionCount = countClientConnections(load);
    long nodeCount = connectionCount + NODE_DESCRIPTOR_COUNT;
    int processCount = settings.listProcesses().size();
    long agentCount =
        AGENT_DESCRIPTOR_COUNT
            + (long) DESCRIPTORS_PER_PROCESS * processCount
            + (relaysClients ? DESCRIPTORS_PER_RELAYED_CONNECTION * connectionCount : 0);
    long requiredCount = Math.max(nodeCount, agentCount);
    if (limit >= requiredCount) {
      return Optional.empty();
    }
    return Optional.of(
        "the open file limit is "
            + limit
            + "; expected at least "
            + requiredCount
            + (nodeCount >= agentCount || relaysClients
                ? " for load.clients="
                    + load.clients()
                    + ". Raise ulimit -n or load.clients_per_connection"
                : " for " + processCount + " processes. Raise ulimit -n"));
  }
}
