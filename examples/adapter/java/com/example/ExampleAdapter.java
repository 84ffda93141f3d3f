package com.example;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.FailoverTool;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.adapter.ResourceEstimate;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapters.resp.RespDialect;
import org.lossmeter.adapters.resp.RespWriteClient;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.server.ServerLauncher;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** {@code database.type: example-redis}: a minimal adapter for Redis under lossmeter's Sentinel. */
public final class ExampleAdapter implements DatabaseAdapter {
  static final String LOAD_USER = "load";
  private static final String PROGRAM = "redis-server";
  private static final String CONFIGURATION_FILE = "server.conf";
  private static final long BASE_BYTES = 128L << 20;
  private static final int OVERHEAD_BYTES_PER_WRITE = 128;

  @Override
  public String getType() {
    return "example-redis";
  }

  @Override
  public List<FailoverTool> listFailoverTools() {
    return Adapters.find("redis").listFailoverTools().stream()
        .filter(tool -> tool.getType().name().equals("sentinel"))
        .toList();
  }

  @Override
  public boolean clientsAwaitReplicas() {
    return true;
  }

  @Override
  public void validate(TrialSettings settings) {
    ServerFaults.validateFaults(settings);
    ReplicationSettings replication = settings.replication();
    refuseIf(
        !settings.database().settings().isEmpty(),
        "database.settings " + settings.database().settings().keySet());
    refuseIf(replication.mode() == ReplicationMode.SYNC, "replication.mode: sync");
    refuseIf(replication.fallbackTimeout() != null, "replication.fallback_timeout");
    refuseIf(replication.ackPoint() != AckPoint.FSYNC, "replication.ack_point: receive");
    refuseIf(settings.load().onTimeout() != null, "load.on_timeout");
    refuseIf(settings.fault().count() > 1, "fault.count above 1");
    refuseIf(
        ServerFaults.listDatabaseActions(settings).contains(Action.APPLY_STALL), "apply-stall");
  }

  @Override
  public void checkMachine(TrialSettings settings, LocalConfiguration localConfiguration) {
    ServerPrograms.findProgram(getType(), localConfiguration, PROGRAM);
    ServerFaults.checkMachine(settings);
  }

  @Override
  public ResourceEstimate estimateNodeResources(TrialSettings settings) {
    LoadSettings load = settings.load();
    long byteCount =
        BASE_BYTES
            + load.computeWriteCount() * (OVERHEAD_BYTES_PER_WRITE + load.computeMaxPayloadBytes());
    return new ResourceEstimate(0.2, byteCount, byteCount);
  }

  @Override
  public NodeLauncher createNodeLauncher() {
    return new ServerLauncher(this, ExampleAdapter::prepareServer);
  }

  @Override
  public boolean blocksDuringFsync() {
    return true;
  }

  @Override
  public WriteClient createWriteClient(AdapterContext context) {
    boolean async = context.plan().settings().replication().mode() == ReplicationMode.ASYNC;
    return new RespWriteClient(
        context.dialer(),
        new RespDialect(
            List.of(List.of("AUTH", LOAD_USER, context.plan().token())),
            async ? List.of() : List.of("WAIT", "1", "0"),
            1,
            ""));
  }

  @Override
  public ClusterObserver createClusterObserver(AdapterContext context) {
    return new ExampleCluster(context);
  }

  @Override
  public RowReader createRowReader(AdapterContext context) {
    return new ExampleCluster(context);
  }

  private static void refuseIf(boolean requested, String feature) {
    if (requested) {
      throw new UsageException("database.type example-redis does not support " + feature);
    }
  }

  /** Servers and Sentinels rewrite their file, so a restart must keep it. */
  private static List<String> prepareServer(
      ProcessConfiguration configuration, ServerDirectory directory) throws IOException {
    AttemptPlan plan = configuration.plan();
    ProcessPlan process = plan.getProcess(configuration.name());
    boolean server = process.role() == Role.DATABASE;
    if (!Files.exists(directory.resolveLocalPath(CONFIGURATION_FILE))) {
      directory.writeFile(
          CONFIGURATION_FILE,
          "bind %s%nport %d%nrequirepass %s%n"
                  .formatted(configuration.bindHost(), process.address().port(), plan.token())
              + (server ? formatServerLines(plan, process) : "sentinel resolve-hostnames yes\n"));
    }
    String program = ServerPrograms.findProgram(configuration, PROGRAM).toString();
    String file = directory.resolveServerPath(CONFIGURATION_FILE);
    return server ? List.of(program, file) : List.of(program, file, "--sentinel");
  }

  private static String formatServerLines(AttemptPlan plan, ProcessPlan process) {
    // The route, unlike the address, obeys link faults.
    Endpoint upstream = plan.resolveRoute(process.name(), Role.DATABASE.formatName(1));
    Endpoint announced = plan.resolveRoute(Role.FAILOVER_MANAGER.formatName(1), process.name());
    return """
        masterauth %1$s
        user %2$s on >%1$s ~* +@all
        replica-announce-ip %3$s
        replica-announce-port %4$d
        appendonly yes
        appendfsync always
        repl-diskless-sync no
        """
            .formatted(plan.token(), LOAD_USER, announced.host(), announced.port())
        + (process.number() == 1
            ? ""
            : "replicaof " + upstream.host() + " " + upstream.port() + "\n");
  }
}
