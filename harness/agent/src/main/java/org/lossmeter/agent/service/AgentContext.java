package org.lossmeter.agent.service;

import io.netty.channel.EventLoopGroup;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.agent.attempt.CleanupFailures;
import org.lossmeter.agent.attempt.ClusterReservations;
import org.lossmeter.agent.process.LedgerHosts;
import org.lossmeter.agent.process.OrphanWatchdog;
import org.lossmeter.agent.process.SharedUsage;

/** What all attempts of one agent share. */
public record AgentContext(
    AgentOptions options,
    EventLoopGroup group,
    OrphanWatchdog watchdog,
    LedgerHosts ledgerHosts,
    SharedUsage usage,
    ClusterReservations clusterReservations,
    CleanupFailures cleanupFailures) {}
