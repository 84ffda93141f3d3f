package org.lossmeter.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.TrialSettings;

/** Creates plans for tests and benchmarks that run without an agent. */
public final class LoopbackPlans {
  private static final String HOST = "127.0.0.1";

  /** A plan is never closed, so the oldest reservations end once there are this many. */
  private static final int MAX_RESERVATIONS = 2_048;

  private static final Deque<Socket> RESERVATIONS = new ArrayDeque<>();

  private LoopbackPlans() {}

  /** Returns a plan on free loopback ports, without proxies. */
  public static AttemptPlan createPlan(TrialSettings settings) {
    Endpoint unusedAgent = new Endpoint(HOST, 1);
    List<ProcessPlan> processes =
        settings.listProcesses().stream()
            .map(process -> ProcessPlan.of(process, unusedAgent, LoopbackPlans::reserveAddress))
            .toList();
    String attemptId = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    return new AttemptPlan(
        attemptId, UUID.randomUUID().toString(), Map.of(), settings, processes, List.of(), 0);
  }

  private static synchronized Endpoint reserveAddress() {
    try {
      if (RESERVATIONS.size() == MAX_RESERVATIONS) {
        RESERVATIONS.remove().close();
      }
      RESERVATIONS.add(ReservedPorts.reservePort(new InetSocketAddress(0)));
      return new Endpoint(HOST, RESERVATIONS.getLast().getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
