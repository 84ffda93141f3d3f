package org.lossmeter.recording;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.lossmeter.common.Event;

/**
 * Everything that a trial's result is computed from.
 *
 * @param log {@link RowScan#empty()} unless {@link TrialRecord#logReadable()}
 * @param reads the rows of each read under load, by its name. {@code state} and {@code log} are
 *     those of the final read
 * @param balances the accounts of the transfer workload in the final read
 * @param planted the writes that a calibration trial's nodes dropped on purpose
 */
@RecordBuilder
public record Recording(
    TrialRecord trial,
    List<Event> events,
    Outcomes outcomes,
    Markers markers,
    RowScan state,
    RowScan log,
    Map<String, ReadRows> reads,
    List<AccountBalance> balances,
    IdentitySet planted)
    implements RecordingBuilder.With {
  public Recording {
    reads = Collections.unmodifiableMap(new TreeMap<>(reads));
    events = List.copyOf(events);
  }

  /** Creates a recording whose only read is the final one. */
  public Recording(
      TrialRecord trial,
      List<Event> events,
      Outcomes outcomes,
      List<Marker> markers,
      RowScan state,
      RowScan log) {
    this(trial, events, outcomes, Markers.of(markers), state, log);
  }

  public Recording(
      TrialRecord trial,
      List<Event> events,
      Outcomes outcomes,
      Markers markers,
      RowScan state,
      RowScan log) {
    this(trial, events, outcomes, markers, state, log, Map.of(), List.of(), new IdentitySet());
  }

  /** Returns the rows of the reads under load and of the final read. */
  public List<ReadRows> listRows() {
    return Stream.concat(reads.values().stream(), Stream.of(new ReadRows(state, log))).toList();
  }

  public IdentitySet unionRows(Function<ReadRows, IdentitySet> selector) {
    return IdentitySet.unionAll(listRows().stream().map(selector).toList());
  }

  /**
   * Returns the number of accounts that contradict the probes of the final read, if there was one.
   */
  public long countTornAccounts() {
    int accountCount = trial.settings().at("/load/accounts").asInt();
    return accountCount < 2 || trial.invalidity() != null || trial.seal() == null
        ? 0
        : AccountBalance.countMismatches(
            balances,
            ClientSlots.of(trial.settings()).selectProbeWrites(state.valid()),
            accountCount);
  }

  /** Returns a recording without writes, for a {@code trial} that states its invalidity. */
  public static Recording createInvalid(TrialRecord trial, List<Event> events) {
    return createInvalid(trial, events, new Outcomes(), new Markers());
  }

  /** Returns an invalid recording that keeps the sealed ledger's content. It gives no count. */
  public static Recording createInvalid(
      TrialRecord trial, List<Event> events, Outcomes outcomes, Markers markers) {
    if (trial.invalidity() == null) {
      throw new IllegalArgumentException(
          "trial.invalidity is null for attempt " + trial.attemptId());
    }
    return new Recording(trial, events, outcomes, markers, RowScan.empty(), RowScan.empty());
  }

  /** Returns a lookup from a marker's name to its markers by client ID. It caches one round. */
  public Function<String, Map<Integer, Marker>> indexMarkers() {
    Map<String, Map<Integer, Marker>> cache = new HashMap<>();
    return name -> {
      if (!cache.containsKey(name)) {
        cache.keySet().removeIf(cached -> !Marker.haveSameRound(cached, name));
      }
      return cache.computeIfAbsent(name, markers::decodeStep);
    };
  }
}
