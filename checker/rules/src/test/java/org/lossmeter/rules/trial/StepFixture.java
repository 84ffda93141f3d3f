package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;

/** A cluster with every kind of process, and steps on it. Only worker-2 has a router. */
final class StepFixture {
  static final String PRIMARY = "primary";
  static final String REPLICA = "replica";
  static final String OTHER = "other-replica";
  static final ProcessGraph TOPOLOGY =
      new ProcessGraph(
          Map.ofEntries(
              Map.entry(PRIMARY, ProcessKind.DATABASE),
              Map.entry(REPLICA, ProcessKind.DATABASE),
              Map.entry(OTHER, ProcessKind.DATABASE),
              Map.entry("worker-1", ProcessKind.WORKER),
              Map.entry("worker-2", ProcessKind.WORKER),
              Map.entry("proxy", ProcessKind.ROUTER),
              Map.entry("monitor", ProcessKind.MONITOR),
              Map.entry("store-1", ProcessKind.STORE_MEMBER),
              Map.entry("store-2", ProcessKind.STORE_MEMBER),
              Map.entry("controller", ProcessKind.CONTROLLER),
              Map.entry("ledger-1", ProcessKind.LEDGER)),
          Map.of(
              PRIMARY,
              List.of(REPLICA, OTHER, "store-1", "store-2"),
              REPLICA,
              List.of(PRIMARY, OTHER),
              OTHER,
              List.of(PRIMARY, REPLICA),
              "worker-1",
              List.of(PRIMARY, REPLICA, OTHER),
              "worker-2",
              List.of("proxy"),
              "proxy",
              List.of(PRIMARY, REPLICA, OTHER),
              "monitor",
              List.of(PRIMARY, REPLICA, OTHER)));

  boolean externalManager;
  private final List<RoleObservation> roles = new ArrayList<>();

  StepFixture() {
    observeRole(0, PRIMARY, NodeRole.PRIMARY, 1);
    observeRole(0, REPLICA, NodeRole.REPLICA, 1);
    observeRole(0, OTHER, NodeRole.REPLICA, 1);
  }

  void observeRole(long millis, String node, NodeRole role, long term) {
    String identity = role == NodeRole.UNREACHABLE ? "" : "1";
    roles.add(new RoleObservation(millis, node, role, term, identity, null, false));
  }

  /** The detection timeout is 3 s. */
  TrialFacts createFacts() {
    return new TrialFacts(TOPOLOGY, new RoleHistory(roles), externalManager);
  }

  static StepObservation createStep(
      Impact impact, String target, long startMillis, long endMillis) {
    return createStep(
        new ActionProperties(impact, Evidence.PROCESSES),
        List.of(target),
        List.of(),
        startMillis,
        endMillis);
  }

  static StepObservation createLinkStep(String target, List<String> peers, StepEffect... effects) {
    return createStep(
        new ActionProperties(Impact.LINK_OUTAGE, Evidence.HELD_BYTES),
        List.of(target),
        peers,
        1_000,
        null,
        effects);
  }

  /** The hook runs from 2 s until {@code endMillis}. */
  static StepObservation createHook(
      Evidence evidence, String target, @Nullable Long endMillis, StepEffect... effects) {
    return createStep(
        new ActionProperties(Impact.UNKNOWN, evidence, true),
        List.of(target),
        List.of(),
        2_000,
        endMillis,
        effects);
  }

  static StepObservation createStep(
      ActionProperties properties,
      List<String> targets,
      List<String> peers,
      long startMillis,
      @Nullable Long endMillis,
      StepEffect... effects) {
    return new StepObservation(
        "step",
        "action",
        targets,
        peers,
        startMillis,
        endMillis,
        StepObservation.Status.APPLIED,
        "",
        List.of(effects),
        properties);
  }
}
