package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.observation.CutSkew;
import org.lossmeter.recording.observation.HarnessObservation;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.SamplesBuilder.State;

/** Each test removes one piece of evidence from a failover that supports zero loss. */
class EvidenceRulesTest {
  private static final String OLD = "database-1";
  private static final String NEW = "database-2";
  private static final String OTHER = "database-3";

  private final List<RoleObservation> roles = new ArrayList<>();
  private final List<StepObservation> steps = new ArrayList<>();
  private final List<StepObservation> harnessSteps = new ArrayList<>();
  private final List<ServerObservation> servers = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final List<Marker> laterMarkers = new ArrayList<>();
  private long lastAckBeforeFault = 6_000;
  private boolean faultMarked = true;
  private long stalledCount;
  private long sentAtPromotion = 9_000;
  private Long effectsEndMillis = 9_000L;
  private RangeSet.Range acksAfterFault = new RangeSet.Range(9_001, 20_000);
  private String readNode = NEW;

  private boolean intermediateAck;
  private boolean requiresFailover = true;
  private boolean restartAsPrimary;
  private String databaseType = "";
  private long maxRate;
  private long windowStartAckCount = 1_000;

  private final SamplesBuilder samples = new SamplesBuilder();
  private Map<String, Long> deliveryMillis = Map.of();
  private @Nullable HarnessObservation harness;

  @BeforeEach
  void observeFailover() {
    Stream.of(OLD, NEW, OTHER)
        .forEach(node -> servers.add(new ServerObservation(node, "1.0", new TreeMap<>())));
    observeRole(0, OLD, NodeRole.PRIMARY, 1);
    observeRole(0, NEW, NodeRole.REPLICA, 1);
    observeRole(0, OTHER, NodeRole.REPLICA, 1);
    observeRole(6_100, OLD, NodeRole.UNREACHABLE, 0);
    observeRole(9_000, NEW, NodeRole.PRIMARY, 2);
    steps.add(createStep("fault", "signal", 6_000, List.of(), StepEffect.ofProcess(OLD, 1)));
  }

  @Test
  void completeEvidenceGivesNoReason() {
    assertThat(findReasons()).isEmpty();
  }

  @Test
  void everyServerMustHaveReportedItsSettings() {
    servers.remove(2);
    assertThat(findReasons()).containsOnlyKeys(Reason.UNPLANNED_DATABASE_FAULT);
  }

  @Test
  void unreadServerFileRulesOutZeroLoss() {
    servers.set(
        2,
        new ServerObservation(
            OTHER,
            "1.0",
            new TreeMap<>(Map.of(ServerObservation.UNREAD_FILES, "postgresql.auto.conf"))));
    assertThat(findReasons()).containsOnlyKeys(Reason.UNREAD_CONFIGURATION);
  }

  @Test
  void requiresNinetyPercentOfTheWindowToBeAcknowledged() {
    lastAckBeforeFault = 5_500;
    assertThat(findReasons()).isEmpty();
    lastAckBeforeFault = 5_499;
    assertThat(findReasons()).containsOnlyKeys(Reason.INSUFFICIENT_ACKS);
    stalledCount = 2;
    assertThat(findReasons()).isEmpty();
  }

  @Test
  void acksBeforeTheWindowDoNotCountEvenIfEveryWriteWasStalled() {
    lastAckBeforeFault = 1_000;
    stalledCount = 5_000;
    assertThat(findReasons()).containsOnlyKeys(Reason.INSUFFICIENT_ACKS);
  }

  @Test
  void missingMarkersAreNotDescribedAsMissingAcks() {
    faultMarked = false;
    assertThat(findReasons().get(Reason.INSUFFICIENT_ACKS)).contains("1 of 1 clients");
    lastAckBeforeFault = 5_499;
    assertThat(findReasons().get(Reason.INSUFFICIENT_ACKS)).contains("90% are required");
  }

