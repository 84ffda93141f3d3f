package org.lossmeter.controller.shell;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.Credentials;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.controller.port.LedgerPort;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.load.WorkerApi;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.rpc.RpcClient;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;

/** Connects the controller's ports to the attempt's real processes. */
public final class ProcessPorts {
  private ProcessPorts() {}

  /** {@code controllerId} must be higher than that of every earlier controller process. */
  public static ControllerPorts createPorts(
      ProcessContext context, long controllerId, ControllerThread thread) throws IOException {
    AttemptPlan plan = context.getPlan();
    ProcessConfiguration configuration = context.getConfiguration();
    Dialer dialer = context.getDialer();
    LedgerSession ledger = LedgerSession.open(plan, dialer, controllerId);
    EventLoopGroup group = EventLoops.createGroup(1, "rpc");
    Credentials credentials =
        Credentials.load(
            Optional.ofNullable(configuration.credentialsDirectory()).map(Path::of).orElse(null));
    Map<Endpoint, AgentClient> clients = new ConcurrentHashMap<>();
    Function<Endpoint, AgentClient> agents =
        agent ->
            clients.computeIfAbsent(agent, absent -> new AgentClient(agent, credentials, group));
    AdapterContext adapterContext = AdapterContext.of(context);
    ClusterObserver observer =
        Adapters.find(plan.settings().database().type()).createClusterObserver(adapterContext);
    ManagerClient manager =
        Adapters.findFailoverTool(plan.settings()).createClient(adapterContext, group);
    Path stagingDirectory = Path.of(configuration.dataDirectory(), "recording-" + controllerId);
    SegmentEncoder encoder = new SegmentEncoder(Path.of(configuration.dataDirectory()));
    return new ControllerPorts(
        thread,
        thread.confineReplies(LedgerPort.class, new RemoteLedger(ledger)),
        thread.confineReplies(
            ClusterPort.class,
            new RemoteCluster(
                observer,
                manager,
                new ElectionQuery(plan, manager, agents),
                new ServerInspection(
                    plan,
                    agent -> agents.apply(agent).getApi(),
                    adapterContext.localConfiguration()),
                new ToolSetup(plan, agents),
                thread.getLoop())),
        agent ->
            thread.confineReplies(
                AgentPort.class,
                new RemoteAgent(
                    agents.apply(agent),
                    plan.attemptId(),
                    plan.controllerGeneration(),
                    encoder,
                    Path.of(configuration.dataDirectory()))),
        worker ->
            thread.confineReplies(
                WorkerApi.class,
                RpcClient.create(WorkerApi.class, dialer, worker, thread.getLoop()).getProxy()),
        thread.confineReplies(
            RecordingPort.class,
            new StoredRecording(
                context::getPlan,
                agents,
                ledger,
                new RowStream(plan, dialer, group.next(), controllerId),
                stagingDirectory)),
        new AgentProgress(
            thread.confineReplies(
                AgentApi.class, agents.apply(plan.getProcess(context.getName()).agent()).getApi()),
            plan.attemptId(),
            context.getEventLog()));
  }
}
