package org.lossmeter.rules.trial;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.function.Consumer;
import org.lossmeter.common.Json;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.UnplannedFault;

/** Adds a topology and failures of machines to recordings. Each process has its own machine. */
public final class MachineFaults {
  static final ProcessGraph TOPOLOGY =
      new ProcessGraph(
          Map.of(
              "controller",
              ProcessKind.CONTROLLER,
              "worker-1",
              ProcessKind.WORKER,
              "ledger-1",
              ProcessKind.LEDGER,
              "ledger-2",
              ProcessKind.LEDGER,
              "ledger-3",
              ProcessKind.LEDGER,
              "database-1",
              ProcessKind.DATABASE,
              "database-2",
              ProcessKind.DATABASE,
              "database-3",
              ProcessKind.DATABASE,
              "failover-manager",
              ProcessKind.MONITOR),
          Map.of());

  private MachineFaults() {}

  /** {@code change} edits the document of {@code trial.json}. */
  public static Recording editTrial(Recording recording, Consumer<ObjectNode> change) {
    ObjectNode trial = Json.getMapper().valueToTree(recording.trial());
    trial.withObject("/observations").putPOJO("topology", TOPOLOGY);
    TOPOLOGY
        .kinds()
        .keySet()
        .forEach(process -> trial.withObject("/placement").put(process, "machine of " + process));
    change.accept(trial);
    return new Recording(
            Json.fromBytes(Json.toBytes(trial), TrialRecord.class),
            recording.events(),
            recording.outcomes(),
            recording.markers(),
            recording.state(),
            recording.log())
        .withReads(recording.reads());
  }

  /** Adds a failure in the millisecond after {@code millis}. */
  public static Recording addFault(
      Recording recording, UnplannedFault.Kind kind, String process, long millis) {
    return editTrial(
        recording,
        trial ->
            trial
                .withArray("/observations/unplanned_faults")
                .addPOJO(new UnplannedFault(kind, process, "", millis, millis + 1)));
  }
}
