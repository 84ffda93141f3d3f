package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.TrialReport;
import org.lossmeter.result.TrialResult;

/** Collects what a machine delivers after an attempt's invalid recording was written. */
public final class LateFindings {
  /**
   * The result of one collection.
   *
   * @param amended the new result, if the recording lacked anything
   * @param complete whether the attempt needs no further collection
   */
  public record Outcome(Optional<TrialResult> amended, CollectionState state, boolean complete) {}

  private LateFindings() {}

  /**
   * Returns whether no coordinator saw the attempt end, and it may still commit a recording. Polls
   * no agent, because a poll keeps the attempt from stopping for lack of contact.
   */
  public static boolean mayStillCommit(
      Path attemptDirectory, StoredAttempt stored, Map<Endpoint, List<AttemptListing>> listings)
      throws IOException {
    if (!stored.active() || stored.committedDigest() != null) {
      return false;
    }
    AttemptInfo info = AttemptInfo.of(stored.plan());
    List<Endpoint> stoppedAgents =
        stored.agents().stream()
            .filter(
                agent ->
                    listings.getOrDefault(agent, List.of()).stream()
                        .anyMatch(
                            listing ->
                                listing.attemptId().equals(info.attemptId()) && !listing.active()))
            .toList();
    return !info.hasLedgerMajorityIn(stoppedAgents)
        && !new AttemptDirectory(attemptDirectory).readCollectionState().hasSufficientCopies(info);
  }

  /**
   * Adds the agents' segments and events, and the reason for an abort that no coordinator saw, to
   * the recording in {@code attemptDirectory}. The caller updates the attempt's mark.
   *
   * @param stored null if none of {@code listedAgents} has the attempt
   * @param listedAgents the agents that have listed their attempts
   */
  public static Outcome collectFindings(
      Fleet fleet,
      Path attemptDirectory,
      AttemptInfo info,
      @Nullable StoredAttempt stored,
      Collection<Endpoint> listedAgents)
      throws IOException {
    AttemptDirectory directory = new AttemptDirectory(attemptDirectory);
    if (directory.hasCommittedRecording()) {
      return new Outcome(Optional.empty(), CollectionState.NONE, /* complete= */ true);
    }
    // A rebuilt directory may name ledger machines that have been replaced since.
    AttemptInfo latest = stored == null ? info : AttemptInfo.of(stored.plan());
    List<Endpoint> holders = stored == null ? List.of() : stored.agents();
    Set<Endpoint> sources = new LinkedHashSet<>(holders);
    if (directory.isUnobserved()) {
      sources.addAll(info.listAgents());
      sources.addAll(latest.listAgents());
    }
    AttemptAgents agents = new AttemptAgents(fleet, info.attemptId(), sources);
    CopyCollector collector =
        new CopyCollector(agents, new SegmentCopier(attemptDirectory, agents));
    collector.collectEvents();
    CollectionState state =
        collector.collectSegments(
            directory
                .readCollectionState()
                .addEmptyAgents(
                    sources.stream()
                        .filter(agent -> listedAgents.contains(fleet.resolveAgent(agent)))
                        .filter(agent -> !holders.contains(fleet.resolveAgent(agent)))
                        .toList()));
    return new Outcome(
        amendRecording(directory, latest, stored == null ? null : stored.abort(), collector),
        state,
        state.isComplete(info) && state.isComplete(latest));
  }

  private static Optional<TrialResult> amendRecording(
      AttemptDirectory directory,
      AttemptInfo info,
      @Nullable Invalidity storedAbort,
      CopyCollector collector)
      throws IOException {
    Path recordingDirectory = directory.path().resolve(TrialFiles.RECORDING);
    Recording recording = RecordingReader.read(recordingDirectory);
    Invalidity recorded = Objects.requireNonNull(recording.trial().invalidity());
    Invalidity reason = recorded;
    if (storedAbort != null
        && !recorded.beforeFault()
        && (directory.readAbort().isEmpty() || directory.isUnobserved())) {
      reason = directory.recordAbort(storedAbort, /* reportedRound= */ 0);
    }
    List<Event> events = mergeEvents(recording.events(), collector.getEvents());
    TrialRecord extended = directory.createInvalidRecording(info, reason, events).trial();
    if (Objects.equals(extended.invalidity(), recorded)
        && Objects.equals(extended.observations(), recording.trial().observations())
        && events.size() == recording.events().size()) {
      return Optional.empty();
    }
    directory.writeInvalidRecording(info, reason, events);
    TrialResult result = TrialAnalyzer.analyze(recordingDirectory);
    TrialReport.write(directory.path(), result);
    return Optional.of(result);
  }

  /**
   * Of the events outside its segments, only a retraction changes what a round has found. The first
   * one withdraws all answers that it can.
   */
  static List<Event> mergeEvents(List<Event> recorded, List<Event> fetched) {
    return recorded.stream().anyMatch(LateFindings::isRetraction)
        ? recorded
        : Stream.concat(recorded.stream(), fetched.stream().filter(LateFindings::isRetraction))
            .toList();
  }

  static boolean isRetraction(Event event) {
    return event.details().containsKey(EventKinds.RETRACTION);
  }
}
