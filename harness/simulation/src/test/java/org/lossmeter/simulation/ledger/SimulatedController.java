package org.lossmeter.simulation.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.lossmeter.ledger.MajorityLostException;
import org.lossmeter.ledger.client.ControllerSession;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.SealedStream;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** Drives the production controller session, and passes each result to the checker. */
final class SimulatedController {
  private final Simulator simulator;
  private final InvariantChecker checker;
  private final SimulatedProcess process;
  private final ControllerSession session;
  private final int controllerId;
  private boolean sealed;

  /** The host number is the controller ID, so later controllers need higher hosts. */
  SimulatedController(
      Simulator simulator,
      LedgerNetwork network,
      Membership membership,
      int host,
      InvariantChecker checker) {
    this.simulator = simulator;
    this.checker = checker;
    controllerId = host;
    process = new SimulatedProcess(simulator);
    session =
        network.attachParticipant(
            host, process, nodes -> new ControllerSession(membership, host, nodes));
  }

  SimulatedProcess getProcess() {
    return process;
  }

  boolean hasReportedMajorityLoss() {
    return session.awaitFailure().getNow(null) instanceof MajorityLostException;
  }

  CompletableFuture<Void> recoverDecisions() {
    Set<String> expectedKeys = checker.copyDecidedKeys();
    return checkResult(
        session.recoverDecisions(),
        decisions -> {
          Invariant.DECISIONS_ARE_RECOVERED.check(decisions.keySet().containsAll(expectedKeys));
          decisions.forEach(checker::checkDecision);
        });
  }

  /** Proposes a value for a key that changes twice a second, so that controllers compete for it. */
  CompletableFuture<Void> proposeValue() {
    String key = "key-" + TimeUnit.NANOSECONDS.toMillis(simulator.getNowNanos()) / 500;
    byte[] proposal = (key + " from " + controllerId).getBytes(UTF_8);
    boolean afterOutage = sealed && checker.hasLostMajorityAfterSeal();
    return checkResult(
        session.decide(key, proposal),
        value -> {
          Invariant.OUTAGE_PREVENTS_DECISION_AFTER_SEAL.check(!afterOutage);
          checker.checkDecision(key, value);
        });
  }

  CompletableFuture<Void> sealAndRead() {
    checker.recordSealRequest();
    CompletableFuture<SealEvidence> seal = session.seal();
    return checkResult(seal, checker::checkSeal)
        .thenRun(() -> sealed = true)
        .thenCompose(
            unused ->
                CompletableFuture.allOf(
                    seal.join().streams().stream()
                        .map(this::readStream)
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<Void> readStream(SealedStream stream) {
    List<byte[]> entries = new ArrayList<>();
    return checkResult(
        session.readStream(stream, entries::add), unused -> checker.checkRead(stream, entries));
  }

  /** Runs {@code check} as an event of its own, because a future would swallow its failure. */
  private <T> CompletableFuture<Void> checkResult(CompletableFuture<T> result, Consumer<T> check) {
    CompletableFuture<Void> checked = new CompletableFuture<>();
    Runnable event =
        () -> {
          check.accept(result.join());
          checked.complete(null);
        };
    result.whenComplete((value, failure) -> simulator.scheduleTask(0, event));
    return checked;
  }
}
