package org.lossmeter.settings.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.common.fact.ReferenceStep;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.Conditions;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.FaultSchedule;
import org.lossmeter.settings.FaultSettings;
import org.lossmeter.settings.HarnessFault;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.RoundSchedule;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/** Reads {@code fault.*} and {@code harness_faults}. */
public final class FaultReader {
  private static final int MAX_CLIENT_ROUNDS = 2_000_000;

  public static final List<String> PRESETS =
      List.of(
          "kill-9",
          "power-cut",
          "pause",
          "one-way-partition",
          "full-partition",
          "split-brain",
          "replica-lag",
          "apply-lag",
          "disk-stall",
          "crash-restart",
          "double-failure",
          "cluster-power-cut");

  public static final List<String> EXTENDED_PRESETS =
      List.of(
          "switchover",
          "graceful-shutdown",
          "replica-disconnect",
          "stale-replica-first",
          "empty-disk-restart",
          "rolling-restart",
          "flapping-link",
          "damaged-log-tail");

  /**
   * These need {@code conditions.sites}. The primary's site may hold the majority, and then
   * returns.
   */
  public static final List<String> SITE_PRESETS = List.of("site-power-cut", "site-partition");

  /** It needs {@code database.upgrade_binaries}, and has the steps of {@code rolling-restart}. */
  public static final String UPGRADE_PRESET = "rolling-upgrade";

  /** In these presets the primary returns, and may keep its role. */
  private static final Set<String> RESTARTING_PRESETS =
      Set.of(
          "crash-restart",
          "double-failure",
          "cluster-power-cut",
          "stale-replica-first",
          "rolling-restart",
          UPGRADE_PRESET,
          "damaged-log-tail");

  private static final String NO_FAULT = "none";

  private static final List<String> PRESET_PARAMETERS =
      List.of("fault.direction", "fault.duration");

  private static final int MAX_ROUND_COUNT = 10_000;

  private final List<SourcedStep> sourcedSteps = new ArrayList<>();
  private final Set<Requirement> metRequirements;
  private final PresetVariables variables;
  private final DatabaseSettings database;
  private final FailoverSettings failover;
  private final boolean hasSites;
  private final boolean electionNeedsPrimary;
  private final Map<Value, Duration> offsets = new LinkedHashMap<>();
  private final List<Value> concurrentHarnessFaults = new ArrayList<>();

  FaultReader(
      DatabaseSettings database,
      ReplicationSettings replication,
      FailoverSettings failover,
      LoadSettings load,
      Conditions conditions) {
    this.database = database;
    this.failover = failover;
    this.hasSites = !conditions.sites().isEmpty();
    this.electionNeedsPrimary =
        database.nodes() == 2 && failover.hasBuiltinManager() && failover.requireQuorum();
    this.variables = new PresetVariables(database, replication, failover, load);
    this.metRequirements =
        Arrays.stream(Requirement.values())
            .filter(
                requirement ->
                    requirement.isMet(database, replication, failover, conditions.network()))
            .collect(Collectors.toSet());
  }

  /** Returns every possible step so far, for the checks that need the complete settings. */
  List<SourcedStep> getSourcedSteps() {
    return List.copyOf(sourcedSteps);
  }

  FaultSettings readFault(Section section) {
    Optional<Value> type = section.findValue("fault.type");
    Optional<Value> steps = section.findValue("fault.steps");
    Direction direction =
        section
            .findValue("fault.direction")
            .map(value -> value.asChoice(Direction.values()))
            .orElse(null);
    Duration duration = section.findDuration("fault.duration", "1ms", "1h").orElse(null);
    Duration offset = section.findValue("fault.at").map(this::readOffset).orElse(null);
    type.ifPresent(Value::asName);
    String label = type.map(Value::asLabel).orElse(steps.isPresent() ? "custom" : PRESETS.get(0));
    int count = section.getInt("fault.count", 1, 1, MAX_ROUND_COUNT);
    Boolean varied = section.findValue("fault.varied").map(Value::asBoolean).orElse(null);
    Integer replayRound =
        section
            .findValue("fault.replay_round")
            .map(value -> value.asInt(1, MAX_ROUND_COUNT))
            .orElse(null);
    FaultSchedule schedule =
        readSchedule(
            label,
            Objects.requireNonNullElse(
                varied, database.cluster() == null && (count > 1 || replayRound != null)),
            section);
    boolean requiresFailover =
        section.getBoolean(
            "fault.requires_failover", requiresFailover(label, schedule, database, failover));
    return new FaultSettings(
        label,
        schedule,
        direction,
        duration,
        offset,
        requiresFailover,
        replayRound == null ? count : 1,
        varied,
        replayRound);
  }

