package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.campaign.Admission.Start;
import org.lossmeter.coordinator.fleet.Reservations;
import org.lossmeter.coordinator.fleet.SlowMachines;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.NetworkCapacity;
import org.lossmeter.settings.Role;

/**
 * Each machine has capacity for the workers and database nodes of one trial, and for ledger nodes.
 */
class AdmissionTest {
  private static final AttemptSummary CLEAN = AttemptSummaries.createSummary(Verdict.ZERO_LOSS);
  private static final AttemptSummary DEGRADED =
      AttemptSummaries.createSummary(
          Verdict.INCONCLUSIVE, AttemptEvidence.NONE.withFaultBegan(false));

  private final List<CampaignTrial> trials =
      CampaignPlanTest.loadPlan(
              "{faults: [kill-9], repeats: 20, profiles: {a: {}}, settings: {load.clients: 8, load.rate: 300, load.workers: 3, load.duration: 600s, fault.count: 12}}")
          .trials();
  private final List<String> logLines = new ArrayList<>();
  private Duration elapsed = Duration.ZERO;
  private final Reservations reservations = new Reservations(NetworkCapacity.DEFAULT);
  private final SlowMachines slowMachines =
      new SlowMachines(() -> elapsed.toNanos(), logLines::add);
  private final Admission admission =
      new Admission(CampaignLimits.NONE, reservations, slowMachines);
  private final Map<Start, Runnable> releases = new HashMap<>();

  @Test
  void keepsEveryProcessOffASlowMachineAndNamesIt() {
    addMachines(7);
    Endpoint slowAgent = failTrial(0);

    List<Start> starts = startTrials(trials);

    assertThat(starts).hasSize(6);
    assertThat(starts.get(0).trial()).isEqualTo(trials.get(0));
    assertThat(starts)
        .noneMatch(start -> start.placement().processesByAgent().containsKey(slowAgent));
    assertThat(logLines).singleElement().asString().startsWith("Machine " + slowAgent + " is slow");
  }

  @Test
  void retriesSlowMachineWithGrowingBackoffButNeverWithARerun() {
    addMachines(7);
    Endpoint slowAgent = failTrial(0);
    startTrials(trials.subList(1, 7));
    int nextIndex = 7;

    for (int minutes : List.of(1, 4, 16, 60, 60)) {
      List<CampaignTrial> queued = List.of(trials.get(0), trials.get(nextIndex++));
      elapsed = elapsed.plusMinutes(minutes).minusSeconds(1);
      assertThat(startTrials(queued)).isEmpty();
      elapsed = elapsed.plusSeconds(1);
      List<Start> starts = startTrials(queued);
      assertThat(starts).extracting(Start::trial).containsExactly(queued.get(1));
      assertThat(starts.get(0).placement().listDataPathAgents()).containsExactly(slowAgent);
      completeAttempt(starts.get(0), DEGRADED);
    }
  }

  @Test
  void rerunsWaitRatherThanSwapTwoSlowMachines() {
    addMachines(7);
    List<Start> starts = startTrials(trials.subList(0, 7));
    starts.subList(0, 2).forEach(start -> completeAttempt(start, DEGRADED));
    elapsed = Duration.ofMinutes(1);

    assertThat(startTrials(trials.subList(0, 2))).isEmpty();

    completeAttempt(starts.get(2), CLEAN);
    assertThat(startTrials(trials.subList(0, 2)))
        .extracting(Start::trial)
        .containsExactly(trials.get(0));
  }

  @Test
  void prefersOtherMachinesUntilTheSlowOneCompletesATrial() {
    addMachines(7);
    Endpoint slowAgent = failTrial(0);
    elapsed = Duration.ofMinutes(1);

    List<Start> starts = startTrials(trials.subList(1, 8));
    assertThat(starts.get(6).placement().listDataPathAgents()).containsExactly(slowAgent);
    completeAttempt(starts.get(6), CLEAN);

    assertThat(listMachines()).allMatch(machine -> machine.backoffCount() == 0);
  }

