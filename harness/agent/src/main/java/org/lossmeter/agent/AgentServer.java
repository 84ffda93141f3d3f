package org.lossmeter.agent;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.lossmeter.agent.attempt.Attempt;
import org.lossmeter.agent.service.AgentMetrics;
import org.lossmeter.agent.service.AgentService;
import org.lossmeter.agent.service.AttemptRegistry;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.Credentials;
import org.lossmeter.network.EventLoops;
import org.lossmeter.rpc.RpcServer;
import org.lossmeter.settings.LocalConfiguration;

/** A listening agent. Closing it kills every process that it started. */
public final class AgentServer implements AutoCloseable {
  public static final String LOCK_FILE_NAME = "agent.lock";

  /** The previous agent of a killed campaign may still be stopping its processes. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(15);

  private static final int RPC_THREAD_COUNT = 2;

  private final FileChannel lockFile;
  private final AttemptRegistry attempts;

  /** Apart from the link proxies' event loops, so that replication traffic delays no heartbeat. */
  private final EventLoopGroup rpcGroup;

  private final RpcServer server;
  private final Endpoint endpoint;

  public AgentServer(AgentOptions options, Credentials credentials, EventLoopGroup group)
      throws IOException {
    Endpoint address = options.listenAddress();
    if (credentials.serverContext() == null
        && !InetAddress.getByName(address.host()).isLoopbackAddress()) {
      throw new UsageException(
          "An agent listens on "
              + address
              + " only with --credentials. Without them, use a loopback address.");
    }
    // An invalid file is refused now, and not at the first trial.
    LocalConfiguration.load(options.localConfigurationFile());
    lockFile =
        FileChannel.open(
            Files.createDirectories(options.dataDirectory()).resolve(LOCK_FILE_NAME),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (!Polling.waitUntil(LOCK_TIMEOUT, () -> lockFile.tryLock() != null)) {
      lockFile.close();
      throw new UsageException(
          "Another agent uses the data directory " + options.dataDirectory() + ".");
    }
    attempts = new AttemptRegistry(options, group);
    rpcGroup = EventLoops.createGroup(RPC_THREAD_COUNT, "agent-rpc");
    try {
      server =
          RpcServer.start(
              rpcGroup,
              address.host(),
              address.port(),
              credentials.handshake(),
              credentials.serverContext(),
              AgentApi.class,
              new AgentService(options, attempts));
    } catch (IOException e) {
      releaseDataDirectory();
      throw e;
    }
    endpoint = new Endpoint(options.advertisedHost(), server.getPort());
  }

  public Endpoint getEndpoint() {
    return endpoint;
  }

  /** Returns the agent's metrics in the Prometheus text format. */
  public String formatMetrics() {
    return AgentMetrics.formatMetrics(attempts.listAttempts());
  }

  /** Reports this machine as lost to each attempt that has started, and keeps serving them. */
  void markMachineLost() {
    attempts.listAttempts().forEach(Attempt::markMachineLost);
  }

  @Override
  public void close() throws IOException {
    server.close();
    releaseDataDirectory();
  }

  private void releaseDataDirectory() throws IOException {
    EventLoops.shutDownGroup(rpcGroup);
    try (lockFile) {
      attempts.shutDownAttempts();
    }
  }
}