  private FaultSchedule readSchedule(String label, boolean varied, Section section) {
    Optional<Value> steps = section.findValue("fault.steps");
    if (!label.equals(NO_FAULT) && !isPreset(label)) {
      Value customSteps =
          steps.orElseThrow(
              () ->
                  section
                      .findValue("fault.type")
                      .orElseThrow()
                      .createMismatch(
                          "one of "
                              + String.join(", ", PRESETS)
                              + ", "
                              + String.join(", ", EXTENDED_PRESETS)
                              + ", "
                              + String.join(", ", SITE_PRESETS)
                              + ", "
                              + UPGRADE_PRESET
                              + ", none, or any name together with fault.steps"));
      readParameters(label, name -> false, section);
      FaultSchedule schedule = readSteps(customSteps);
      if (schedule.possibleSteps().isEmpty()) {
        throw customSteps.createError(
            "is empty; for a trial without a fault, set fault.type to none");
      }
      return schedule;
    }
    FaultSchedule presetSteps = readPreset(label, varied, section);
    // The resolved settings in a recording state both the preset and its steps.
    if (steps.isPresent()
        && !new ScheduleReader(metRequirements).readSchedule(steps.get()).equals(presetSteps)) {
      throw steps
          .get()
          .createError("differs from the preset " + label + "; give fault.type another name");
    }
    return presetSteps;
  }

  private FaultSchedule readSteps(Value list) {
    ScheduleReader reader = new ScheduleReader(metRequirements);
    FaultSchedule schedule = reader.readSchedule(list);
    sourcedSteps.addAll(reader.getSourcedSteps());
    return schedule;
  }

  /**
   * Returns the default of {@code fault.requires_failover}: false if the primary may return first,
   * or the failover tool may promote no other node.
   */
  static boolean requiresFailover(
      String faultType,
      FaultSchedule schedule,
      DatabaseSettings database,
      FailoverSettings failover) {
    // A real server shows no stalled fsync while its commits wait for a replica.
    boolean mayGoUndetected =
        faultType.equals("disk-stall")
            && failover.hasBuiltinManager()
            && !database.resolveType().withholdsVoteAfterRestart();
    // A variant that resets the replicas' connections leaves the same candidates as that preset.
    boolean mayDisconnect =
        isPreset(faultType)
            && schedule.possibleSteps().stream()
                .anyMatch(step -> step.action() == Action.LINK_RESET);
    List<String> presets =
        mayDisconnect ? List.of(faultType, "replica-disconnect") : List.of(faultType);
    return !mayGoUndetected
        && !RESTARTING_PRESETS.contains(faultType)
        && !SITE_PRESETS.contains(faultType)
        && database.resolveType().listManagerTypes().stream()
            .filter(manager -> manager.name().equals(failover.manager()))
            .noneMatch(
                manager -> presets.stream().anyMatch(manager.presetsWithoutFailover()::contains));
  }

  public static boolean isPreset(String faultType) {
    return PRESETS.contains(faultType)
        || EXTENDED_PRESETS.contains(faultType)
        || SITE_PRESETS.contains(faultType)
        || faultType.equals(UPGRADE_PRESET);
  }

