package org.lossmeter.failover;

import java.io.IOException;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.ManagerApi;
import org.lossmeter.network.EventLoops;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.process.RoleProcess;
import org.lossmeter.rpc.Handshake;
import org.lossmeter.rpc.RpcServer;
import org.lossmeter.settings.AttemptPlan;

/** The failover manager process. */
public final class FailoverManagerMain {
  private FailoverManagerMain() {}

  public static void main(String[] arguments) {
    RoleProcess.run(arguments, FailoverManagerMain::startManager);
  }

  private static void startManager(ProcessContext context) throws IOException {
    AttemptPlan plan = context.getPlan();
    ClusterAdmin admin =
        Adapters.find(plan.settings().database().type())
            .createClusterObserver(AdapterContext.of(context))
            .getAdmin();
    RpcServer.start(
        EventLoops.createGroup(1, "rpc"),
        context.getConfiguration().bindHost(),
        context.getPort(),
        Handshake.of(plan),
        null,
        ManagerApi.class,
        new FailoverManager(plan, admin, context.getEventLog()));
  }
}
