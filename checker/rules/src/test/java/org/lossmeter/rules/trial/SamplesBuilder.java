package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.ProbeSample;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.history.StatusGap;

/** Builds a round's samples. Each worker schedules one write per millisecond. */
public final class SamplesBuilder {
  private static final long END_MILLIS = 1_000_000_000;

  /** For a round whose load no test is about: worker-1 always gets acks from every node. */
  public static final RoundSamples STEADY = new SamplesBuilder().build();

  /** What became of a worker's writes. */
  enum State {
    /** Every node acknowledged some. */
    ACKNOWLEDGED,
    /** Only database-2 acknowledged them. */
    MOVED,
    /** Database-1 acknowledged a twentieth of the scheduled rate. */
    SLOW,
    /** Database-1 acknowledged four times the scheduled rate. */
    SATURATED,
    UNANSWERED,
    DROPPED,
    /** The worker was not scheduled to send any. */
    UNSCHEDULED,
    /** {@code conditions} withheld the replies. */
    STALLED,
    /** The controller got no sample. */
    MISSING
  }

  private final Map<String, NavigableMap<Long, State>> statesByWorker = new TreeMap<>();
  private final List<ProbeSample> probes = new ArrayList<>();
  private final List<StatusGap> statusGaps = new ArrayList<>();

  SamplesBuilder() {
    getStates("worker-1");
  }

  SamplesBuilder setState(long startMillis, long endMillis, State state) {
    return setState("worker-1", startMillis, endMillis, state);
  }

  SamplesBuilder setState(String worker, long startMillis, long endMillis, State state) {
    NavigableMap<Long, State> states = getStates(worker);
    State later = states.floorEntry(endMillis).getValue();
    states.subMap(startMillis, endMillis).clear();
    states.put(startMillis, state);
    states.put(endMillis, later);
    return this;
  }

  /** Adds probes from worker-1 to database-1. */
  SamplesBuilder addProbes(long startMillis, long endMillis, ProbeReply reply, long writeCount) {
    probes.add(
        new ProbeSample("worker-1", "database-1", startMillis, endMillis, reply, writeCount, true));
    return this;
  }

  /** Makes database-1 answer no status request. */
  SamplesBuilder addStatusGap(long startMillis, long endMillis) {
    statusGaps.add(new StatusGap("database-1", startMillis, endMillis));
    return this;
  }

  RoundSamples build() {
    List<LoadSample> load = new ArrayList<>();
    statesByWorker.forEach(
        (worker, states) ->
            states
                .headMap(END_MILLIS)
                .forEach(
                    (millis, state) -> {
                      if (state != State.MISSING) {
                        load.add(createSample(worker, millis, states.higherKey(millis), state));
                      }
                    }));
    return new RoundSamples(END_MILLIS, load, probes, statusGaps, Map.of(), null);
  }

  private NavigableMap<Long, State> getStates(String worker) {
    return statesByWorker.computeIfAbsent(
        worker, unused -> new TreeMap<>(Map.of(0L, State.ACKNOWLEDGED, END_MILLIS, State.MISSING)));
  }

  private static LoadSample createSample(
      String worker, long startMillis, long endMillis, State state) {
    long writeCount = state == State.UNSCHEDULED ? 0 : endMillis - startMillis;
    return new LoadSample(
        worker,
        startMillis,
        endMillis,
        writeCount,
        state == State.DROPPED ? 0 : writeCount,
        state == State.STALLED ? writeCount : 0,
        switch (state) {
          case ACKNOWLEDGED -> Map.of("database-1", writeCount, "database-2", 1L, "database-3", 1L);
          case MOVED -> Map.of("database-2", writeCount);
          case SLOW -> Map.of("database-1", writeCount / 20);
          case SATURATED -> Map.of("database-1", 4 * writeCount);
          default -> Map.of();
        },
        state == State.STALLED);
  }
}
