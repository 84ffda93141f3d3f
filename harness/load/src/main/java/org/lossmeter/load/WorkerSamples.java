package org.lossmeter.load;

import java.util.List;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.recording.history.ProbeSample;

/**
 * A worker's recent samples, with times on the clock of its process. A later reply may repeat a
 * sample with the same start and a later end.
 *
 * @param nowMillis the time of this reply
 */
public record WorkerSamples(
    int incarnation,
    long nowMillis,
    List<LoadSample> loadSamples,
    List<ProbeSample> probeSamples) {}