  HarnessFault readHarnessFault(Value value) {
    ScheduleReader reader = new ScheduleReader(metRequirements);
    HarnessFault fault =
        value.asRecord(
            fields ->
                new HarnessFault(
                    fields
                        .findValue("at")
                        .filter(offset -> !offset.isWord(ReferenceStep.NAME))
                        .map(this::readOffset)
                        .orElse(null),
                    reader.readHarnessSteps(fields.requireValue("steps", value))));
    sourcedSteps.addAll(reader.getSourcedSteps());
    if (fault.steps().isEmpty()) {
      throw value.createError("has an entry without steps");
    }
    if (fault.at() == null) {
      concurrentHarnessFaults.add(value);
    }
    return fault;
  }

  /** Refuses more rounds than the ledger can hold. */
  static void checkCount(TrialSettings settings, Value count) {
    long maxCount = new RoundSchedule(settings).estimateMaxCount();
    if (settings.fault().count() > maxCount) {
      throw count.createMismatch(
          "at most "
              + maxCount
              + ", because the ledger holds no more rounds of this fault; split them over several trials");
    }
    int clientCount = settings.load().clients();
    if (settings.fault().count() > MAX_CLIENT_ROUNDS / clientCount) {
      throw count.createMismatch(
          "at most "
              + MAX_CLIENT_ROUNDS / clientCount
              + " with load.clients: "
              + clientCount
              + ", because the analysis needs memory for each client in each round; split them over several trials");
    }
  }

  /** Refuses faults that would start after the load or never. */
  void checkOffsets(TrialSettings settings) {
    Duration loadDuration = settings.load().computeDuration();
    offsets.forEach(
        (value, offset) -> {
          if (offset.compareTo(loadDuration) > 0) {
            throw value.createMismatch(
                "an offset within the load, which lasts " + Durations.format(loadDuration));
          }
        });
    if (settings.fault().steps().isEmpty() && !concurrentHarnessFaults.isEmpty()) {
      throw concurrentHarnessFaults
          .get(0)
          .createError(
              "has an entry that starts with the fault, but fault.type is none; give it an offset, such as at: 5s");
    }
  }

  private Duration readOffset(Value value) {
    Duration offset = value.asDuration(Duration.ZERO, Duration.ofDays(7));
    offsets.put(value, offset);
    return offset;
  }

  private FaultSchedule readPreset(String preset, boolean varied, Section section) {
    if (preset.equals(NO_FAULT)) {
      readParameters(preset, name -> false, section);
      return FaultSchedule.of(Json.getMapper().createArrayNode());
    }
    if (SITE_PRESETS.contains(preset) && !hasSites) {
      throw new UsageException("the fault " + preset + " needs conditions.sites");
    }
    PresetTemplate template = new PresetTemplate(preset);
    if (electionNeedsPrimary && needsElectionWithoutPrimary(preset, varied)) {
      throw new UsageException(
          "database.nodes is 2, and a majority of two nodes is both, so the fault "
              + preset
              + " cannot cause a failover; add a node, or set failover.require_quorum to false");
    }
    return readSteps(
        template.createSteps(
            varied, readParameters(preset, template::usesVariable, section), variables));
  }

  /** In a varied switchover the replicas lag, so a primary that takes part wins again. */
  private static boolean needsElectionWithoutPrimary(String preset, boolean varied) {
    return preset.equals("switchover")
        ? varied
        : !RESTARTING_PRESETS.contains(preset) && !preset.equals("empty-disk-restart");
  }

  /** Returns the parameters that are set, and refuses any that the fault does not use. */
  private static Map<String, String> readParameters(
      String faultType, Predicate<String> isUsed, Section section) {
    Map<String, String> parameters = new HashMap<>();
    for (String name : PRESET_PARAMETERS) {
      section
          .findValue(name)
          .ifPresent(
              value -> {
                if (!isUsed.test(name)) {
                  throw value.createError("does not apply to the fault " + faultType);
                }
                parameters.put(name, value.asText().strip());
              });
    }
    return parameters;
  }
}
