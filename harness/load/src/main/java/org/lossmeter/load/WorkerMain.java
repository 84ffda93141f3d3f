package org.lossmeter.load;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.load.application.ApplicationLauncher;
import org.lossmeter.load.application.Program;
import org.lossmeter.load.worker.Worker;
import org.lossmeter.network.EventLoops;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.process.RoleProcess;
import org.lossmeter.rpc.Handshake;
import org.lossmeter.rpc.RpcServer;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.storage.PowerSupply;

/** The entry point of a load worker process. */
public final class WorkerMain {
  private WorkerMain() {}

  public static void main(String[] args) {
    RoleProcess.run(
        args,
        context -> {
          obeyPowerSupply(context);
          // Replies wait for the next tick.
          EventLoopGroup group = EventLoops.createPacedGroup("worker", () -> true);
          EventLoop loop = group.next();
          AdapterContext adapterContext = AdapterContext.of(context);
          WriteClient writeClient =
              Adapters.find(context.getPlan().settings().database().type())
                  .createWriteClient(adapterContext);
          Program program =
              ApplicationLauncher.runsApplication(context.getConfiguration())
                  ? ApplicationLauncher.createProgram(adapterContext, context.getConfiguration())
                  : null;
          Worker worker =
              loop.submit(() -> Worker.start(context, writeClient, program, loop)).get();
          RpcServer.start(
              group,
              context.getConfiguration().bindHost(),
              context.getPort(),
              Handshake.of(context.getPlan()),
              null,
              WorkerApi.class,
              worker);
        });
  }

  /**
   * A node runs on from its power cut until its SIGSTOP, while its replication has already ended.
   * An ack of a write from that interval would be a loss that the injector itself has caused.
   */
  private static void obeyPowerSupply(ProcessContext context) throws IOException {
    AttemptPlan plan = context.getPlan();
    if (plan.settings().fault().steps().stream()
        .anyMatch(step -> step.action() == Action.POWER_CUT)) {
      Path dataDirectory = Path.of(context.getConfiguration().dataDirectory());
      Map<String, Integer> numbersByNode =
          plan.getProcesses(Role.DATABASE).stream()
              .collect(Collectors.toMap(ProcessPlan::name, ProcessPlan::number));
      context
          .getLinkTable()
          .setReceiverPowerCheck(
              new PowerSupply(Objects.requireNonNull(dataDirectory.getParent()))
                  .createPowerCheck(numbersByNode));
    }
  }
}
