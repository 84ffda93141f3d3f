package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.lossmeter.simulation.kernel.Simulator;

/** Trials that {@link ScenarioGenerator} draws too rarely, or never. */
enum DirectedScenario {
  /** The new primary fails during a split brain, and a third node replaces both. */
  SECOND_FAILOVER,
  /** The workers stop just before the last step of a long fault. */
  OUTAGE_AT_LATE_STEP,
  /** The primary's machine pauses between two rounds, for long enough to cause a failover. */
  FAILOVER_BETWEEN_ROUNDS,
  /** The primary's machine pauses between the marker of a kill and its delivery. */
  PAUSE_AT_STEP,
  /** The workers stop between the marker of a kill and the end of its trigger's offset. */
  OUTAGE_AFTER_MARKER,
  /** The only worker that a partition leaves with the primary stops late in a long fault. */
  OUTAGE_ON_PRIMARY_SIDE,
  /** The machine of the controller and the workers pauses until the controller has moved. */
  CONTROLLER_MOVE,
  /** The controller is stopped during a failover, until 1 s after the promotion. */
  CONTROLLER_STOP_UNTIL_PROMOTION,
  /**
   * Each round has a restart and a switchover. The machines of a worker and of the controller are
   * then lost, with that worker's events.
   */
  WORKER_LOSS_AFTER_UNREAD_ROUND;

  private static final int DETECTION_MILLIS = 1_500;
  private static final int FAULT_MILLIS = 3_000;
  private static final int LONG_WAIT_MILLIS = 100_000;

  Scenario drawScenario(Simulator simulator) {
    Random random = simulator.getRandom();
    List<String> overrides =
        new ArrayList<>(
            List.of(
                "seed=" + random.nextInt(1_000),
                "load.workers=2",
                "load.clients=2",
                "load.rate=" + random.nextInt(30, 60),
                "load.timeout=" + random.nextInt(300, 1_000) + "ms",
                "failover.detection_timeout=" + DETECTION_MILLIS + "ms",
                "failover.deadline=8s",
                "fault.at=" + FAULT_MILLIS + "ms",
                "replication.mode=async"));
    overrides.addAll(
        switch (this) {
          case SECOND_FAILOVER -> drawSecondFailover(random);
          case PAUSE_AT_STEP ->
              List.of(
                  "load.duration=6s",
                  "fault.steps=[{name: fault, action: signal, signal: kill, target: primary}]");
          case CONTROLLER_STOP_UNTIL_PROMOTION ->
              List.of(
                  "load.duration=6s",
                  "fault.type=kill-9",
                  """
   harness_faults=[{at: fault, steps: [{action: wait, duration: 500ms},\
   {action: signal, signal: stop, target: controller, duration: 1s, duration_from: promotion}]}]""");
          case OUTAGE_ON_PRIMARY_SIDE -> drawOutageOnPrimarySide(random);
          case OUTAGE_AT_LATE_STEP -> drawLateOutage(simulator);
          case OUTAGE_AFTER_MARKER -> drawOutageAfterMarker(random);
          case WORKER_LOSS_AFTER_UNREAD_ROUND -> drawRestartAndSwitchover(random);
          case CONTROLLER_MOVE ->
              List.of("fault.type=kill-9", "fault.count=2", "load.duration=15s");
          case FAILOVER_BETWEEN_ROUNDS ->
              List.of(
                  "fault.type=split-brain",
                  "fault.varied=false",
                  "fault.count=2",
                  "load.duration=40s");
        });
    Scenario scenario = new Scenario(overrides, Scenario.loadSettings(overrides), List.of(), false);
    return switch (this) {
      case CONTROLLER_STOP_UNTIL_PROMOTION -> scenario;
      case SECOND_FAILOVER, OUTAGE_AT_LATE_STEP, OUTAGE_AFTER_MARKER, OUTAGE_ON_PRIMARY_SIDE ->
          scenario.withDatabase(
              simulator.drawElement(List.of(DatabaseModel.BUILTIN, DatabaseModel.GTID)));
      case FAILOVER_BETWEEN_ROUNDS ->
          scenario.withMachines(
              Layout.SPREAD,
              List.of(
                  new MachineFailure(
                      MachineFailure.Kind.STOPPED_PROCESS,
                      "database-" + random.nextInt(2, 4),
                      1,
                      Stage.RESTORE,
                      random.nextInt(1_000, 3_000),
                      3 * DETECTION_MILLIS)));
      case CONTROLLER_MOVE ->
          scenario.withMachines(
              Layout.COMPACT,
              List.of(
                  new MachineFailure(
                      MachineFailure.Kind.SILENT,
                      ControllerLinks.CONTROLLER,
                      2,
                      Stage.STEP,
                      0,
                      24_000)));
      case WORKER_LOSS_AFTER_UNREAD_ROUND ->
          scenario
              .withDatabase(DatabaseModel.GTID)
              .withMachines(
                  Layout.SPREAD,
                  List.of(
                      new MachineFailure(
                          MachineFailure.Kind.REPLACED, "worker-2", 2, Stage.STEP, 0, 800),
                      new MachineFailure(
                          MachineFailure.Kind.LOST,
                          ControllerLinks.CONTROLLER,
                          1,
                          Stage.FINAL_READ,
                          0,
                          800)));
      case PAUSE_AT_STEP ->
          scenario.withMachines(
              Layout.SPREAD,
              List.of(
                  new MachineFailure(
                      MachineFailure.Kind.SILENT,
                      "database-1",
                      1,
                      Stage.STEP,
                      0,
                      random.nextInt(800, DETECTION_MILLIS - 200))));
    };
  }

