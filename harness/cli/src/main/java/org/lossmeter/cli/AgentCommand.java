package org.lossmeter.cli;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.agent.AgentServer;
import org.lossmeter.agent.MachineRequirements;
import org.lossmeter.common.AdapterJars;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.Credentials;
import org.lossmeter.network.EventLoops;
import org.lossmeter.process.ReadOnlyHttpServer;
import org.lossmeter.settings.InventoryLoader;
import org.lossmeter.settings.LocalConfiguration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Serves this machine until the process is terminated. */
@Command(name = "agent", description = "Serves this machine to a coordinator.")
final class AgentCommand implements Callable<Integer> {
  private static final int MAX_PORT = 65_535;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      required = true,
      description = "Holds the trials' data and recordings.")
  Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:" + InventoryLoader.DEFAULT_PORT,
      description = "Any address but loopback requires --credentials.")
  Endpoint listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "This machine's name for other machines. Required with a wildcard address.")
  @Nullable String advertisedHost;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The output of the credentials command.")
  @Nullable Path credentialsDirectory;

  @Option(
      names = "--ports",
      paramLabel = "FIRST-LAST",
      split = "-",
      hideParamSyntax = true,
      description = "The ports for the trials' processes. Default: any free port.")
  int @Nullable [] portRange;

  @Option(names = "--cores", paramLabel = "N", description = "The cores to offer. Default: all.")
  @Nullable Integer cores;

  @Option(
      names = "--memory-gib",
      paramLabel = "N",
      description = "The memory to offer. Default: all.")
  @Nullable Integer memoryGib;

  @Option(
      names = "--data-limit",
      paramLabel = "GB",
      description =
          "Limit on the database and ledger files kept from all runs. The oldest are deleted first.")
  double dataLimitGigabytes = 50;

  @Option(
      names = "--local-config",
      paramLabel = "FILE",
      description = "This machine's database binaries, adapter jars and hooks.")
  @Nullable Path localConfigurationFile;

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serves /metrics for Prometheus, without authentication.")
  @Nullable Endpoint metricsAddress;

  @Override
  public Integer call() throws IOException, InterruptedException {
    MachineRequirements.checkPrograms();
    AdapterJars.loadJars(LocalConfiguration.load(localConfigurationFile).adapterJars());
    try {
      AgentServer server =
          new AgentServer(
              createOptions(),
              Credentials.load(credentialsDirectory),
              EventLoops.createGroup(Runtime.getRuntime().availableProcessors(), "agent"));
      Runtime.getRuntime().addShutdownHook(new Thread(() -> Uncheck.run(server::close)));
      if (metricsAddress != null) {
        Endpoint endpoint =
            ReadOnlyHttpServer.serveMetrics(metricsAddress, server::formatMetrics).getEndpoint();
        StandardOutput.printText("Metrics are at http://" + endpoint + "/metrics.\n");
      }
      StandardOutput.printText("The agent listens on " + server.getEndpoint() + ".\n");
    } catch (BindException e) {
      throw new UsageException("The agent cannot listen: " + e.getMessage(), e);
    }
    Thread.currentThread().join();
    return 0;
  }

  private AgentOptions createOptions() throws IOException {
    int[] ports = Objects.requireNonNullElse(portRange, new int[2]);
    if (portRange != null
        && (ports.length != 2 || ports[0] < 1 || ports[0] > ports[1] || ports[1] > MAX_PORT)) {
      throw new UsageException(
          "--ports expects FIRST-LAST within 1-" + MAX_PORT + ", such as 10000-12000.");
    }
    if ((cores != null && cores < 1) || (memoryGib != null && memoryGib < 1)) {
      throw new UsageException("--cores and --memory-gib must be at least 1.");
    }
    InetSocketAddress resolved = new InetSocketAddress(listenAddress.host(), 0);
    if (resolved.isUnresolved()
        || (advertisedHost == null && resolved.getAddress().isAnyLocalAddress())) {
      throw new UsageException(
          "--listen "
              + listenAddress
              + (resolved.isUnresolved() ? " names an unknown host." : " needs --advertise HOST."));
    }
    return new AgentOptions(
        dataDirectory,
        listenAddress,
        Objects.requireNonNullElse(advertisedHost, listenAddress.host()),
        ports[0],
        ports[1],
        cores,
        memoryGib == null ? null : (long) memoryGib << 30,
        credentialsDirectory,
        localConfigurationFile,
        true,
        RunOptionsMixin.convertGigabytes("--data-limit", dataLimitGigabytes));
  }
}
