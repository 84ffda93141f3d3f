package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.util.List;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.Link;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

/** The adapter for {@code database.type: mariadb}. */
public final class MariadbAdapter extends MysqlFamilyAdapter {
  public MariadbAdapter() {
    super(new MariadbFlavor());
  }

  @Override
  public void validate(TrialSettings settings) {
    super.validate(settings);
    validateWaitCount(settings);
  }

  /**
   * A commit that waits for a replica blocks its group of a thread pool, and every session in that
   * group. The sessions of {@code extra_port} have their own threads.
   */
  @Override
  public Topology describeTopology(TrialSettings settings) {
    Topology topology = super.describeTopology(settings);
    if (settings.database().resolveSizes().threadPoolSize() == 0) {
      return topology;
    }
    return new Topology(
        topology.processes().stream().map(MariadbAdapter::addAdminPort).toList(),
        topology.clientEndpoints(),
        topology.discoversPeers());
  }

  /** Apart from the servers, only the built-in manager has links. */
  private static ProcessSpec addAdminPort(ProcessSpec process) {
    return process.role() == Role.DATABASE
        ? process.withPorts(List.of(Link.ADMIN_PORT))
        : process.withLinks(
            process.links().stream()
                .map(link -> new Link(link.target(), Link.ADMIN_PORT))
                .toList());
  }

  /** The inspection precedes {@link #validate}, and would refuse an option that no user set. */
  @Override
  public ConfigurationInspection inspectConfiguration(
      TrialSettings settings, LocalConfiguration localConfiguration) throws IOException {
    validateWaitCount(settings);
    return super.inspectConfiguration(settings, localConfiguration);
  }

  private void validateWaitCount(TrialSettings settings) {
    ReplicationSettings requested = settings.replication().resolveRequested();
    if (requested.mode() == ReplicationMode.SYNC || requested.waitCount() != null) {
      throw createRefusal(
          requested.waitCount() == null ? "replication.mode sync" : "replication.wait_count",
          "a commit waits for at most one replica");
    }
  }
}
