package org.lossmeter.settings.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.lang3.ObjectUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Conditions;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.LedgerSettings;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.LoadStage;
import org.lossmeter.settings.NetworkMode;
import org.lossmeter.settings.PayloadSize;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.PromotionPolicy;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TimeoutAction;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.WorkloadType;
import org.lossmeter.settings.topology.DatabaseType;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/** The names, defaults and limits of all trial settings. */
public final class TrialReader {
  private static final int MAX_LIST_SIZE = 1_000;
  private static final int FULL_LOAD_CORES = 8;
  private static final int MAX_WRITES_PER_COMMIT = 10_000;
  private static final int MAX_RATE = 10_000_000;

  /** The default {@code load.max_rate}, as a multiple of the default numeric rate. */
  private static final int SATURATION_FACTOR = 4;

  private static final int MAX_PAYLOAD_BYTES = 16_384;

  private TrialReader() {}

  /** The default load is sized for {@code cores}. */
  public static TrialSettings readSettings(
      SettingsLayer layer, int cores, long defaultSeed, ReplicationResolver resolver) {
    TrialSettings stated = readWithReplication(layer, cores, defaultSeed, null);
    ReplicationResolver.Resolution resolution = resolver.resolveReplication(stated);
    TrialSettings resolved = applyResolution(layer, cores, defaultSeed, stated, resolution);
    TrialSettings observed =
        resolved
            .withDatabase(resolved.database().withObserved(resolution))
            .withFailover(resolved.failover().withDefinition(resolution.tool()));
    if (!observed.failover().equals(stated.failover())) {
      // The first inspection could not check the timeouts and processes that derive from its own
      // result.
      resolver.resolveReplication(observed);
    }
    return observed;
  }

  private static TrialSettings applyResolution(
      SettingsLayer layer,
      int cores,
      long defaultSeed,
      TrialSettings stated,
      ReplicationResolver.Resolution resolution) {
    Duration detection = resolution.detectionTimeout();
    if (resolution.replication().equals(stated.replication())
        && detection == null
        && stated.failover().deadline().compareTo(stated.failover().detectionTimeout()) > 0) {
      return stated;
    }
    ReplicationReader.checkStatedValues(layer, stated, resolution);
    SettingsLayer defaults =
        detection == null
            ? SettingsLayer.EMPTY
            : SettingsLayer.parseOverrides(
                List.of("failover.detection_timeout=" + Durations.format(detection)));
    // Presets and other defaults depend on the resolved values.
    return readWithReplication(
        defaults.applyLayer(layer), cores, defaultSeed, resolution.replication());
  }

  private static TrialSettings readWithReplication(
      SettingsLayer layer, int cores, long defaultSeed, @Nullable ReplicationSettings observed) {
    return readWithNetwork(layer, cores, defaultSeed, observed, NetworkMode.PROXY);
  }

  /** A topology can change the default network, on which the presets depend. */
  private static TrialSettings readWithNetwork(
      SettingsLayer layer,
      int cores,
      long defaultSeed,
      @Nullable ReplicationSettings observed,
      NetworkMode defaultNetwork) {
    Section section = layer.toSection();

    DatabaseSettings database = readDatabase(section);
    checkServerSettings(section, database);
    ReplicationSettings replication =
        Objects.requireNonNullElse(observed, ReplicationReader.readReplication(section, database));
    LoadSettings load = readLoad(section, cores, database, replication);
    FailoverSettings failover =
        readFailover(section, database, observed == null && database.configuration() != null);
    Conditions conditions = ConditionsReader.readConditions(section, defaultNetwork);
    FaultReader faultReader = new FaultReader(database, replication, failover, load, conditions);
    TrialSettings settings =
        new TrialSettings(
            section
                .findValue("seed")
                .map(seed -> seed.asLong(Long.MIN_VALUE, Long.MAX_VALUE))
                .orElse(defaultSeed),
            database,
            replication,
            failover,
            readLedger(section),
            load,
            faultReader.readFault(section),
            section.getList("harness_faults", MAX_LIST_SIZE, faultReader::readHarnessFault),
            conditions,
            section.getChoice("placement", PlacementMode.AUTO));
    if (defaultNetwork == NetworkMode.PROXY && settings.describeTopology().discoversPeers()) {
      return readWithNetwork(layer, cores, defaultSeed, observed, NetworkMode.NAMESPACE);
    }
    section.refuseUnknownNames();
    ConditionsReader.checkConditions(section, settings);
    checkAttachment(section, settings);
    checkBinaries(section, settings);
    faultReader.checkOffsets(settings);
    section.findValue("fault.count").ifPresent(count -> FaultReader.checkCount(settings, count));
    new StepValidator(settings, faultReader.getSourcedSteps()).checkSteps();
    return section.findValue("load.workers").isEmpty() && SingleWorker.isSufficient(settings)
        ? settings.withLoad(load.withWorkers(1))
        : settings;
  }

