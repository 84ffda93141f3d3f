package org.lossmeter.load.sample;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.Failures;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.ProbeSample;

/**
 * Sends one admission probe per period to each node whose acks are missing. A probe's connection is
 * opened with the load's own, because by the time of a fault, the server may have no free
 * connection, and a router may lead elsewhere.
 */
final class AdmissionProber {
  private final String worker;
  private final long loadTimeoutMillis;
  private final Function<String, AdmissionProbe> probeFactory;
  private final LongSupplier clockMillis;
  private final Map<String, Target> targetByNode = new TreeMap<>();
  private final Map<String, List<ProbeSample>> samplesByNode = new TreeMap<>();
  private LoadState state = LoadState.INITIAL;
  private @Nullable String setupFailure;
  private boolean stopped;

  /** A node that the load uses, or used last. */
  private static final class Target {
    final String node;
    LoadState.Connections connections;
    @Nullable AdmissionProbe probe;
    @Nullable Request request;

    /** Whether a probe has had a result. */
    boolean probed;

    /** The worker's count of failed writes at the node's last ack. */
    long failedCountAtAck;

    Target(String node, LoadState.Connections connections) {
      this.node = node;
      this.connections = connections;
    }

    void closeProbe() {
      AdmissionProbe closed = probe;
      probe = null;
      request = null;
      if (closed != null) {
        closed.close();
      }
    }
  }

  /**
   * A probe without a reply. The worker had established {@code openedCount} connections by then.
   */
  private record Request(long sentMillis, long openedCount) {}

  AdmissionProber(
      String worker,
      long loadTimeoutMillis,
      Function<String, AdmissionProbe> probeFactory,
      LongSupplier clockMillis) {
    this.worker = worker;
    this.loadTimeoutMillis = loadTimeoutMillis;
    this.probeFactory = probeFactory;
    this.clockMillis = clockMillis;
  }

  /** Handles the period between two states, and drops the samples before {@code minEndMillis}. */
  void updateProbes(LoadState previous, LoadState current, long minEndMillis) {
    if (stopped) {
      return;
    }
    state = current;
    updateTargets();
    for (Target target : targetByNode.values()) {
      boolean acknowledged = current.countAcks(target.node) > previous.countAcks(target.node);
      if (acknowledged) {
        target.failedCountAtAck = current.failed();
      }
      boolean acksMissing =
          !acknowledged
              && (previous.countOutstandingWrites(target.node) > 0
                  || current.failed() > target.failedCountAtAck);
      checkRequest(target);
      if (target.request == null && (acksMissing || !target.probed)) {
        sendProbe(target);
      }
    }
    for (List<ProbeSample> samples : samplesByNode.values()) {
      while (!samples.isEmpty() && samples.get(0).endMillis() < minEndMillis) {
        samples.remove(0);
      }
    }
  }

  /** A worker without any connection goes on probing the nodes that it used last. */
  private void updateTargets() {
    Map<String, LoadState.Connections> used = state.connectionsByNode();
    used.forEach(
        (node, connections) ->
            targetByNode.computeIfAbsent(node, unused -> new Target(node, connections))
                    .connections =
                connections);
    for (String node : List.copyOf(targetByNode.keySet())) {
      if (!used.isEmpty() && !used.containsKey(node)) {
        Objects.requireNonNull(targetByNode.remove(node)).closeProbe();
      }
    }
  }

  /**
   * Records an overdue probe as silent. It keeps its connection until the load has established a
   * newer one, because a stopped server counts each abandoned handshake against the host.
   */
  private void checkRequest(Target target) {
    Request request = target.request;
    long nowMillis = clockMillis.getAsLong();
    if (request == null || nowMillis - request.sentMillis() <= ProbeSample.TIMEOUT_MILLIS) {
      return;
    }
    target.probed = true;
    addSilence(target, request);
    if (nowMillis - request.sentMillis() > loadTimeoutMillis
        && target.connections.openedCount() > request.openedCount()) {
      target.closeProbe();
    }
  }

  private void sendProbe(Target target) {
    AdmissionProbe probe =
        Objects.requireNonNullElseGet(
            target.probe, () -> probeFactory.apply(target.connections.route()));
    Request request = new Request(clockMillis.getAsLong(), target.connections.openedCount());
    target.probe = probe;
    target.request = request;
    probe
        .sendProbe()
        .exceptionally(failure -> recordFailure(target, failure))
        .thenAccept(
            result -> {
              if (request.equals(target.request)) {
                recordResult(target, request, result);
              }
            });
  }

  private AdmissionProbe.Result recordFailure(Target target, Throwable failure) {
    if (Failures.unwrapFailure(failure) instanceof PermanentSetupException denial) {
      setupFailure = "the admission probe to " + target.node + " failed: " + denial.getMessage();
    }
    return new AdmissionProbe.Result(ProbeReply.ERROR);
  }

  private void recordResult(Target target, Request request, AdmissionProbe.Result result) {
    long nowMillis = clockMillis.getAsLong();
    boolean late = nowMillis - request.sentMillis() > ProbeSample.TIMEOUT_MILLIS;
    if (late) {
      addSilence(target, request);
    }
    String node = Objects.requireNonNullElse(result.node(), target.node);
    addSample(node, late ? nowMillis : request.sentMillis(), result);
    target.probed = true;
    target.request = null;
    if (result.reply() != ProbeReply.ADMITTED || !node.equals(target.node)) {
      target.closeProbe();
    }
  }

  private void addSilence(Target target, Request request) {
    addSample(target.node, request.sentMillis(), new AdmissionProbe.Result(ProbeReply.SILENT));
  }

  private void addSample(String node, long sentMillis, AdmissionProbe.Result result) {
    ProbeSample sample =
        new ProbeSample(
            worker,
            node,
            sentMillis,
            clockMillis.getAsLong(),
            result.reply(),
            state.countOutstandingWrites(node),
            result.replicaWait());
    List<ProbeSample> samples = samplesByNode.computeIfAbsent(node, unused -> new ArrayList<>());
    int lastIndex = samples.size() - 1;
    if (lastIndex >= 0 && samples.get(lastIndex).isContinuedBy(sample)) {
      samples.set(lastIndex, samples.get(lastIndex).extendBy(sample));
    } else {
      samples.add(sample);
    }
  }

  List<ProbeSample> listSamples(long minEndMillis) {
    return samplesByNode.values().stream()
        .flatMap(List::stream)
        .filter(sample -> sample.endMillis() >= minEndMillis)
        .toList();
  }

  boolean isSetupDone() {
    return !targetByNode.isEmpty()
        && targetByNode.values().stream().allMatch(target -> target.probed);
  }

  @Nullable String findSetupFailure() {
    return setupFailure;
  }

  void stopProbing() {
    stopped = true;
    targetByNode.values().forEach(Target::closeProbe);
  }
}