  @Test
  void withheldFaultNamesAShortfallOfAcks() {
    roles.removeIf(role -> role.millis() > 0);
    readNode = OLD;
    steps.set(0, createStep("hold", "wait", 6_000, List.of()));
    assertThat(findReasons()).containsOnlyKeys(Reason.FAULT_MISSED, Reason.NO_FAILOVER);
    lastAckBeforeFault = 5_499;
    assertThat(findReasons()).containsKey(Reason.INSUFFICIENT_ACKS);
  }

  @Test
  void droppedSlotsBeforeThePromotionAreUnderLoad() {
    sentAtPromotion = 8_700;
    assertThat(findReasons()).containsOnlyKeys(Reason.UNDER_LOAD);
  }

  @ParameterizedTest
  @CsvSource({
    "link-reset, database-1, 1001, true",
    "link-reset, database-2, 8999, true",
    "link-reset, database-1, 1000, false",
    "link-reset, database-1, 9000, false",
    "link-delay, database-1, 5000, true",
    "link-limit, database-1, 5000, true",
    "link-reset, ledger-1, 5000, false"
  })
  void harnessFaultThatDisconnectsClientsAroundTheFaultIsUnderLoad(
      String action, String peer, long millis, boolean expected) {
    harnessSteps.add(
        ObservationFactory.createStep(
            "cut",
            action,
            List.of("worker-1"),
            List.of(peer),
            millis,
            millis,
            StepObservation.Status.APPLIED,
            "",
            List.of()));

    assertThat(findReasons().keySet()).isEqualTo(expected ? Set.of(Reason.UNDER_LOAD) : Set.of());
  }

  /** The earlier step's marker follows write 6,001, and the fault begins at 6,050 ms. */
  @ParameterizedTest
  @CsvSource({
    "link-reset, 6051, 6002, 6002, true",
    "link-reset, 6050, 6002, 6002, false",
    "link-reset, 6050, 6001, 6002, true",
    "link-reset, 6050, 6002, 6001, true",
    "link-delay, 9000, 6002, 6002, false",
    "link-delay, 9000, 6001, 6002, true"
  })
  void earlierStepMustLeaveThePrimaryAClient(
      String action, long endMillis, long lastAck, long lastSent, boolean expected) {
    List<StepEffect> effects = List.of(new StepEffect(OLD, "worker-1", 1));
    steps.set(
        0,
        ObservationFactory.createStep(
            "cut",
            action,
            List.of(OLD),
            List.of("worker-1"),
            6_000,
            endMillis,
            StepObservation.Status.APPLIED,
            "",
            effects));
    steps.add(createStep("fault", "signal", 6_050, List.of(), StepEffect.ofProcess(OLD, 1)));
    laterMarkers.add(new Marker(1, "fault", lastSent, lastSent));
    lastAckBeforeFault = lastAck;

    assertThat(findReasons().keySet()).isEqualTo(expected ? Set.of(Reason.UNDER_LOAD) : Set.of());
  }

  /** The write between the step's markers stands for 1 ms of the load. */
  @ParameterizedTest
  @CsvSource({"500, 6000, false", "501, 6000, true", "501, 6001, false"})
  void primaryMustAcknowledgeTheLoadUntilADelayedStepArrives(
      long delayMillis, long lastAck, boolean idle) {
    deliveryMillis = Map.of("fault", delayMillis);
    lastAckBeforeFault = lastAck;

    assertThat(findReasons().keySet())
        .isEqualTo(idle ? Set.of(Reason.INSUFFICIENT_ACKS) : Set.of());
  }

  /** The window has more acks than slots, so that write stands for less than 1 ms. */
  @ParameterizedTest
  @CsvSource({"0, false", "10000, true"})
  void saturatingLoadMustKeepItsRateUntilADelayedStepArrives(long limit, boolean idle) {
    deliveryMillis = Map.of("fault", 501L);
    lastAckBeforeFault = 6_001;
    windowStartAckCount = 1;
    maxRate = limit;

    assertThat(findReasons().keySet())
        .isEqualTo(idle ? Set.of(Reason.INSUFFICIENT_ACKS) : Set.of());
  }