  private static DatabaseSettings readDatabase(Section section) {
    // Recorded settings contain these observations. The resolver repeats them.
    section.ignoreNames("database.sizes", "database.unread_files");
    return new DatabaseSettings(
        section
            .findValue("database.type")
            .map(TrialReader::readDatabaseType)
            .orElse(DatabaseSettings.DEFAULT_TYPE),
        section.getInt("database.nodes", 3, DatabaseSettings.MIN_NODES, DatabaseSettings.MAX_NODES),
        section.getTexts("database.settings"),
        section.getDecimal("database.calibration_loss", 0, 0.1),
        section.getDuration("database.group_commit_interval", "20ms", "0s", "1s"),
        section
            .findValue("database.log_retention_bytes")
            .map(value -> value.asLong(0, Long.MAX_VALUE))
            .orElse(null),
        section.findValue("database.cluster").map(Value::asText).orElse(null),
        section.findValue("database.endpoint").map(Value::asText).orElse(null),
        section.getBoolean("database.tls", false),
        section.findValue("database.configuration").map(Value::asName).orElse(null),
        section.getList("database.binaries", DatabaseSettings.MAX_NODES, Value::asName),
        section.findValue("database.upgrade_binaries").map(Value::asName).orElse(null),
        /* sizes= */ null,
        /* unreadFiles= */ null);
  }

  private static String readDatabaseType(Value value) {
    List<String> types = DatabaseType.listTypes();
    if (!types.isEmpty() && !types.contains(value.asLabel())) {
      throw value.createMismatch("one of " + String.join(", ", types));
    }
    return value.asLabel();
  }

  /** Names every refused entry of {@code database.settings} in one error. */
  private static void checkServerSettings(Section section, DatabaseSettings database) {
    List<String> errors = new ArrayList<>();
    database
        .settings()
        .forEach(
            (name, text) -> {
              Value value = section.findValue("database.settings." + name).orElseThrow();
              database
                  .resolveType()
                  .findSettingProblem(name, text)
                  .ifPresent(problem -> errors.add(value.createError(problem).getMessage()));
            });
    UsageException.throwIfAny(errors);
  }

  private static void checkBinaries(Section section, TrialSettings settings) {
    DatabaseSettings database = settings.database();
    Set<String> names = new HashSet<>(database.binaries());
    if (database.binaries().size() > 1 && database.binaries().size() != database.nodes()) {
      refuseValues(
          section,
          "must have one name, or one for each of the " + database.nodes() + " nodes",
          "database.binaries");
    }
    if (names.isEmpty()) {
      refuseValues(
          section,
          "needs database.binaries, the version to upgrade from",
          "database.upgrade_binaries");
    }
    Optional.ofNullable(database.upgradeBinaries()).ifPresent(names::add);
    if (names.size() > 1 && names.contains(database.type())) {
      refuseValues(
          section,
          "needs names other than database.type for several versions",
          "database.binaries");
    }
    if (settings.fault().type().equals(FaultReader.UPGRADE_PRESET)
        && database.upgradeBinaries() == null) {
      throw new UsageException(
          "the fault " + FaultReader.UPGRADE_PRESET + " needs database.upgrade_binaries");
    }
    if (settings.findUpgradeBinaries().isPresent() && settings.fault().count() > 1) {
      refuseValues(
          section,
          "must be 1 in an upgrade, because no restore downgrades a node; raise repeats instead",
          "fault.count");
    }
  }

