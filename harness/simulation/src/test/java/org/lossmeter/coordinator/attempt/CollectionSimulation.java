package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.commons.io.FileUtils;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.SegmentStore;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.settings.AttemptPlan;

/**
 * Runs the production {@link CopyCollector} on what a simulated attempt left with its agents.
 *
 * @param plan the attempt's last plan
 * @param segmentsByAgent has the agents that replied at the attempt's end
 */
public record CollectionSimulation(AttemptPlan plan, Map<Endpoint, SegmentList> segmentsByAgent) {
  /** What keeps the coordinator from an agent's copies for a time. */
  public enum Failure {
    LISTING,
    DOWNLOAD,
    /** Only the later half of the segments fails. */
    LAST_DOWNLOAD,
    TRUNCATION,
    PARTITION,
    /** The agent counts as lost until it returns. */
    LONG_PARTITION
  }

  /** {@code findings} are those of the coordinator's copies after one collection. */
  public record Outcome<T>(boolean complete, T findings) {}

  /** Returns the union of the agents' segments. */
  public SegmentList joinSegments() {
    SegmentList joined = new SegmentList();
    segmentsByAgent.values().forEach(joined::addAll);
    return joined;
  }

  /**
   * Collects once while {@code affectedAgents} have {@code failure}, and once more after its end,
   * as the late collection of a pending trial does. Returns both outcomes.
   */
  public <T> List<Outcome<T>> collectTwice(
      Failure failure, Set<Endpoint> affectedAgents, Function<SegmentSource, T> checker)
      throws IOException {
    AttemptInfo info = AttemptInfo.of(plan);
    SimulatedSource source = new SimulatedSource(info.listAgents(), segmentsByAgent);
    CollectionState state =
        CollectionState.createInitial(
            plan.controllerGeneration() > 0 ? null : AttemptPlans.getControllerAgent(plan));
    List<Outcome<T>> outcomes = new ArrayList<>();
    Path directory = Files.createTempDirectory("collection");
    try {
      for (Set<Endpoint> affected : List.of(affectedAgents, Set.<Endpoint>of())) {
        source.setFailure(failure, affected);
        CopyCollector collector = new CopyCollector(source, new SegmentCopier(directory, source));
        collector.collectEvents();
        state = collector.collectSegments(state);
        outcomes.add(
            new Outcome<>(state.isComplete(info), checker.apply(new SegmentStore(directory))));
      }
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
    return outcomes;
  }
}