  /** The window's total of acks meets its schedule in every row. The fault is at 6,000 ms. */
  @ParameterizedTest
  @CsvSource({
    "4000, 6000, 0, true",
    "5400, 6000, 0, true",
    "5500, 6000, 0, false",
    "4000, 5000, 0, false",
    "5600, 6000, 400, true",
    "4000, 5000, 400, false"
  })
  void extraAcksDoNotCompensateForALaterShortfall(
      long startMillis, long endMillis, long delayMillis, boolean insufficient) {
    maxRate = 10_000;
    deliveryMillis = Map.of("fault", delayMillis);
    samples
        .setState(1_000, 6_000, SamplesBuilder.State.SATURATED)
        .setState(startMillis, endMillis, SamplesBuilder.State.SLOW);

    assertThat(findReasons().keySet())
        .isEqualTo(insufficient ? Set.of(Reason.INSUFFICIENT_ACKS) : Set.of());
  }

  @Test
  void laterStepWithoutAnyMarkerIsUnderLoad() {
    addEarlierStep("apply-stall", List.of(OTHER), "signal");
    assertThat(findReasons()).isEmpty();

    laterMarkers.clear();
    assertThat(findReasons()).containsOnlyKeys(Reason.UNDER_LOAD);
  }

  @Test
  void hookNeedsAnObservedChangeThatNoLaterStepCaused() {
    steps.add(0, createStep("hook", "external", 5_990, List.of()));
    assertThat(findReasons()).containsOnlyKeys(Reason.FAULT_MISSED, Reason.UNDER_LOAD);
    steps.remove(1);
    assertThat(findReasons()).isEmpty();
  }

  @Test
  void restartOfThePrimaryIsNoFailoverUnlessTheFaultAllowsRecovery() {
    roles.remove(roles.size() - 1);
    observeRole(9_000, OLD, NodeRole.PRIMARY, 2);
    readNode = OLD;
    assertThat(findReasons()).containsOnlyKeys(Reason.NO_FAILOVER);
    requiresFailover = false;
    assertThat(findReasons()).isEmpty();
  }

  @Test
  void lateAckOfAWriteFromBeforeTheFaultIsNoRecovery() {
    roles.remove(roles.size() - 1);
    observeRole(9_000, OLD, NodeRole.PRIMARY, 2);
    readNode = OLD;
    requiresFailover = false;
    acksAfterFault = new RangeSet.Range(6_001, 6_001);
    assertThat(findReasons()).containsOnlyKeys(Reason.NO_FAILOVER);
  }

  @Test
  void promotionBeforeTheReferenceStepDoesNotSatisfyIt() {
    steps.set(0, createStep("first", "switchover", 6_000, List.of()));
    steps.add(createStep("fault", "signal", 9_500, List.of(), StepEffect.ofProcess(OLD, 1)));
    assertThat(findReasons()).containsOnlyKeys(Reason.NO_FAILOVER, Reason.UNDER_LOAD);
    laterMarkers.add(new Marker(1, "fault", 9_500, 9_500));
    assertThat(findReasons()).containsOnlyKeys(Reason.NO_FAILOVER);
  }

  @Test
  void settleTimeStartsWhenTheLastEffectEnds() {
    effectsEndMillis = 16_000L;
    assertThat(findReasons()).isEmpty();
    effectsEndMillis = 16_001L;
    assertThat(findReasons()).containsOnlyKeys(Reason.NOT_SETTLED);
  }

  @Test
  void effectThatNeverEndedIsNotBlamedOnTheSettledPrimary() {
    effectsEndMillis = null;

    assertThat(findReasons()).containsKey(Reason.NOT_SETTLED);
    assertThat(findReasons().toString()).doesNotContain("was not the only primary");

    steps.add(createStep("return", "restart", 9_500, List.of(), StepEffect.ofProcess(OLD, 1)));
    assertThat(findReasons().get(Reason.NOT_SETTLED))
        .contains(OLD + " reported no role after step 'return' started it");
  }

  @Test
  void gapInTheObservationsIsNoEvidenceOfSettling() {
    observeRole(10_000, OTHER, NodeRole.UNOBSERVED, 0);
    observeRole(17_000, OTHER, NodeRole.REPLICA, 2);
    assertThat(findReasons()).containsOnlyKeys(Reason.NOT_SETTLED);
  }