  private static void checkAttachment(Section section, TrialSettings settings) {
    if (settings.database().cluster() == null) {
      refuseValues(section, "needs database.cluster", "database.endpoint");
      return;
    }
    Value cluster = section.findValue("database.cluster").orElseThrow();
    if (!settings.failover().hasExternalManager()) {
      throw cluster.createError(
          "needs failover.manager: external, because lossmeter changes no role in an attached cluster");
    }
    if (Objects.equals(settings.fault().varied(), true)) {
      throw cluster.createError(
          "excludes fault.varied, because hooks cannot keep the timing of the varied steps");
    }
    refuseValues(
        section, "excludes database.cluster", "database.configuration", "database.binaries");
    if (!settings.database().settings().isEmpty()) {
      throw cluster.createError(
          "excludes database.settings, because lossmeter does not configure an attached cluster");
    }
  }

  private static void refuseValues(Section section, String problem, String... names) {
    for (String name : names) {
      Optional<Value> value = section.findValue(name);
      if (value.isPresent()) {
        throw value.get().createError(problem);
      }
    }
  }

  private static ManagerType readManager(Section section, DatabaseSettings database) {
    List<ManagerType> managers = database.resolveType().listManagerTypes();
    Optional<Value> value = section.findValue("failover.manager");
    Optional<Value> tool = section.findValue("failover.tool");
    boolean statesCommand =
        value.filter(name -> name.isWord(ManagerType.COMMAND.name())).isPresent();
    if (tool.isPresent()) {
      if (!managers.contains(ManagerType.COMMAND)) {
        throw tool.get().createError("is not supported for database.type " + database.type());
      }
      if (value.isPresent() && !statesCommand) {
        throw tool.get().createError("needs failover.manager: command");
      }
      return ManagerType.COMMAND;
    }
    if (statesCommand && managers.contains(ManagerType.COMMAND)) {
      throw value
          .get()
          .createError(
              "is command, which needs failover.tool, the name of an entry in failover_tools");
    }
    if (value.isPresent()) {
      return managers.stream()
          .filter(manager -> manager.name().equals(value.get().asLabel()))
          .findFirst()
          .orElseThrow(
              () ->
                  value
                      .get()
                      .createMismatch(
                          managers.stream()
                              .map(ManagerType::name)
                              .collect(
                                  Collectors.joining(
                                      ", ", "one of ", " for database.type " + database.type()))));
    }
    if (database.cluster() != null) {
      return ManagerType.EXTERNAL;
    }
    return managers.contains(ManagerType.BUILTIN) ? ManagerType.BUILTIN : managers.get(0);
  }

  /** If {@code provisional}, the failover tool's file may still set the detection timeout. */
  private static FailoverSettings readFailover(
      Section section, DatabaseSettings database, boolean provisional) {
    ManagerType manager = readManager(section, database);
    Optional<Duration> givenDeadline = section.findDuration("failover.deadline", "1s", "1h");
    Duration defaultDetection =
        (manager.equals(ManagerType.EXTERNAL) || manager.equals(ManagerType.COMMAND))
            ? givenDeadline
                .filter(limit -> limit.compareTo(manager.detectionTimeout()) <= 0)
                .map(limit -> limit.dividedBy(2))
                .orElse(manager.detectionTimeout())
            : manager.detectionTimeout();
    Duration detection =
        section.findDuration("failover.detection_timeout", "200ms", "10m").orElse(defaultDetection);
    Duration deadline =
        givenDeadline.orElse(
            ObjectUtils.max(Duration.ofSeconds(30), detection.multipliedBy(3))
                .plusSeconds(
                    FailoverSettings.estimateLinkTime(
                            ConditionsReader.readConditions(section, NetworkMode.PROXY)
                                .computeMaxLatency())
                        .toSeconds()));
    if (!provisional && deadline.compareTo(detection) <= 0) {
      throw section
          .findValue("failover.deadline")
          .orElseThrow()
          .createMismatch(
              "more than failover.detection_timeout, which is " + Durations.format(detection));
    }
    // Recorded settings contain this observation. The resolver repeats it.
    section.ignoreNames("failover.definition");
    boolean hasFault =
        section.findValue("fault.type").filter(type -> type.isWord("none")).isEmpty();
    return new FailoverSettings(
        manager.name(),
        section.getChoice("failover.promotion", PromotionPolicy.MOST_RECEIVED),
        section.getBoolean("failover.apply_backlog", true),
        section.getBoolean("failover.require_quorum", true),
        section.getBoolean("failover.restart_as_primary", false),
        section.getBoolean("failover.toggle_semi_sync", false),
        detection,
        deadline,
        section
            .findDuration("failover.settle_time", "100ms", "1h")
            .map(
                settleTime ->
                    hasFault ? FailoverSettings.raiseSettleTime(settleTime, detection) : settleTime)
            .orElse(FailoverSettings.raiseSettleTime(Duration.ZERO, detection)),
        section.findValue("failover.tool").map(Value::asName).orElse(null),
        /* definition= */ null);
  }

