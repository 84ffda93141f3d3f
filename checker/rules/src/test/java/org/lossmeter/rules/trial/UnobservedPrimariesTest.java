package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.TrialResult;

/**
 * One client gets 10 acks from {@link #FIRST} before the fault at 3,000 ms, and 10 from {@link
 * #SECOND}, which is promoted at 4,000 ms. {@link #FIRST} answers no poll from 3,100 ms.
 */
class UnobservedPrimariesTest {
  private static final String FIRST = "database-1";
  private static final String SECOND = "database-2";
  private static final String LATER_TERM = RoleHistoryTest.formatTerm(4);

  private final RoundsBuilder builder = new RoundsBuilder(1, 1);

  /** No step, retry, proxy or event of a worker changes the result. */
  @ParameterizedTest
  @CsvSource({
    "restart, 0,",
    "restart, 1,",
    "external, 0,",
    "external, 0, proxy",
    "power-cut, 0,",
    "heal, 0, proxy"
  })
  void onlyTheOriginOfALateAckRevealsAPrimary(String action, int retryCount, String endpoint) {
    Map<AckOrigin, Integer> upperByOrigin =
        Map.of(
            new AckOrigin(FIRST, "1", "1"), 0,
            new AckOrigin(FIRST, "2", "1"), 21,
            new AckOrigin(FIRST, "1", LATER_TERM), 21,
            new AckOrigin("database-3", "1", LATER_TERM), 21);
    upperByOrigin.forEach(
        (origin, upper) -> {
          RoundsBuilder trial = new RoundsBuilder(1, 1);
          trial.retryCount = retryCount;
          trial.endpoint = endpoint;
          silenceFirstNode(trial);
          trial.sendAcks(1, origin.node(), origin.processIdentity(), origin.term());
          trial.addStep(action, FIRST, 3_200);
          trial.events.add(
              new Event("controller", EventKinds.EVENTS_MISSING, "worker-1", Map.of()));

          assertBounds(trial.reconcile(), 0, upper);
        });
  }

  @ParameterizedTest
  @CsvSource({"1, REPLICA", "2, REPLICA", "3, REPLICA", "3, UNREACHABLE"})
  void laterReplyExplainsNoAckOfAnotherProcess(String laterProcess, NodeRole role) {
    silenceFirstNode(builder);
    IdentitySet lost = builder.sendAcks(1, FIRST, "2", "1");
    builder.observeRole(new RoleObservation(3_900, FIRST, role, 1, laterProcess, null, false));

    assertBounds(builder.reconcile(lost), 1, 21);
  }

  @Test
  void unobservedPrimaryCountsOnlyInItsRound() {
    RoundsBuilder rounds = new RoundsBuilder(3, 1).addCleanRounds(1);
    rounds.injectFault();
    rounds.sendAcks(1, SECOND, "2", LATER_TERM);
    rounds.finishRound(rounds.createRows(), false);
    rounds.injectFault();

    assertThat(rounds.reconcile().rounds())
        .extracting(round -> round.lossBounds().upper())
        .containsExactly(0L, 41L, 0L);
  }

  /** The primary restarts while no controller runs, between two rounds. */
  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 1, 0", "2, 2, 41", "1, '', 0", "2, '', 41"})
  void restartInAGapOfThePollsCountsIfItMayHaveServed(
      String laterProcess, String ackProcess, long upper) {
    RoundsBuilder rounds = new RoundsBuilder(2, 1).addCleanRounds(1);
    rounds.sendAcks(1, SECOND, ackProcess, rounds.origin.term());
    rounds.injectFault();
    rounds.observeRole(RoleObservation.ofGap(5_100, SECOND, false));
    rounds.observeRole(5_700, SECOND, NodeRole.UNREACHABLE);
    rounds.roles.removeIf(role -> role.node().equals(SECOND) && role.millis() > 5_700);
    rounds.observeRole(
        new RoleObservation(5_800, SECOND, NodeRole.REPLICA, 1, laterProcess, null, false));

    assertThat(rounds.reconcile().rounds().get(1).lossBounds()).isEqualTo(new LossBounds(0, upper));
  }

  /** The gap of 300 ms is shorter than the stated detection timeout. */
  @ParameterizedTest
  @CsvSource({"builtin, 0", "external, 41"})
  void usersToolMayActInAnyGapOfThePolls(String manager, long upper) {
    RoundsBuilder rounds = new RoundsBuilder(2, 1).addCleanRounds(1);
    rounds.manager = manager;
    rounds.sendAcks(1, SECOND, "", rounds.origin.term());
    rounds.injectFault();
    rounds.observeRole(RoleObservation.ofGap(5_400, SECOND, false));
    rounds.observeRole(5_700, SECOND, NodeRole.UNREACHABLE);
    rounds.roles.removeIf(role -> role.node().equals(SECOND) && role.millis() > 5_700);
    rounds.observeRole(new RoleObservation(5_800, SECOND, NodeRole.REPLICA, 1, "2", null, false));

    assertThat(rounds.reconcile().rounds().get(1).lossBounds()).isEqualTo(new LossBounds(0, upper));
  }