  @Test
  void electionDuringTheReadUnsettlesTheClusterButSlowReplyDoesNot() {
    observeRole(20_100, NEW, NodeRole.UNREACHABLE, 0);
    observeRole(20_200, NEW, NodeRole.PRIMARY, 2);
    assertThat(findReasons()).isEmpty();
    roles.add(new RoleObservation(20_300, OTHER, NodeRole.REPLICA, 3, "1", null, true));
    assertThat(findReasons()).containsOnlyKeys(Reason.NOT_SETTLED);
  }

  @Test
  void formerPrimaryHidesItsSuccessorOnlyIfItTakesOver() {
    observeRole(10_000, OLD, NodeRole.PRIMARY, 1);
    observeRole(11_000, OLD, NodeRole.REPLICA, 2);
    assertThat(findReasons()).isEmpty();

    roles.remove(roles.size() - 1);
    observeRole(11_000, NEW, NodeRole.REPLICA, 2);
    readNode = OLD;
    intermediateAck = true;
    assertThat(findReasons()).containsKey(Reason.UNREAD_PRIMARY);
  }

  @ParameterizedTest
  @CsvSource({"250, DROPPED, false", "251, DROPPED, true", "600, MISSING, true"})
  void harnessMustOfferTheLoadAtEachStepThatCanCauseTheFailover(
      long droppedMillis, State state, boolean expected) {
    addEarlierStep("apply-stall", List.of(OTHER), "signal");
    samples.setState(6_050 - droppedMillis, 6_050, state);

    assertThat(findReasons().keySet()).isEqualTo(expected ? Set.of(Reason.UNDER_LOAD) : Set.of());
  }

  /** 300 ms of the load before the lag step are dropped, and 250 ms of that before the fault. */
  @ParameterizedTest
  @CsvSource({"apply-stall, false", "link-stall, true"})
  void droppedLoadMattersOnlyAtAStepThatCanCauseTheFailover(String action, boolean expected) {
    addEarlierStep(action, List.of(OTHER), "signal");
    samples.setState(4_800, 5_700, State.DROPPED);

    assertThat(findReasons().containsKey(Reason.UNDER_LOAD)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"9700, 1000, false", "9699, 0, true", "10000, 1001, true"})
  void harnessMustOfferTheLoadUntilTheEffectsEnd(
      long offeredCount, long outageMillis, boolean expected) {
    harness = new HarnessObservation(10_000, offeredCount, Map.of(), 0);
    samples.setState(7_000, 7_000 + outageMillis, State.DROPPED);

    assertThat(findReasons().containsKey(Reason.UNDER_LOAD)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"500, UNANSWERED, false", "501, UNANSWERED, true", "1500, UNSCHEDULED, false"})
  void idlePrimaryAtAStepHasInsufficientAcks(long idleMillis, State state, boolean idle) {
    samples.setState(6_000 - idleMillis, 9_000, state);

    assertThat(findReasons().keySet())
        .isEqualTo(idle ? Set.of(Reason.INSUFFICIENT_ACKS) : Set.of());
  }

  /** The hook's kill takes effect at 8,000 ms. */
  @ParameterizedTest
  @CsvSource({"500, false", "501, true"})
  void externalStepNeedsAcksUntilItsEffect(long idleMillis, boolean idle) {
    steps.set(0, createStep("fault", "external", 6_000, List.of()));
    samples.setState(8_000 - idleMillis, 9_000, State.UNANSWERED).addStatusGap(8_000, 9_000);

    assertThat(findReasons().keySet())
        .isEqualTo(idle ? Set.of(Reason.INSUFFICIENT_ACKS) : Set.of());
  }

