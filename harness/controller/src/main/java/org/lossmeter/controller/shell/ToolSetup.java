package org.lossmeter.controller.shell;

import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentClient;
import org.lossmeter.rpc.RpcException;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Has the agents set up the programs of {@code failover.tool}. */
record ToolSetup(AttemptPlan plan, Function<Endpoint, AgentClient> agents) {
  /** Sets up the primary, the replicas and then the tool's own processes, one at a time. Blocks. */
  void setUpProcesses(ClusterObserver observer) throws IOException {
    if (plan.settings().failover().tool() == null) {
      return;
    }
    observer.confirmReplication(Role.DATABASE.formatName(1));
    for (ProcessPlan process : plan.processes()) {
      if (process.role().isUnderTest()) {
        setUpProcess(process);
      }
    }
  }

  private void setUpProcess(ProcessPlan process) throws IOException {
    try {
      agents
          .apply(process.agent())
          .getApi()
          .setUpFailoverTool(plan.attemptId(), process.name())
          .join();
    } catch (CompletionException e) {
      // The user's programs need not be idempotent, so one that has failed is not repeated.
      throw e.getCause() instanceof RpcException failure
          ? new PermanentSetupException(String.valueOf(failure.getMessage()), failure)
          : new IOException(e);
    }
  }
}
