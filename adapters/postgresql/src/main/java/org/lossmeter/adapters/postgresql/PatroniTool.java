package org.lossmeter.adapters.postgresql;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.FailoverTool;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.Durations;
import org.lossmeter.common.UsageException;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

/**
 * {@code failover.manager: patroni}: Patroni on each database node, three etcd members, and an
 * HAProxy for each worker.
 */
final class PatroniTool implements FailoverTool {
  static final String PATRONI = "patroni";
  static final String ETCD = "etcd";
  static final String HAPROXY = "haproxy";
  static final String API_PORT = "api";
  static final List<String> ETCD_MEMBERS = List.of("etcd-1", "etcd-2", "etcd-3");

  /** With a {@code retry_timeout} of 1 s, Patroni never acquires the leader lock. */
  private static final int MIN_TTL_SECONDS = 6;

  /** Patroni 4 raises a shorter {@code ttl} to this value, with only a warning. */
  private static final int MIN_ENFORCED_TTL_SECONDS = 20;

  /** Each worker's router needs one of the namespaces' addresses. */
  private static final int MAX_WORKER_COUNT = 200;

  static boolean isSelected(TrialSettings settings) {
    return settings.failover().manager().equals(PATRONI);
  }

  @Override
  public ManagerType getType() {
    // Patroni does not check the leader's disk, and promotes no standby that is too far behind or,
    // in synchronous mode, was not synchronous.
    return new ManagerType(
        PATRONI,
        Duration.ofSeconds(30),
        true,
        Set.of("disk-stall", "replica-disconnect", "replica-lag", "stale-replica-first"));
  }

  @Override
  public void validate(TrialSettings settings) {
    ServerFaults.requireNamespaces(settings);
    Duration ttl = settings.failover().detectionTimeout();
    requireSetting(
        ttl.toNanosPart() == 0 && ttl.toSeconds() >= MIN_TTL_SECONDS,
        "failover.detection_timeout, its ttl, in whole seconds from " + MIN_TTL_SECONDS + "s");
    Duration fallback = settings.replication().resolveRequested().fallbackTimeout();
    requireSetting(
        fallback == null || fallback.compareTo(ttl) >= 0,
        "a replication.fallback_timeout of never or at least its ttl, " + Durations.format(ttl));
    requireSetting(
        fallback == null
            || !PostgresqlFormat.INSTANCE
                .normalizeSettings(settings)
                .containsKey(ServerParameters.SENDER_TIMEOUT),
        "either replication.fallback_timeout or database.settings.wal_sender_timeout, because the first sets the second");
    requireSetting(
        settings.load().workers() <= MAX_WORKER_COUNT,
        "load.workers of at most " + MAX_WORKER_COUNT);
  }

  @Override
  public void checkMachine(TrialSettings settings, LocalConfiguration localConfiguration) {
    ServerPrograms.findTool(ETCD, localConfiguration);
    ServerPrograms.findTool(HAPROXY, localConfiguration);
    String version;
    try {
      version =
          ServerPrograms.runProgram(
              PatroniSetup.createPatroniCommand(localConfiguration, "--version"));
    } catch (IOException e) {
      throw new UsageException(
          "cannot run Patroni in user, PID and mount namespaces: " + e.getMessage(), e);
    }
    requireSetting(
        settings.failover().detectionTimeout().toSeconds() >= MIN_ENFORCED_TTL_SECONDS
            || version.contains("patroni 3.0."),
        "a failover.detection_timeout of at least %ss with %s"
            .formatted(MIN_ENFORCED_TTL_SECONDS, version.strip()));
    requireSetting(
        !version.matches("(?s).*patroni [1-3]\\..*")
            || !PatroniSettings.selectOverrides(settings)
                .path(PatroniSettings.SYNCHRONOUS_MODE)
                .asText()
                .equalsIgnoreCase("quorum"),
        "Patroni 4 for synchronous_mode: quorum; " + version.strip() + " would run it async");
  }

  /** The first node registers the cluster in etcd before it opens its port, so it is the leader. */
  @Override
  public Topology extendTopology(Topology servers, TrialSettings settings) {
    Stream<ProcessSpec> nodes =
        servers.processes().stream()
            .map(
                server ->
                    server
                        .withPorts(List.of(API_PORT))
                        .withStartsAfter(
                            server.number() == 1
                                ? ETCD_MEMBERS
                                : List.of(Role.DATABASE.formatName(1))));
    Stream<ProcessSpec> members =
        ETCD_MEMBERS.stream()
            .map(
                name ->
                    ProcessSpec.of(Role.FAILOVER_MANAGER, ETCD_MEMBERS.indexOf(name) + 1, name)
                        .withKind(ProcessKind.STORE_MEMBER));
    return new Topology(Stream.concat(nodes, members).toList(), List.of())
        .addRouters(settings.load().workers())
        .withPeerDiscovery();
  }

  @Override
  public ManagerClient createClient(AdapterContext context, EventLoopGroup group) {
    return new PatroniClient(context.plan());
  }

  @Override
  public boolean readsConfigurationFile() {
    return true;
  }

  static void checkTimeouts(FailoverSettings failover, PatroniFile file) {
    requireSetting(
        !file.isDynamicSectionDiscarded()
            || failover.detectionTimeout().toSeconds() == file.ttlSeconds(),
        "its default ttl as failover.detection_timeout; " + file.formatModeOrigin());
    // The default derives from failover.detection_timeout, which an inspection may have yet to
    // resolve.
    long reactionSeconds = file.ttlSeconds() + file.loopSeconds();
    requireSetting(
        failover.detectionTimeout().toSeconds() != file.ttlSeconds()
            || failover.settleTime().toSeconds() >= reactionSeconds,
        "a failover.settle_time of at least "
            + reactionSeconds
            + "s, the ttl and loop_wait of patroni.yml");
  }

  private static void requireSetting(boolean met, String requirement) {
    if (!met) {
      throw new UsageException("failover.manager: patroni needs " + requirement);
    }
  }
}