  @ParameterizedTest
  @CsvSource({"external, external", "apply-stall, external", "external, signal"})
  void laterStepNeedsAcksIfAnExternalStepDelayedIt(String firstAction, String secondAction) {
    addEarlierStep(firstAction, List.of(OTHER), secondAction);
    samples.addStatusGap(6_050, 9_000).setState(6_050, 9_000, State.UNANSWERED);
    assertThat(findReasons()).isEmpty();

    samples.setState(5_500, 9_000, State.UNANSWERED);
    assertThat(findReasons()).containsOnlyKeys(Reason.INSUFFICIENT_ACKS);
  }

  /**
   * A step cuts off {@code replicaCount} replicas, and the hook's kill takes effect at 8,000 ms.
   */
  @ParameterizedTest
  @CsvSource({
    "2, ADMITTED, 1, false",
    "2, ADMITTED, 0, true",
    "2, REFUSED, 0, false",
    "2, SILENT, 1, true",
    "2, ERROR, 1, true",
    "2, DISCONNECTED, 1, true",
    "1, SILENT, 1, true"
  })
  void primaryWithoutItsReplicasNeedsProbesAndOutstandingWrites(
      int replicaCount, ProbeReply reply, long writeCount, boolean idle) {
    addEarlierStep("link-stall", List.of(OTHER, NEW).subList(0, replicaCount), "external");
    samples
        .setState(6_000, 9_000, State.UNANSWERED)
        .addProbes(6_100, 8_000, reply, writeCount)
        .addStatusGap(8_000, 9_000);

    assertThat(findReasons().containsKey(Reason.INSUFFICIENT_ACKS)).isEqualTo(idle);
  }

  /** The first hook removes the primary at {@code removalMillis}, and the acks end at 6,000 ms. */
  @ParameterizedTest
  @CsvSource({"6050, 6000, false", "7000, 6000, false", "7000, 6900, true", "9500, 6000, false"})
  void stepAfterTheRemovalOfThePrimaryNeedsNoAcks(long millis, long removalMillis, boolean idle) {
    steps.set(0, createStep("fault", "external", 6_000, List.of(), StepEffect.ofProcess(OLD, 1)));
    steps.add(createStep("fence", "external", millis, List.of(), StepEffect.ofProcess(OLD, 1)));
    laterMarkers.add(new Marker(1, "fence", 6_050, 6_050));
    samples.setState(6_000, 9_000, State.UNANSWERED).addStatusGap(removalMillis, 9_000);

    assertThat(findReasons().containsKey(Reason.INSUFFICIENT_ACKS)).isEqualTo(idle);
  }

  @Test
  void oneRefusalAtTheConnectionLimitIsUnderLoad() {
    harness = new HarnessObservation(10_000, 10_000, Map.of(), 1);

    assertThat(findReasons()).containsOnlyKeys(Reason.UNDER_LOAD);
    assertThat(findReasons().toString()).contains("max_user_connections");
  }

  @Test
  void stallOfEveryReplyIsUnderLoad() {
    samples.setState(6_500, 6_600, State.STALLED);

    assertThat(findReasons()).containsOnlyKeys(Reason.UNDER_LOAD);
    assertThat(findReasons().toString())
        .contains("stalled every connection", "at or after step 'fault'");
  }

  @ParameterizedTest
  @CsvSource({"11999, true", "12000, false"})
  void clientsMustStayConnectedUntilTheEffectsEnd(long stallMillis, boolean expected) {
    effectsEndMillis = 12_000L;
    harnessSteps.add(createStep("stall", "link-stall", stallMillis, List.of("worker-1")));

    assertThat(findReasons().containsKey(Reason.UNDER_LOAD)).isEqualTo(expected);
  }

  /** A stall ends at 7,000 ms, and the promotion is at 9,000 ms. */
  @ParameterizedTest
  @CsvSource({"6999, 8000, true", "7000, 8000, false", "8000, 8749, false", "8000, 8750, true"})
  void delayMustNotMoveAStepPastAnEffectsEndOrAPromotion(
      long dueMillis, long millis, boolean expected) {
    addEarlierStep("link-stall", List.of(OTHER), "signal");
    steps.add(createStep("late", "restart", millis, List.of(), StepEffect.ofProcess(OLD, 1)));
    harness =
        new HarnessObservation(
            1, 1, Map.of("late", new HarnessObservation.Delay(dueMillis, millis)), 0);

    assertThat(findReasons().containsKey(Reason.FAULT_INTERRUPTED)).isEqualTo(expected);
  }

