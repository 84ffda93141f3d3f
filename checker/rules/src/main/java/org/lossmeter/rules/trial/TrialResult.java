package org.lossmeter.rules.trial;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;

/**
 * The content of {@code result.json}, a pure function of the recording.
 *
 * @param reasons why the trial is invalid or cannot support zero loss; a loss may also have reasons
 * @param fault null only if the recording is damaged
 * @param counts null if and only if the verdict is invalid; likewise {@code lossBounds}
 * @param reasonDetails one description for each element of {@code reasons}
 * @param causes what the settings and events say about the cause of a loss
 * @param lostByNode lost writes by the node that acknowledged them
 * @param rounds one for each injection of the fault
 * @param trial the recording's {@code trial.json}; null only if the recording is damaged
 * @param lossWindows one for each client that lost writes, by client ID
 */
public record TrialResult(
    Verdict verdict,
    List<Reason> reasons,
    @Nullable String fault,
    @Nullable Counts counts,
    @Nullable LossBounds lossBounds,
    List<String> reasonDetails,
    List<String> causes,
    Map<String, Long> lostByNode,
    List<Round> rounds,
    @Nullable TrialRecord trial,
    List<Anomaly> anomalies,
    List<LossWindow> lossWindows,
    List<ClientCounts> clients) {

  /**
   * The most ranges that the loss windows together, or one anomaly, list. Every window lists at
   * least one.
   */
  public static final int MAX_LISTED_RANGES = 50_000;

  /** The result of one injection of the fault. {@code counts} is null if the verdict is invalid. */
  public record Round(Verdict verdict, List<Reason> reasons, @Nullable Counts counts) {}

  /** The accounting of one client's writes. */
  public record ClientCounts(int clientId, Counts counts) {}

  public TrialResult withCauses(List<String> newCauses) {
    return new TrialResult(
        verdict,
        reasons,
        fault,
        counts,
        lossBounds,
        reasonDetails,
        newCauses,
        lostByNode,
        rounds,
        trial,
        anomalies,
        lossWindows,
        clients);
  }

  public static TrialResult createInvalid(Invalidity invalidity, @Nullable TrialRecord trial) {
    return new TrialResult(
        Verdict.INVALID,
        List.of(invalidity.reason()),
        trial == null ? null : trial.fault(),
        null,
        null,
        List.of(invalidity.detail()),
        List.of(),
        Map.of(),
        List.of(new Round(Verdict.INVALID, List.of(invalidity.reason()), null)),
        trial,
        List.of(),
        List.of(),
        List.of());
  }

  /** Writes the bytes of {@code result.json}, and leaves {@code output} open. */
  public void writeJson(OutputStream output) throws IOException {
    Json.writeIndented(this, output);
  }
}
