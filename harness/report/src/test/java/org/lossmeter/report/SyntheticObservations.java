package org.lossmeter.report;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.ObservationFactory;
import org.lossmeter.rules.trial.SamplesBuilder;

/** The observations of a trial that kills its primary after 30 s and reads at 60 s. */
final class SyntheticObservations {
  private SyntheticObservations() {}

  static Observations createObservations(SyntheticAttempt kind, ServerObservation server) {
    String newPrimary = kind.getNewPrimary();
    RoundObservation round =
        new RoundObservation(
                List.of(createKill("database-1", 30_000)),
                true,
                30_010L,
                createLoad(25_000, "database-1"),
                createLoad(30_000, "database-1"),
                createLoad(34_000, newPrimary),
                createLoad(60_000, newPrimary),
                new ReadObservation(newPrimary, 60_000, 61_000))
            .withSamples(SamplesBuilder.STEADY);
    List<ServerObservation> servers =
        Stream.of("database-1", "database-3").map(node -> server.withNode(node)).toList();
    long sentCount = kind == SyntheticAttempt.SHORTFALL ? 55_000 : 60_000;
    return ObservationFactory.createObservations(
        List.of(
            new RoleObservation(0, "database-1", NodeRole.PRIMARY, 1, "first", null, false),
            RoleObservation.ofRole(30_100, "database-1", NodeRole.UNREACHABLE),
            new RoleObservation(34_000, newPrimary, NodeRole.PRIMARY, 2, "second", null, false)),
        List.of(
            kind == SyntheticAttempt.DEGRADED_BEFORE_FAULT
                ? new RoundObservation(
                    List.of(),
                    true,
                    null,
                    round.windowStart(),
                    round.faultStart(),
                    round.faultStart(),
                    round.end(),
                    round.read())
                : round),
        List.of(),
        kind == SyntheticAttempt.UNPLANNED_LOSS
            ? List.of(new UnplannedFault(UnplannedFault.Kind.EXITED, "database-3", ""))
            : List.of(),
        servers,
        servers,
        /* rateMeasured= */ false,
        new LoadObservation(60_000, 60_000, sentCount, 0, 0, 0, Map.of()),
        null);
  }

  static StepObservation createKill(String node, long millis) {
    return ObservationFactory.createStep(
        Marker.REFERENCE_STEP,
        "signal",
        List.of(node),
        List.of(),
        millis,
        millis + 10,
        StepObservation.Status.APPLIED,
        "",
        List.of(StepEffect.ofProcess(node, 1)));
  }

  private static LoadObservation createLoad(long millis, String primary) {
    return new LoadObservation(millis, millis, millis, 0, 0, 0, Map.of(primary, millis));
  }
}