  private static LedgerSettings readLedger(Section section) {
    int nodeCount = section.getInt("ledger.nodes", 3, 3, 5);
    if (nodeCount == 4) {
      throw section.findValue("ledger.nodes").orElseThrow().createMismatch("3 or 5");
    }
    return new LedgerSettings(
        nodeCount,
        section.getDuration("ledger.quorum_timeout", "2s", "500ms", "10m"),
        section.getDuration("ledger.batch_interval", "15ms", "1ms", "100ms"),
        section.getDuration("ledger.reservation", "1s", "200ms", "1m"));
  }

  private static LoadSettings readLoad(
      Section section, int cores, DatabaseSettings database, ReplicationSettings replication) {
    List<Value> lengths =
        SettingsLayer.LOAD_LENGTHS.stream()
            .sorted()
            .flatMap(name -> section.findValue(name).stream())
            // Recorded settings have an empty list of stages beside their duration.
            .filter(length -> !(length.isEmptySequence() && length.name().equals("load.stages")))
            .toList();
    if (lengths.size() > 1) {
      throw lengths.get(1).createError("cannot be combined with " + lengths.get(0).name());
    }
    boolean fullLoad = cores >= FULL_LOAD_CORES;
    int clients = section.getInt("load.clients", fullLoad ? 400 : 20 * cores, 1, 100_000);
    Optional<Value> rateValue = section.findValue("load.rate");
    boolean saturates = rateValue.filter(value -> value.isWord("saturate")).isPresent();
    Optional<Value> fixedRate = rateValue.filter(value -> !saturates && !value.isWord("auto"));
    int defaultRate = fullLoad ? 60_000 : 1_500 * cores;
    int maxRate =
        section.getInt(
            "load.max_rate", saturates ? SATURATION_FACTOR * defaultRate : 0, 1, MAX_RATE);
    int rate =
        fixedRate
            .map(value -> value.asInt(1, MAX_RATE))
            .orElse(maxRate > 0 ? Math.min(maxRate, defaultRate) : defaultRate);
    List<LoadStage> stages =
        section.getList("load.stages", MAX_LIST_SIZE, stage -> readStage(stage, rate));

    if (rateValue.isPresent() && fixedRate.isEmpty() && !stages.isEmpty()) {
      throw rateValue.get().createMismatch("a number, because load.stages sets the rates");
    }
    // Recorded settings have load.auto_rate, with its upper limit in load.rate.
    boolean autoRate =
        section.getBoolean(
                "load.auto_rate",
                fixedRate.isEmpty()
                    && (rateValue.isPresent() || !database.resolveType().sustainsDefaultRate()))
            && stages.isEmpty();
    // One worker thread sustains well over 30,000 writes/s.
    long peakRate = stages.stream().mapToLong(LoadStage::rate).max().orElse(rate);
    int defaultWorkers =
        (int) Math.min(clients, Math.max(2, Math.min(8, Math.max(maxRate, peakRate) / 30_000)));
    if (maxRate < peakRate) {
      refuseValues(
          section,
          "must be at least the scheduled rate of " + peakRate + " writes/s",
          "load.max_rate");
    }
    boolean transactional = database.resolveType().hasTransactions();
    if (!transactional) {
      refuseValues(
          section,
          "needs a database.type with SQL transactions",
          "load.writes_per_commit",
          "load.workload",
          "load.sql",
          "load.application",
          "load.retries");
    }
    WorkloadType workload = section.getChoice("load.workload", WorkloadType.APPEND);
    if (workload != WorkloadType.TRANSFER) {
      refuseValues(section, "needs load.workload: transfer", "load.accounts");
    }
    String application = section.findValue("load.application").map(Value::asName).orElse(null);
    if (application == null) {
      refuseValues(
          section, "needs load.application", "load.application_clients", "load.application_rate");
    }
    int retries = section.getInt("load.retries", 0, 0, 100);
    boolean needsBatches =
        !autoRate
            && peakRate > database.resolveType().getMaxUnbatchedRate(replication)
            && workload == WorkloadType.APPEND
            && retries == 0
            && section.findValue("load.sql").isEmpty();
    int writesPerCommit =
        section.getInt(
            "load.writes_per_commit",
            needsBatches ? MAX_WRITES_PER_COMMIT : 1,
            1,
            MAX_WRITES_PER_COMMIT);
    if (writesPerCommit > 1 && retries > 0) {
      refuseValues(section, "needs load.writes_per_commit: 1", "load.retries");
    }
    return new LoadSettings(
        clients,
        section.getInt("load.workers", defaultWorkers, 1, Math.min(clients, 1_000)),
        rate,
        autoRate,
        maxRate,
        lengths.isEmpty()
            ? Duration.ofSeconds(20)
            : section.findDuration("load.duration", "100ms", "168h").orElse(null),
        section
            .findValue("load.writes")
            .map(writes -> writes.asLong(1, rate * Duration.ofDays(7).toSeconds()))
            .orElse(null),
        stages,
        section.getDuration("load.timeout", "5s", "50ms", "10m"),
        section
            .findValue("load.on_timeout")
            .map(action -> action.asChoice(TimeoutAction.values()))
            .orElse(null),
        section.getInt("load.keys", 100_000, 1, 100_000_000),
        section.getDecimal("load.key_skew", 0.99, 10),
        // One commit at a time limits the busiest client, and with it the whole load.
        section.getDecimal("load.client_skew", transactional && writesPerCommit == 1 ? 0 : 0.8, 10),
        readPayloadSizes(section),
        section.getInt("load.clients_per_connection", 1, 1, 100_000),
        section.findValue("load.tap").map(Value::asEndpoint).orElse(null),
        transactional ? writesPerCommit : null,
        transactional ? workload : null,
        workload == WorkloadType.TRANSFER
            ? section.getInt("load.accounts", 10_000, 2, 1_000_000)
            : 0,
        section.findValue("load.sql").map(Value::asText).orElse(null),
        retries,
        section.getBoolean("load.wait_for_fsync", false),
        application,
        application == null ? 0 : section.getInt("load.application_clients", 8, 1, 1_000),
        application == null ? 0 : section.getInt("load.application_rate", 100, 1, 20_000));
  }

