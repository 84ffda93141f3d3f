package org.lossmeter.controller;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.controller.shell.ControllerThread;
import org.lossmeter.controller.shell.ProcessPorts;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.process.RoleProcess;
import org.lossmeter.settings.AttemptPlan;
import org.slf4j.LoggerFactory;

/** The entry point of a controller process. */
public final class ControllerMain {
  private ControllerMain() {}

  public static void main(String[] args) {
    RoleProcess.run(args, ControllerMain::startController);
  }

  private static void startController(ProcessContext context) throws IOException {
    AttemptPlan plan = context.getPlan();
    long controllerId =
        ((long) plan.controllerGeneration() << Integer.SIZE)
            + context.getConfiguration().incarnation();
    if (controllerId > 1) {
      context.getEventLog().record(EventKinds.CONTROLLER_TAKEOVER, context.getName(), Map.of());
    }
    ControllerThread thread = new ControllerThread();
    ControllerPorts ports = ProcessPorts.createPorts(context, controllerId, thread);
    CompletableFuture.supplyAsync(() -> new TrialController(plan, ports), thread)
        .thenComposeAsync(
            controller -> {
              // A plan is applied in a later task of this thread, and so after the start.
              context.setPlanListener(
                  latest -> thread.execute(() -> controller.updatePlan(latest)));
              return controller.runAttempt();
            },
            thread)
        .whenComplete(
            (progress, failure) -> {
              if (failure != null) {
                LoggerFactory.getLogger(ControllerMain.class)
                    .error("this controller cannot continue the attempt", failure);
                Runtime.getRuntime().halt(1);
              }
            });
  }
}