  @Test
  void givesSlowMachineOnlyALedgerNodeIfThatWouldShareAMachineOtherwise() {
    addMachines(3);
    Endpoint slowAgent = failTrial(0);

    assertThat(startTrials(trials))
        .hasSize(2)
        .allSatisfy(
            start -> {
              assertThat(start.placement().listAgents(Role.LEDGER::equals)).hasSize(3);
              assertThat(start.placement().listDataPathAgents()).doesNotContain(slowAgent);
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void keepsConcurrencyIfEveryMachineIsSlow(int machineCount) {
    addMachines(machineCount);
    List<Start> starts = startTrials(trials);
    starts.forEach(start -> completeAttempt(start, DEGRADED));

    assertThat(startTrials(trials))
        .hasSizeGreaterThanOrEqualTo(starts.size() - machineCount / 2)
        .isNotEmpty();
  }

  @Test
  void blamesOnlyTwoMachinesForATrialThatIsDegradedEverywhere() {
    addMachines(20);

    List<Endpoint> agents = Collections.nCopies(5, 0).stream().map(this::failTrial).toList();

    assertThat(agents).doesNotHaveDuplicates();
    assertThat(listMachines()).filteredOn(MachineLoad::slow).hasSize(2);
  }

  @Test
  void oneUnderLoadRoundOfNineDoesNotMarkAMachineSlow() {
    addMachines(7);
    CampaignTrial trial =
        CampaignPlanTest.loadPlan(
                "{faults: [kill-9], profiles: {a: {}}, settings: {load.clients: 8, load.rate: 300, load.duration: 600s, fault.count: 9}}")
            .trials()
            .get(0);
    Start start = startTrials(List.of(trial)).get(0);
    AttemptEvidence evidence =
        AttemptEvidence.NONE
            .withFaultBegan(true)
            .withRounds(new RoundTally(9, 8, 0, 0, 0, 0, /* inconclusive= */ 1, 0, 0));

    completeAttempt(
        start,
        AttemptSummaries.createSummary(Verdict.INCONCLUSIVE, evidence)
            .withReasons(List.of(Reason.UNDER_LOAD)));

    assertThat(listMachines()).filteredOn(MachineLoad::slow).isEmpty();
  }

  @Test
  void aLedgerThatIsLostAtTheStartDelaysItsTrialsAndLowersItsMachinesLimitOnce() {
    addMachines(30);
    List<Start> starts = startTrials(trials);
    Endpoint ledgerAgent = starts.get(0).placement().listAgents(Role.LEDGER::equals).get(0);
    double utilization = getMachine(ledgerAgent).computeUtilization();
    AttemptSummary ledgerLost =
        AttemptSummaries.createSummary(Verdict.INVALID, AttemptEvidence.NONE.withFaultBegan(false))
            .withReasons(List.of(Reason.LEDGER_MAJORITY_LOST));

    starts.forEach(start -> completeAttempt(start, ledgerLost));

    assertThat(startTrials(trials)).isEmpty();
    assertThat(listMachines()).noneMatch(MachineLoad::slow);
    elapsed = Duration.ofSeconds(10);
    assertThat(startTrials(trials)).hasSameSizeAs(trials);
    assertThat(getMachine(ledgerAgent).utilizationLimit()).isEqualTo(utilization * 0.75);
  }

  private MachineLoad getMachine(Endpoint agent) {
    return listMachines().stream()
        .filter(machine -> machine.agent().equals(agent))
        .findFirst()
        .orElseThrow();
  }

  /** Each letter of {@code rounds} is one finished round; u is under_load. */
  @ParameterizedTest
  @CsvSource({
    "7, ccuuu, true",
    "7, ccuuc, false",
    "7, uucuu, false",
    "7, ccccccccuuu, false",
    "1, ccuuu, false"
  })
  void movesAttemptAfterThreeSlowRoundsIfRoundsAndMachinesRemain(
      int machineCount, String rounds, boolean expected) {
    addMachines(machineCount);
    Start start = startTrials(trials.subList(0, 1)).get(0);
    Set<Integer> shortfallRounds =
        IntStream.rangeClosed(1, rounds.length())
            .filter(number -> rounds.charAt(number - 1) == 'u')
            .boxed()
            .collect(Collectors.toSet());

    assertThat(
            admission.shouldMoveAttempt(
                start.trial().id(),
                start.trial().settings(),
                start.placement(),
                shortfallRounds,
                this::listMachines))
        .isEqualTo(expected);
  }

  private void addMachines(int count) {
    for (int index = 0; index < count; index++) {
      reservations.updateCapacity(
          new Endpoint("host" + index, 1), new MachineInfo(1, 8L << 30, 100L << 30, "", 0));
    }
  }

  /** Returns the machine of the degraded attempt's database nodes. */
  private Endpoint failTrial(int index) {
    Start start = startTrials(List.of(trials.get(index))).get(0);
    completeAttempt(start, DEGRADED);
    return start.placement().listDataPathAgents().get(0);
  }

  private List<Start> startTrials(List<CampaignTrial> queued) {
    List<Start> starts = admission.placeTrials(queued, queued, listMachines(), elapsed);
    starts.forEach(start -> releases.put(start, reservations.reserveResources(start.placement())));
    return starts;
  }

  private void completeAttempt(Start start, AttemptSummary summary) {
    releases.get(start).run();
    admission.recordCompletion(start.trial(), start.placement(), summary, elapsed);
  }

  private List<MachineLoad> listMachines() {
    return reservations.listMachines().stream().map(slowMachines::applyHealth).toList();
  }
}
