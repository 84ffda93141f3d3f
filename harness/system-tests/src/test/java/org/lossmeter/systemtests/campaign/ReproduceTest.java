package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Json;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.systemtests.LossmeterProcess;

/** The simulated system loses writes if it is async and a link fault precedes the kill. */
@Tag("extended")
class ReproduceTest extends SimulatedCampaignFixture {
  private static final String STEPS =
      "fault.steps=[{action: disk-delay, target: replicas, delay: 40ms}, {action: link-stall, target: primary, peers: replicas},"
          + " {name: fault, action: signal, signal: kill, target: primary}]";

  private int finishedCount;

  @Test
  void reducesALossAndTestsChangesAgainstIt() throws Exception {
    runCommand(
        3,
        ReproduceTest::losesWrites,
        "trial",
        "--output=source",
        "--set=load={" + LOAD + "}",
        "--set=replication.mode=async",
        "--set=" + STEPS);

    assertThat(runCommand(3, ReproduceTest::losesWrites, "reproduce", "source", "--output=reduced"))
        .startsWith("Reproduced: 2 steps lost writes in");
    TrialSettings reduced =
        SettingsLoader.load(directory.resolve("reduced/trial.yaml"), List.of(), 1);
    assertThat(reduced.fault().steps())
        .extracting(FaultStep::action)
        .containsExactly(Action.LINK_STALL, Action.SIGNAL);
    assertThat(reduced.replication().mode()).isEqualTo(ReplicationMode.ASYNC);

    assertThat(
            runCommand(
                3,
                ReproduceTest::losesWrites,
                "reproduce",
                "reduced",
                "--output=other",
                "--set=load.keys=5"))
        .contains("Fix rejected: load.keys=5");
    assertThat(
            runCommand(
                0,
                ReproduceTest::losesWrites,
                "reproduce",
                "reduced",
                "--output=fix",
                "--unset=replication.mode"))
        .contains("Fix accepted: the default of replication.mode");
    JsonNode fix =
        Json.getMapper()
            .readTree(directory.resolve("fix/reproduction.json").toFile())
            .required("fix");
    assertThat(fix.requiredAt("/loss_rate/a/value").asDouble()).isEqualTo(1);
    assertThat(fix.requiredAt("/rounds_with_loss").asInt()).isZero();
  }

  @Test
  void rejectedFixStartsNoFurtherTrial() throws Exception {
    runCommand(3, settings -> true, "trial", "--output=source", "--set=load={" + LOAD + "}");
    runCommand(3, settings -> true, "reproduce", "source", "--output=reduced");
    int earlierCount = finishedCount;

    String output =
        runCommand(
            3,
            settings -> true,
            "reproduce",
            "reduced",
            "--output=fix",
            "--parallel=1",
            "--set=load.keys=5");

    assertThat(output).startsWith("Reproduced: ").contains("Fix rejected: load.keys=5");
    assertThat(finishedCount - earlierCount).as("trials without and with the fix").isEqualTo(2);
  }

  @Test
  void interruptedReproductionReportsWhatItsSearchLost() throws Exception {
    runCommand(3, settings -> true, "trial", "--output=source", "--set=load={" + LOAD + "}");
    List<String> command =
        new ArrayList<>(List.of("reproduce", "source", "--output=reduced", "--parallel=1"));
    command.addAll(fleet.listOptions());

    try (LossmeterProcess process = new LossmeterProcess(directory, command)) {
      fleet.awaitControllers(2).get(1).finishAttempt(7);
      fleet.awaitControllers(3).get(2).awaitStart();
      process.getHandle().destroy();

      assertThat(process.awaitExit(3).readStdout())
          .startsWith("Reproduced: 1 step lost writes in 1 of");
    }
  }

  /** The reproduction's trials have the campaign's settings, so their losses would match it. */
  @Test
  void roundsAreNoEvidenceForACampaign() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCommand(3, settings -> true, "trial", "--output=source", "--set=load={" + LOAD + "}");
    runCommand(3, settings -> true, "reproduce", "source", "--output=reduced");

    runCommand(
        0,
        settings -> false,
        "campaign",
        "campaign.yaml",
        "--output=night",
        "--bound=96%",
        "--require=yes");

    fixture.runCommand(2, "report", "night", "reduced");
    assertThat(fixture.runCommand(2, "reproduce", "night"))
        .contains("no finished attempt that lost a write");
    assertThat(fixture.runCommand(2, "reproduce", "source", "--round=2"))
        .contains("rounds that lost writes: [1]");
    assertThat(fixture.runCommand(2, "reproduce", "source", "--set=fault.count=1"))
        .contains("cannot change fault.count");
    assertThat(fixture.runCommand(2, "reproduce", "source", "--set=load={rate: 1}"))
        .contains("cannot change load.rate");
    assertThat(fixture.runCommand(2, "reproduce", "source", "--set=replication.mod=sync"))
        .contains("replication.mode");
    assertThat(directory.resolve("out")).doesNotExist();
  }

  private static boolean losesWrites(TrialSettings settings) {
    return settings.replication().mode() == ReplicationMode.ASYNC
        && settings.fault().steps().stream()
            .map(FaultStep::action)
            .toList()
            .containsAll(List.of(Action.LINK_STALL, Action.SIGNAL));
  }

  /** Finishes each trial that the command starts, and returns its stdout. */
  private String runCommand(
      int expectedExitCode, Predicate<TrialSettings> losing, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addAll(fleet.listOptions());
    try (LossmeterProcess process = new LossmeterProcess(directory, command)) {
      long endNanos = System.nanoTime() + LossmeterProcess.TIMEOUT.toNanos();
      while (process.getHandle().isAlive() && System.nanoTime() < endNanos) {
        List<SimulatedController> controllers = fleet.awaitControllers(0);
        for (SimulatedController controller :
            controllers.subList(finishedCount, controllers.size())) {
          controller.finishAttempt(losing.test(controller.getPlan().settings()) ? 7 : 0);
        }
        finishedCount = controllers.size();
        Thread.sleep(20);
      }
      return process.awaitExit(expectedExitCode).readStdout();
    }
  }
}