  /** The heal starts at 6,200 ms and ends a stall at 7,000 ms. Its own duration is no delay. */
  @ParameterizedTest
  @CsvSource({"7000, true", "6701, true", "0, false"})
  void agentMustNotDelayTheLastHeal(long responseMillis, boolean expected) {
    addEarlierStep("link-stall", List.of(OTHER), "signal");
    steps.add(
        ObservationFactory.createStep(
            "last",
            "heal",
            List.of(),
            List.of(),
            6_200,
            7_000L,
            StepObservation.Status.APPLIED,
            "",
            List.of()));
    harness =
        new HarnessObservation(
            1,
            1,
            responseMillis == 0
                ? Map.of()
                : Map.of("last", new HarnessObservation.Delay(6_200, responseMillis)),
            0);

    assertThat(findReasons().containsKey(Reason.FAULT_INTERRUPTED)).isEqualTo(expected);
  }

  /** The heal is due at 6,200 ms, and ends the first step's effect at 7,000 ms. */
  @ParameterizedTest
  @CsvSource({
    "disk-delay, power-cut, false, false",
    "disk-delay, power-cut, true, true",
    "disk-delay, signal, false, true",
    "link-stall, power-cut, false, true"
  })
  void lateHealChangesNothingOnlyForADiskWithoutPower(
      String action, String faultAction, boolean hasPoweredTarget, boolean expected) {
    addEarlierStep(action, hasPoweredTarget ? List.of(OLD, OTHER) : List.of(OLD), faultAction);
    steps.add(createStep("heal", "heal", 7_000, List.of()));
    steps.add(createStep("restart", "restart", 7_010, List.of(), StepEffect.ofProcess(OLD, 1)));
    HarnessObservation.Delay delay = new HarnessObservation.Delay(6_200, 7_000);
    harness = new HarnessObservation(1, 1, Map.of("heal", delay, "restart", delay), 0);

    assertThat(findReasons().containsKey(Reason.FAULT_INTERRUPTED)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "restart, 6200, true",
    "restart, 6900, false",
    "heal, 6200, true",
    "restart, 4000, false"
  })
  void controllerMustNotPauseBetweenSteps(String action, long gapMillis, boolean expected) {
    addEarlierStep("link-stall", List.of(OTHER), "signal");
    steps.add(createStep("last", action, 7_000, List.of(), StepEffect.ofProcess(OLD, 1)));
    roles.add(RoleObservation.ofGap(gapMillis, OTHER, false));
    observeRole(gapMillis + 1_001, OTHER, NodeRole.REPLICA, 1);
    roles.sort(Comparator.comparingLong(RoleObservation::millis));

    assertThat(findReasons().containsKey(Reason.FAULT_INTERRUPTED)).isEqualTo(expected);
  }