  /** The adapter names no process. A new connection has an origin without an earlier ack. */
  @ParameterizedTest
  @CsvSource({
    "true, restart, database-1, 0, 21",
    "true, restart, database-1, 1, 21",
    "true, external, database-3, 0, 21",
    "true, heal, database-1, 0, 21",
    "false, restart, database-3, 0, 0",
    "false, restart, database-1, 0, 0",
    "false, restart, database-1, 1, 21",
    "false, external, database-3, 0, 0"
  })
  void newConnectionWithoutAProcessMayReachARestart(
      boolean newConnection, String action, String target, int retryCount, long upper) {
    builder.retryCount = retryCount;
    builder.origin = new AckOrigin(FIRST, "", "after-marker-0");
    silenceFirstNode(builder);
    if (!newConnection) {
      builder.sendAcks(1, FIRST, "", "after-marker-0");
    }
    builder.addStep(action, target, 3_050);
    if (newConnection) {
      builder.sendAcks(1, FIRST, "", "after-marker-3");
    }

    assertBounds(builder.reconcile(), 0, upper);
  }

  /** An application's origins name only a node. */
  @ParameterizedTest
  @CsvSource({"0, false, true", "2, false, true", "2, true, false"})
  void probesRetriesDoNotDateAnApplicationsAck(int retryCount, boolean lateAck, boolean exact) {
    RoundsBuilder trial = new RoundsBuilder(1, 2);
    trial.applicationClientCount = 1;
    trial.retryCount = retryCount;
    AckOrigin probeOrigin = trial.origin;
    trial.origin = new AckOrigin(FIRST, "", "");
    trial.sendWrites(1, 1, Outcome.ACKNOWLEDGED);
    trial.origin = probeOrigin;
    silenceFirstNode(trial);
    trial.addStep("external", FIRST, 3_050);
    if (lateAck) {
      trial.origin = new AckOrigin(FIRST, "", "");
      trial.sendWrites(1, 1, Outcome.ACKNOWLEDGED);
    }

    assertThat(trial.reconcile().lossBounds().upper() == 0).isEqualTo(exact);
  }

  @ParameterizedTest
  @CsvSource({", false, 0", "proxy, false, 21", ", true, 21"})
  void oldConnectionWithoutAProcessReachesARestartOnlyBehindAnEndpoint(
      String endpoint, boolean toolRouter, long upper) {
    builder.toolRouter = toolRouter;
    builder.endpoint = endpoint;
    builder.origin = new AckOrigin(FIRST, "", "after-marker-0");
    silenceFirstNode(builder);
    builder.addStep("external", FIRST, 3_050);
    builder.sendAcks(1, FIRST, "", "after-marker-0");

    assertBounds(builder.reconcile(), 0, upper);
  }

  /** {@link #FIRST} replies as a replica at 4,000 ms, and an idle connection keeps its origin. */
  @ParameterizedTest
  @CsvSource({"3999, 0", "4000, 21"})
  void staleOriginHidesNoPromotionAfterAnObservedDemotion(long stepMillis, long upper) {
    builder.origin = new AckOrigin(FIRST, "1", "replica-starts-0");
    builder.faultAction = "link-stall";
    builder.injectFault();
    builder.addStep("heal", FIRST, stepMillis);
    builder.sendAcks(1, FIRST, "1", "replica-starts-0");

    assertBounds(builder.reconcile(), 0, upper);
  }

  @Test
  void ackWithoutAProcessNeedsItsNodeToBeWritableAfterItsMarker() {
    builder.origin = new AckOrigin(FIRST, "", "after-marker-0");
    builder.faultAction = "link-stall";
    builder.injectFault();
    builder.addStep("heal", FIRST, 4_500);
    builder.sendAcks(1, FIRST, "", "after-marker-0");

    assertBounds(builder.reconcile(), 0, 21);
  }

  @ParameterizedTest
  @CsvSource({
    "restart, database-1, false, 21",
    "restart, database-1, true, 0",
    "restart, database-3, false, 0",
    "external, database-3, false, 21",
    "wipe, database-1, false, 0"
  })
  void uncoveredWriteMayBeTheAckOfARestartThatAnsweredNoPoll(
      String action, String target, boolean replied, long upper) {
    silenceFirstNode(builder);
    builder.addStep(action, target, 3_500);
    builder.sendWrites(1, Outcome.UNCOVERED);
    if (replied) {
      builder.observeRole(new RoleObservation(3_900, FIRST, NodeRole.REPLICA, 1, "2", null, false));
    }

    assertBounds(builder.reconcile(), 0, upper);
  }

  /** {@link #FIRST} sends 5 acks in its old term after the read of its successor. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void roundKeepsItsBoundsIfItsEventsAreLostLater(boolean unread) {
    RoundsBuilder rounds = new RoundsBuilder(2, 1);
    rounds.injectFault();
    rounds.addStep("restart", "database-3", 3_500);
    rounds.readIntermediatePrimary(rounds.createRows(), true);
    rounds.promoteNode(-1);
    rounds.sendAcks(5, FIRST, "1", unread ? "1" : rounds.origin.term());
    rounds.finishRound(rounds.createRows(), false);
    rounds.addCleanRounds(1);
    rounds.events.add(new Event("controller-1", EventKinds.EVENTS_MISSING, "worker-2", Map.of()));

    assertThat(rounds.reconcile().rounds())
        .extracting(TrialResult.Round::lossBounds)
        .isEqualTo(List.of(new LossBounds(0, unread ? 5 : 0), LossBounds.ZERO));
  }

  private static void silenceFirstNode(RoundsBuilder trial) {
    trial.injectFault();
    trial.roles.removeIf(role -> role.millis() == 4_000 && role.node().equals(FIRST));
    trial.observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
  }

  private static void assertBounds(TrialResult result, long lower, long upper) {
    assertThat(result.lossBounds()).isEqualTo(new LossBounds(lower, upper));
    assertThat(result.reasons().contains(Reason.UNREAD_PRIMARY)).isEqualTo(lower < upper);
  }
}
