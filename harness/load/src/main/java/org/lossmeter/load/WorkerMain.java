package org.lossmeter.load;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.load.application.ApplicationLauncher;
import org.lossmeter.load.application.Program;
import org.lossmeter.load.worker.Worker;
import org.lossmeter.network.EventLoops;
import org.lossmeter.process.RoleProcess;
import org.lossmeter.rpc.Handshake;
import org.lossmeter.rpc.RpcServer;

/** The entry point of a load worker process. */
public final class WorkerMain {
  private WorkerMain() {}

  public static void main(String[] args) {
    RoleProcess.run(
        args,
        context -> {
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
}