  /** After 80 ms, a replica has completed an fsync that the preset delays by 50 ms. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, false",
    "5000, 900000, false",
    "40000, 5000, false",
    "5001, 5001, true",
    "80000, 80000, true"
  })
  void machinesMustLosePowerTogether(long boundMicros, long wallClockMicros, boolean expected) {
    StepObservation cut =
        createStep("fault", "power-cut", 6_000, List.of(), StepEffect.ofProcess(OLD, 1));
    steps.set(
        0,
        new StepObservation(
            cut.name(),
            cut.action(),
            cut.targets(),
            cut.peers(),
            cut.startMillis(),
            cut.endMillis(),
            cut.status(),
            cut.detail(),
            cut.effects(),
            cut.properties(),
            null,
            new CutSkew(boundMicros, wallClockMicros)));

    assertThat(findReasons().containsKey(Reason.FAULT_INTERRUPTED)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"6000, false", "6001, true", "10999, true", "11000, false"})
  void agentMustNotPauseDuringTheFault(long resumeMillis, boolean expected) {
    events.add(
        new Event("agent", EventKinds.AGENT_PAUSED, OLD, Map.of(EventKinds.PAUSE_MILLIS, "2000"))
            .withMillis(resumeMillis));

    assertThat(findReasons().containsKey(Reason.UNPLANNED_DATABASE_FAULT)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "builtin, true, false, 6200, 9500, true",
    "builtin, true, false, 6200, 8000, false",
    "builtin, true, false, 7000, 9500, true",
    "builtin, true, false, 8000, 10001, true",
    "builtin, true, false, 8000, 10000, false",
    "builtin, true, true, 6200, 9500, false",
    "builtin, false, false, 6200, 9500, false",
    "postgresql, true, false, 6200, 9500, false"
  })
  void slowStartMustNotCostAPrimaryItsRole(
      String type,
      boolean resumes,
      boolean waits,
      long restartMillis,
      long replyMillis,
      boolean expected) {
    databaseType = type;
    restartAsPrimary = resumes;
    if (waits) {
      steps.add(createStep("hold", "wait", 6_100, List.of()));
    }
    steps.add(
        createStep("last", "restart", restartMillis, List.of(), StepEffect.ofProcess(OLD, 1)));
    observeRole(replyMillis, OLD, NodeRole.REPLICA, 1);
    roles.sort(Comparator.comparingLong(RoleObservation::millis));

    assertThat(findReasons().containsKey(Reason.FAULT_INTERRUPTED)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, 8400, true", "true, 8000, false", "false, 8400, false"})
  void slowPowerCutMustNotCostAPrimaryItsRole(
      boolean resumes, long cutEndMillis, boolean expected) {
    databaseType = "redis";
    restartAsPrimary = resumes;
    steps.set(
        0,
        ObservationFactory.createStep(
            "fault",
            "power-cut",
            List.of(OLD),
            List.of(),
            6_000,
            cutEndMillis,
            StepObservation.Status.APPLIED,
            "",
            List.of(StepEffect.ofProcess(OLD, 1))));
    steps.add(createStep("last", "restart", 8_500, List.of(), StepEffect.ofProcess(OLD, 1)));
    observeRole(9_500, OLD, NodeRole.REPLICA, 1);

    assertThat(findReasons().containsKey(Reason.FAULT_INTERRUPTED)).isEqualTo(expected);
  }

  private void addEarlierStep(String action, List<String> targets, String faultAction) {
    steps.set(
        0,
        ObservationFactory.createStep(
            "first",
            action,
            targets,
            action.startsWith("link") ? List.of(OLD) : List.of(),
            6_000,
            7_000L,
            StepObservation.Status.APPLIED,
            "",
            List.of(StepEffect.ofProcess(OTHER, 1))));
    steps.add(createStep("fault", faultAction, 6_050, List.of(), StepEffect.ofProcess(OLD, 1)));
    laterMarkers.add(new Marker(1, "fault", 6_001, 6_001));
  }

  @Test
  void intermediatePrimaryMustBeReadOnceItServedAlsoBeforeTheReferenceStep() {
    observeRole(10_000, NEW, NodeRole.UNREACHABLE, 0);
    observeRole(11_000, OTHER, NodeRole.PRIMARY, 3);
    readNode = OTHER;
    assertThat(findReasons()).isEmpty();
    intermediateAck = true;
    assertThat(findReasons()).containsOnlyKeys(Reason.UNREAD_PRIMARY);

    steps.set(0, createStep("first", "switchover", 6_000, List.of()));
    steps.add(createStep("fault", "signal", 9_500, List.of(), StepEffect.ofProcess(OLD, 1)));
    laterMarkers.add(new Marker(1, "fault", 9_500, 9_500));
    assertThat(findReasons()).containsOnlyKeys(Reason.UNREAD_PRIMARY);
  }

  @Test
  void acksRevealAPrimaryThatTheControllerDidNotReach() {
    roles.remove(roles.size() - 1);
    observeRole(6_200, NEW, NodeRole.UNREACHABLE, 0);
    observeRole(11_000, OTHER, NodeRole.PRIMARY, 3);
    readNode = OTHER;
    assertThat(findReasons()).isEmpty();
    intermediateAck = true;
    assertThat(findReasons()).containsOnlyKeys(Reason.UNREAD_PRIMARY);
  }

  private void observeRole(long millis, String node, NodeRole role, long term) {
    roles.add(
        new RoleObservation(
            millis, node, role, term, role == NodeRole.UNREACHABLE ? "" : "1", null, false));
  }

  private static StepObservation createStep(
      String name, String action, long millis, List<String> peers, StepEffect... effects) {
    return ObservationFactory.createStep(
        name,
        action,
        List.of(OLD),
        peers,
        millis,
        millis,
        StepObservation.Status.APPLIED,
        "",
        List.of(effects));
  }

  /** One write is scheduled per millisecond. */
  private static LoadObservation observeLoad(long millis, long sent, long stalled, String node) {
    return new LoadObservation(millis, millis, sent, 0, stalled, 0, Map.of(node, millis));
  }

