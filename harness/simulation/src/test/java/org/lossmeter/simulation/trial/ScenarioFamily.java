package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.Simulator;

/** The kinds of generated trials. Consecutive seeds take turns among them. */
enum ScenarioFamily {
  ONE_ROUND,
  SEVERAL_ROUNDS,
  NON_LINEAR_HISTORY,
  /** One or two machines of any role fail. */
  MACHINE_FAILURES,
  /** One machine fails, and it hosts only a ledger node. */
  LEDGER_MINORITY;

  private static final List<DatabaseModel> NON_LINEAR_MODELS =
      List.copyOf(EnumSet.complementOf(EnumSet.of(DatabaseModel.BUILTIN)));

  static ScenarioFamily selectFamily(long seed) {
    return values()[Math.floorMod(seed, values().length)];
  }

  Scenario drawScenario(Simulator simulator) {
    ScenarioGenerator generator = new ScenarioGenerator(simulator);
    return switch (this) {
      case ONE_ROUND -> generator.drawScenario(false);
      case SEVERAL_ROUNDS -> generator.drawScenario(true);
      case NON_LINEAR_HISTORY ->
          generator
              .drawScenario(simulator.drawBoolean(0.8))
              .withDatabase(simulator.drawElement(NON_LINEAR_MODELS));
      case MACHINE_FAILURES, LEDGER_MINORITY -> {
        Scenario scenario =
            simulator.drawBoolean(0.4)
                ? generator.drawSafePreset()
                : simulator
                    .drawElement(List.of(SEVERAL_ROUNDS, NON_LINEAR_HISTORY))
                    .drawScenario(simulator);
        yield addMachineFailures(simulator, scenario);
      }
    };
  }

  Scenario addMachineFailures(Simulator simulator, Scenario scenario) {
    TrialSettings settings = scenario.settings();
    Role role = this == LEDGER_MINORITY ? Role.LEDGER : drawRole(simulator);
    MachineFailure first = drawFailure(simulator, settings, role);
    List<MachineFailure> failures = new ArrayList<>(List.of(first));
    if (this != LEDGER_MINORITY && (role == Role.LEDGER || simulator.drawBoolean(0.2))) {
      failures.add(
          drawFailure(simulator, settings, role == Role.LEDGER ? role : drawRole(simulator)));
    }
    return scenario.withMachines(
        simulator.drawBoolean(0.3) ? Layout.COMPACT : Layout.SPREAD, failures);
  }

  private static Role drawRole(Simulator simulator) {
    return simulator.drawBoolean(0.2)
        ? Role.DATABASE
        : simulator.drawElement(List.of(Role.values()));
  }

  private static MachineFailure drawFailure(
      Simulator simulator, TrialSettings settings, Role role) {
    Random random = simulator.getRandom();
    MachineFailure.Kind kind = simulator.drawElement(MachineFailure.DRAWN_KINDS);
    Stage stage = simulator.drawElement(Stage.DRAWN_STAGES);
    boolean outlastsLease =
        kind != MachineFailure.Kind.STOPPED_PROCESS && simulator.drawBoolean(0.15);
    return new MachineFailure(
        kind,
        role.formatName(1 + random.nextInt(settings.countProcesses(role))),
        stage.isPartOfRound() ? 1 + random.nextInt(settings.fault().count()) : 1,
        stage,
        random.nextInt(simulator.drawElement(List.of(1, 50, 3_000))),
        (outlastsLease ? SimulatedMachine.LEASE_MILLIS : 0)
            + random.nextInt(200, simulator.drawElement(List.of(2_000, 25_000))));
  }
}