  private static List<String> drawSecondFailover(Random random) {
    return List.of(
        "load.duration=6s",
        """
        fault.steps=[\
        {name: fault, action: link-stall, targets: [primary, odd-workers], peers: [peers, even-workers]},\
        {action: wait, until: promotion}, {action: wait, duration: %dms},\
        {name: second, action: signal, signal: kill, target: current-primary}, {action: wait, duration: %dms},\
        {action: signal, signal: kill, target: primary}, {action: restart, target: "targets-of:second"},\
        {action: wait, until: promotion}]"""
            .formatted(random.nextInt(2_500, 4_000), random.nextInt(300, DETECTION_MILLIS)));
  }

  private static List<String> drawRestartAndSwitchover(Random random) {
    return List.of(
        "load.duration=15s",
        "fault.count=2",
        "fault.varied=false",
        """
        fault.steps=[\
        {name: fault, action: signal, signal: kill, target: primary}, {action: wait, until: promotion},\
        {action: restart, target: primary}, {action: wait, duration: %dms}, {action: switchover}]"""
            .formatted(random.nextInt(300, 1_000)));
  }

  /** The long detection keeps the outage under 3% of the fault. */
  private static List<String> drawOutageAfterMarker(Random random) {
    return List.of(
        "load.duration=6s",
        "failover.detection_timeout=40s",
        "failover.deadline=90s",
        "fault.steps=[{name: fault, action: signal, signal: kill, target: primary, trigger: ack, offset: 1s}]",
        """
        harness_faults=[{at: fault, steps: [{action: wait, duration: %dms},\
        {action: signal, signal: stop, target: clients, duration: 1s}]}]"""
            .formatted(random.nextInt(150, 400)));
  }

  private static List<String> drawOutageOnPrimarySide(Random random) {
    return List.of(
        "load.workers=4",
        "load.clients=4",
        "load.client_skew=0",
        "load.duration=60s",
        """
        fault.steps=[{name: fault, action: link-stall, targets: [primary, worker-1],\
        peers: [peers, worker-2, worker-3, worker-4], duration: 55s}]""",
        "harness_faults=[{at: 54s, steps: [{action: signal, signal: stop, target: worker-1, duration: %dms}]}]"
            .formatted(random.nextInt(2_000, 3_000)));
  }

  private static List<String> drawLateOutage(Simulator simulator) {
    int leadMillis = simulator.getRandom().nextInt(600, 1_500);
    return List.of(
        "load.duration=" + (LONG_WAIT_MILLIS + 2 * FAULT_MILLIS) + "ms",
        """
        fault.steps=[\
        {name: lag, action: link-delay, target: primary, peers: replicas, direction: outbound, delay: 300ms},\
        {action: wait, duration: %dms}, {name: fault, action: signal, signal: kill, target: primary}]"""
            .formatted(LONG_WAIT_MILLIS),
        "harness_faults=[{at: %dms, steps: [{action: signal, signal: stop, target: clients, duration: %dms}]}]"
            .formatted(
                FAULT_MILLIS + LONG_WAIT_MILLIS - leadMillis,
                leadMillis + simulator.getRandom().nextInt(300, 1_500)));
  }
}