  private static LoadStage readStage(Value stage, int defaultRate) {
    return stage.asRecord(
        fields ->
            new LoadStage(
                fields
                    .requireValue("duration", stage)
                    .asDuration(Duration.ofMillis(1), Duration.ofDays(7)),
                fields.getInt("rate", defaultRate, 1, MAX_RATE)));
  }

  private static List<PayloadSize> readPayloadSizes(Section section) {
    Optional<Value> mix = section.findValue("load.payload_bytes");
    List<PayloadSize> sizes =
        mix.map(value -> value.asList(MAX_LIST_SIZE, TrialReader::readPayloadSize))
            .orElse(List.of(new PayloadSize(8, 1)));
    if (sizes.stream().noneMatch(size -> size.weight() > 0)) {
      throw mix.orElseThrow().createError("needs a size with a weight above 0");
    }
    return sizes;
  }

  private static PayloadSize readPayloadSize(Value size) {
    if (!size.isMapping()) {
      return new PayloadSize(size.asInt(0, MAX_PAYLOAD_BYTES), 1);
    }
    return size.asRecord(
        fields ->
            new PayloadSize(
                fields.requireValue("bytes", size).asInt(0, MAX_PAYLOAD_BYTES),
                fields.getDecimal("weight", 1, 1e9)));
  }
}
