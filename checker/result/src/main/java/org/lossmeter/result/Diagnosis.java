package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.cause.LossCause;

/**
 * How long an attempt's writes were down, how fast they were, and why any were lost. Rules read
 * only {@code observedSetup}. The lists of times have one element per round, which is null if it
 * was not measured.
 *
 * @param writeDowntimeMillis the longest time without an ack to any client
 * @param totalDowntimeMillis the sum of all such times in the round
 * @param unrecoveredRounds the rounds whose acks never resumed, and so have no downtime
 * @param steadyLatencyP50Micros the highest of the workers' values in the window before the fault;
 *     likewise {@code steadyLatencyP99Micros}
 * @param commitsPerSecond of all workers in that window; empty without transactions
 * @param acksPerSecond the acknowledged writes of all workers in that window
 * @param explanations the largest loss first
 * @param localPrograms whether a rerun needs the programs or adapter jars of a local configuration
 * @param localConfigurationFile the argument of {@code --local-config}, as the user gave it
 * @param observedSetup null if the replication was not observed
 * @param promotionObstacles the failover tool's own reasons, if it promoted no node
 * @param reducedRateRounds the rounds whose read and restore overran, and so reduced the rate
 */
@RecordBuilder
public record Diagnosis(
    List<@Nullable Long> writeDowntimeMillis,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<@Nullable Long> totalDowntimeMillis,
    List<Integer> unrecoveredRounds,
    List<@Nullable Long> steadyLatencyP50Micros,
    List<@Nullable Long> steadyLatencyP99Micros,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<@Nullable Long> commitsPerSecond,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<@Nullable Long> acksPerSecond,
    List<Explanation> explanations,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean localPrograms,
    @Nullable String localConfigurationFile,
    @Nullable ObservedSetup observedSetup,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> promotionObstacles,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> reducedRateRounds)
    implements DiagnosisBuilder.With {
  /** The label of an attempt that holds {@code localConfigurationFile}. */
  public static final String LOCAL_CONFIGURATION_LABEL = "local_config";

  public static final Diagnosis NONE =
      new Diagnosis(
          List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(),
          false, null, null, List.of(), List.of());

  /**
   * Returns the timings and explanations of the rounds with {@code numbers}, which count from 1.
   */
  public Diagnosis selectRounds(Collection<Integer> numbers) {
    UnaryOperator<List<@Nullable Long>> select =
        values -> {
          List<@Nullable Long> selected = new ArrayList<>();
          for (int index = 0; index < values.size(); index++) {
            selected.add(numbers.contains(index + 1) ? values.get(index) : null);
          }
          return selected;
        };
    return new Diagnosis(
        select.apply(writeDowntimeMillis),
        select.apply(totalDowntimeMillis),
        unrecoveredRounds.stream().filter(numbers::contains).toList(),
        select.apply(steadyLatencyP50Micros),
        select.apply(steadyLatencyP99Micros),
        select.apply(commitsPerSecond),
        select.apply(acksPerSecond),
        explanations.stream()
            .filter(explanation -> !Collections.disjoint(explanation.rounds(), numbers))
            .toList(),
        localPrograms,
        localConfigurationFile,
        observedSetup,
        promotionObstacles,
        reducedRateRounds.stream().filter(numbers::contains).toList());
  }

  /**
   * The rounds that lost writes by the same mechanisms.
   *
   * @param causes those of the first of {@code rounds}; empty if they are unknown
   * @param rounds the largest loss first
   * @param missingAcks the acknowledged writes that are lost or only in the log
   */
  public record Explanation(List<LossCause> causes, List<Integer> rounds, long missingAcks) {
    public static final Comparator<Explanation> LARGEST_FIRST =
        Comparator.comparingLong(Explanation::missingAcks).reversed();

    public List<String> listTitles() {
      return causes.isEmpty()
          ? List.of("unknown")
          : causes.stream().map(cause -> cause.mechanism().getTitle()).toList();
    }

    public String formatTitle() {
      return String.join(" + ", listTitles());
    }
  }
}
