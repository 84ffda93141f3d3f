package org.lossmeter.coordinator.attempt;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.common.Json;
import org.lossmeter.common.Lists;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.TrialSettings;

/**
 * The content of {@code attempt.json}. It is durable before any process starts, so that a restarted
 * coordinator can account for an attempt that no agent remembers.
 *
 * @param placement agent address by process name
 */
public record AttemptInfo(
    String attemptId,
    Map<String, String> labels,
    TrialSettings settings,
    Map<String, String> placement) {
  private static final String FILE_NAME = "attempt.json";

  public static AttemptInfo of(AttemptPlan plan) {
    return new AttemptInfo(
        plan.attemptId(),
        plan.labels(),
        plan.settings(),
        plan.processes().stream()
            .collect(Collectors.toMap(ProcessPlan::name, process -> process.agent().toString())));
  }

  public static Optional<AttemptInfo> readFrom(Path attemptDirectory) throws IOException {
    return JsonFiles.readIfExists(attemptDirectory.resolve(FILE_NAME), AttemptInfo.class);
  }

  /** Returns whether one of {@code agents} holds the attempt's recording, if it has one. */
  public boolean hasLedgerMajorityIn(Collection<Endpoint> agents) {
    List<String> ledgerAgents = List.copyOf(selectLedgerPlacement().values());
    Set<String> addresses = agents.stream().map(Endpoint::toString).collect(Collectors.toSet());
    return 2 * Lists.countMatches(ledgerAgents, addresses::contains) > ledgerAgents.size();
  }

  public List<Endpoint> listAgents() {
    return placement.values().stream().distinct().sorted().map(Endpoint::parse).toList();
  }

  public Map<String, String> selectLedgerPlacement() {
    Map<String, String> selected = new TreeMap<>(placement);
    selected.keySet().retainAll(settings.createProcessGraph().listProcesses(ProcessKind.LEDGER));
    return selected;
  }

  public void writeTo(Path attemptDirectory) throws IOException {
    Files.createDirectories(attemptDirectory);
    JsonFiles.writeDurably(attemptDirectory.resolve(FILE_NAME), this);
    DurableFiles.syncParent(attemptDirectory);
  }

  /** Writes the recording of an attempt whose controller committed none. */
  public void writeInvalidRecording(
      Path attemptDirectory, Invalidity invalidity, List<Event> events) throws IOException {
    new AttemptDirectory(attemptDirectory).writeInvalidRecording(this, invalidity, events);
  }

  public TrialRecord createInvalidRecord(Invalidity invalidity) {
    return new TrialRecord(
        TrialRecord.FORMAT_VERSION,
        BuildInfo.getVersion(),
        attemptId,
        labels,
        settings.fault().type(),
        settings.seed(),
        Json.fromBytes(Json.toBytes(settings), JsonNode.class),
        placement,
        invalidity,
        /* seal= */ null,
        /* faultEvidence= */ null,
        /* failover= */ null,
        /* load= */ null,
        /* logReadable= */ false,
        null,
        /* roundLogsComplete= */ false,
        null);
  }
}
