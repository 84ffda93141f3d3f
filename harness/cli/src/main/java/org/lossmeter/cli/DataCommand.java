package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.agent.AgentServer;
import org.lossmeter.agent.attempt.OfflineAttempts;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.KeptData;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.coordinator.campaign.OutputLock;
import org.lossmeter.coordinator.campaign.PruneCheck;
import org.lossmeter.coordinator.campaign.PruneCheck.Obstacle;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.FleetOptions;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.report.view.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/**
 * Works while a campaign runs on the agents: it claims none of them, and skips running attempts.
 */
@Command(
    name = "data",
    description = "Lists or prunes the data that finished attempts left behind.")
final class DataCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @Parameters(
      arity = "0..1",
      paramLabel = "DIR",
      description = "The output directory of a run without --inventory.")
  @Nullable Path directory;

  @Mixin InventoryMixin inventory;

  @Spec CommandSpec spec;

  @Option(
      names = "--older-than",
      paramLabel = "DURATION",
      defaultValue = "0",
      converter = AgeConverter.class,
      description = "Select only attempts that ended this long ago, such as 168h.")
  Duration minimumAge = Duration.ZERO;

  @Option(
      names = "--attempt",
      paramLabel = "ID",
      description = "Select only the attempts whose ID starts with this.")
  @Nullable String idPrefix;

  @Option(names = "--prune", description = "Delete their database and ledger files.")
  boolean prune;

  @Option(
      names = "--prune-all",
      description =
          "Also delete the agents' copies of their recordings and logs, if those were collected.")
  boolean pruneAll;

  @Override
  public Integer call() throws IOException {
    FleetOptions options = inventory.createFleetOptions(null);
    if (options.isLocal() == (directory == null)) {
      throw new UsageException("data takes either DIR or --inventory");
    }
    if (idPrefix != null && idPrefix.isBlank()) {
      throw new UsageException("--attempt is empty; omit it to select every attempt");
    }
    if (directory == null) {
      return visitAgents(options);
    }
    if (!Files.isDirectory(directory)) {
      throw new UsageException(directory + " is not a directory");
    }
    Path dataDirectory = RunOptions.resolveDataDirectory(directory);
    if (!Files.exists(dataDirectory.resolve(AgentServer.LOCK_FILE_NAME))) {
      StandardOutput.printText(directory + " holds no kept data.\n");
      return ExitCode.OK;
    }
    OfflineAttempts attempts = new OfflineAttempts(dataDirectory);
    if (!prune && !pruneAll) {
      OutputLock.requireUnlocked(directory);
      return visitDirectory(directory, attempts);
    }
    OutputLock lock = OutputLock.acquire(directory);
    try (lock) {
      return visitDirectory(directory, attempts);
    }
  }

  private int visitDirectory(Path outputDirectory, OfflineAttempts attempts) throws IOException {
    List<KeptData> all = attempts.listKeptData();
    Map<String, Obstacle> obstacles = new HashMap<>();
    all.stream()
        .filter(data -> pruneAll && PruneCheck.isUncollected(outputDirectory, data))
        .forEach(data -> obstacles.put(data.attemptId(), Obstacle.UNCOLLECTED));
    Set<String> skippedIds = reportSkippedAttempts(obstacles);
    List<KeptData> selected = selectAttempts(all, skippedIds);
    for (KeptData data : selected) {
      if (pruneAll) {
        attempts.deleteAttempt(data.attemptId());
      } else if (prune) {
        attempts.deleteData(data.attemptId());
      }
    }
    StandardOutput.printText(formatListing(Map.of("local", selected)));
    return ExitCode.OK;
  }

  private int visitAgents(FleetOptions options) throws IOException {
    try (Fleet fleet = Fleet.open(options, Path.of(""), spec.commandLine().getErr()::println)) {
      Replies<List<KeptData>> replies =
          pruneAll
              ? pruneCollectedAttempts(fleet)
              : callAgents(fleet, fleet.listAgents(), Set.of());
      StandardOutput.printText(formatListing(replies.values()));
      replies.requireAll("the data command");
      return ExitCode.OK;
    }
  }

  /** Deletes nothing on an agent that fails to list its attempts. */
  private Replies<List<KeptData>> pruneCollectedAttempts(Fleet fleet) throws IOException {
    Replies<List<AttemptListing>> listings = StoredAttempt.fetchAllListings(fleet);
    Collection<StoredAttempt> stored = StoredAttempt.mergeListings(listings.values()).values();
    StoredAttempt.requireInactive(stored.stream());
    Set<String> skippedIds =
        reportSkippedAttempts(
            PruneCheck.findObstacles(
                fleet,
                stored.stream().filter(attempt -> matchesId(attempt.plan().attemptId())).toList()));
    Replies<List<KeptData>> replies = callAgents(fleet, listings.values().keySet(), skippedIds);
    replies.failures().putAll(listings.failures());
    return replies;
  }

  /** With {@code --attempt}, the operator declares an uncollected attempt lost. */
  private Set<String> reportSkippedAttempts(Map<String, Obstacle> obstacles) {
    Map<String, Obstacle> skipped = new TreeMap<>(obstacles);
    skipped.values().removeIf(obstacle -> idPrefix != null && obstacle == Obstacle.UNCOLLECTED);
    skipped.forEach(
        (attemptId, obstacle) ->
            System.err.println(
                obstacle == Obstacle.UNCOLLECTED
                    ? "Skipped attempt %s, which no coordinator has collected. Continue its campaign, or name the attempt in --attempt to discard it."
                        .formatted(attemptId)
                    : "Skipped attempt %s, which holds a finding that no coordinator has collected. Continue its campaign."
                        .formatted(attemptId)));
    return skipped.keySet();
  }

  private Replies<List<KeptData>> callAgents(
      Fleet fleet, Collection<Endpoint> agents, Set<String> skippedIds) {
    return fleet.callAgents(
        agents, TIMEOUT, (agent, client) -> visitAgent(client.getApi(), skippedIds));
  }

  private CompletableFuture<List<KeptData>> visitAgent(AgentApi api, Set<String> skippedIds) {
    return api.listKeptData()
        .thenApply(all -> selectAttempts(all, skippedIds))
        .thenCompose(
            selected ->
                prune || pruneAll
                    ? pruneAttempts(api, selected)
                    : CompletableFuture.completedFuture(selected));
  }

  private List<KeptData> selectAttempts(List<KeptData> all, Set<String> skippedIds) {
    return all.stream()
        .filter(data -> data.age().compareTo(minimumAge) >= 0 && matchesId(data.attemptId()))
        .filter(data -> !skippedIds.contains(data.attemptId()))
        .toList();
  }

  private boolean matchesId(String attemptId) {
    return idPrefix == null || attemptId.startsWith(idPrefix);
  }

  private CompletableFuture<List<KeptData>> pruneAttempts(AgentApi api, List<KeptData> selected) {
    CompletableFuture<Long> chain = api.getMachine().thenApply(MachineInfo::generation);
    for (KeptData data : selected) {
      chain =
          chain.thenCompose(
              generation ->
                  pruneAttempt(api, generation, data.attemptId()).thenApply(unused -> generation));
    }
    return chain.thenApply(unused -> selected);
  }

  private CompletableFuture<?> pruneAttempt(AgentApi api, long generation, String attemptId) {
    return pruneAll
        ? api.deleteAttempt(generation, attemptId)
        : api.retainData(generation, attemptId, Set.of());
  }

  private String formatListing(Map<?, List<KeptData>> dataByAgent) {
    List<List<String>> rows = new ArrayList<>();
    long totalBytes = 0;
    for (Map.Entry<?, List<KeptData>> entry : dataByAgent.entrySet()) {
      for (KeptData data : entry.getValue()) {
        totalBytes += data.dataBytes() + (prune && !pruneAll ? 0 : data.otherBytes());
        rows.add(
            List.of(
                entry.getKey().toString(),
                data.attemptId(),
                data.labels().getOrDefault("campaign_started_at", "-"),
                data.labels().getOrDefault("trial", "-"),
                data.age().toHours() + "h",
                Numbers.formatBytes(data.dataBytes()),
                Numbers.formatBytes(data.otherBytes())));
      }
    }
    TextBuilder text = new TextBuilder();
    if (!rows.isEmpty()) {
      text.addTable(
          new Table(
              List.of(
                  Table.Column.ofText("Agent"),
                  Table.Column.ofText("Attempt"),
                  Table.Column.ofText("Campaign"),
                  Table.Column.ofText("Trial"),
                  Table.Column.ofNumbers("Age"),
                  Table.Column.ofNumbers("Data"),
                  Table.Column.ofNumbers("Recording, logs")),
              rows));
    }
    text.addLine((prune || pruneAll ? "Deleted: " : "Total: ") + Numbers.formatBytes(totalBytes));
    return text.toString();
  }

  /** Units ignore case, so an age of {@code 1M} would prune data that is a minute old. */
  static final class AgeConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (text.strip().endsWith("M")) {
        throw new TypeConversionException(
            "'"
                + text
                + "' could mean minutes or months; write m for minutes, or 720h for 30 days");
      }
      return Main.parseDuration(text);
    }
  }
}
