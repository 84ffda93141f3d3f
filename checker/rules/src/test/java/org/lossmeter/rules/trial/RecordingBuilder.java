package org.lossmeter.rules.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Event;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.SealedStream;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.result.TrialResult;

/** Builds recordings without observations. {@link RoundsBuilder} builds those with evidence. */
public final class RecordingBuilder {
  public final Outcomes outcomes = new Outcomes();
  public final IdentitySet state = new IdentitySet();
  public final IdentitySet log = new IdentitySet();
  public final List<Marker> markers = new ArrayList<>();
  public final List<Event> events = new ArrayList<>();

  public String attemptId = "00000000000000a1";
  public String buildVersion = BuildInfo.getVersion();
  public String fault = "kill-9";
  public JsonNode settings = Json.getMapper().createObjectNode();
  public Invalidity invalidity;
  public SealEvidence seal =
      new SealEvidence(1, List.of(new SealedStream("worker-1.1", 9, "ab")), 2_000, 40);

  public boolean logReadable = true;

  public RecordingBuilder addAbsent(int clientId, long first, long last, Outcome outcome) {
    outcomes.add(clientId, first, last, outcome, "database-1");
    return this;
  }

  public RecordingBuilder addPresent(int clientId, long first, long last, Outcome outcome) {
    state.add(clientId, first, last);
    log.add(clientId, first, last);
    return addAbsent(clientId, first, last, outcome);
  }

  public Recording build() {
    TrialRecord trial =
        new TrialRecord(
            TrialRecord.FORMAT_VERSION,
            buildVersion,
            attemptId,
            Map.of(),
            fault,
            7,
            settings,
            Map.of("controller", "local", "ledger-1", "local"),
            invalidity,
            seal,
            null,
            null,
            null,
            logReadable,
            null,
            /* roundLogsComplete= */ false,
            null);
    return new Recording(
        trial,
        events,
        outcomes,
        markers,
        RowScan.of(state),
        logReadable ? RowScan.of(log) : RowScan.empty());
  }

  public TrialResult reconcile() {
    return Reconciler.reconcile(build());
  }

  public void writeTo(Path directory) throws IOException {
    RecordingWriter.commit(directory, RecordingWriter.writeFiles(build(), directory));
  }
}