  private Map<Reason, String> findReasons() {
    LoadObservation end = observeLoad(20_000, 20_000, stalledCount, readNode);
    RoundObservation round =
        new RoundObservation(
            steps,
            true,
            effectsEndMillis,
            new LoadObservation(1_000, 1_000, 1_000, 0, 0, 0, Map.of(OLD, windowStartAckCount)),
            new LoadObservation(
                6_000, 6_000, 6_000, 0, stalledCount, 0, Map.of(OLD, lastAckBeforeFault)),
            observeLoad(9_000, sentAtPromotion, stalledCount, readNode),
            end,
            new ReadObservation(readNode, 20_000, 21_000),
            List.of(),
            null,
            List.of(),
            deliveryMillis,
            List.of(),
            harness,
            samples.build());
    JsonNode settings =
        Json.getMapper()
            .valueToTree(
                Map.of(
                    "failover",
                    Map.of("settle_time", "4s", "restart_as_primary", restartAsPrimary),
                    "database",
                    Map.of("type", databaseType),
                    "load",
                    Map.of("max_rate", maxRate),
                    "fault",
                    Map.of("requires_failover", requiresFailover)));
    TrialRecord trial =
        new TrialRecord(
            TrialRecord.FORMAT_VERSION,
            "test",
            "a1",
            Map.of(),
            "custom",
            1,
            settings,
            Map.of("worker-1", "machine", "ledger-1", "machine"),
            null,
            new SealEvidence(1, List.of(), 2_000, 40),
            null,
            null,
            null,
            false,
            null,
            /* roundLogsComplete= */ false,
            ObservationFactory.createObservations(
                    roles,
                    List.of(round),
                    harnessSteps,
                    List.of(),
                    servers,
                    servers,
                    false,
                    end,
                    null)
                .withTopology(
                    ObservationFactory.describeTopology(
                        Stream.concat(
                                roles.stream().map(RoleObservation::node),
                                Stream.of("worker-1", "ledger-1"))
                            .toList())));
    Outcomes outcomes = new Outcomes();
    if (intermediateAck) {
      outcomes.add(1, 7_000, 7_000, Outcome.ACKNOWLEDGED, NEW);
    }
    outcomes.add(1, 1, lastAckBeforeFault, Outcome.ACKNOWLEDGED, OLD);
    outcomes.add(1, acksAfterFault.first(), acksAfterFault.last(), Outcome.ACKNOWLEDGED, readNode);
    List<Marker> markers = new ArrayList<>(laterMarkers);
    markers.add(new Marker(1, Marker.WINDOW_STEP, 1_000, 1_000));
    if (faultMarked) {
      markers.add(new Marker(1, steps.get(0).name(), 6_000, 6_001));
    }
    TrialResult result =
        Reconciler.reconcile(
            new Recording(
                Json.fromBytes(Json.toBytes(trial), TrialRecord.class),
                events,
                outcomes,
                markers,
                RowScan.of(outcomes.getIssued()),
                RowScan.empty()));
    return IntStream.range(0, result.reasons().size())
        .boxed()
        .collect(Collectors.toMap(result.reasons()::get, result.reasonDetails()::get));
  }
}
