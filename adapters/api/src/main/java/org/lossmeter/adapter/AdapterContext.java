package org.lossmeter.adapter;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.process.EventLog;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.Link;

/**
 * What an adapter needs to reach the nodes. Connections made through {@code dialer} obey link
 * faults.
 *
 * @param eventLog null in a process that records no events
 */
public record AdapterContext(
    AttemptPlan plan,
    Dialer dialer,
    LocalConfiguration localConfiguration,
    @Nullable EventLog eventLog) {
  public AdapterContext {
    localConfiguration = localConfiguration.selectBinaries(plan.settings());
  }

  public AdapterContext(AttemptPlan plan, Dialer dialer, LocalConfiguration localConfiguration) {
    this(plan, dialer, localConfiguration, null);
  }

  public static AdapterContext of(ProcessContext process) {
    String file = process.getConfiguration().localConfigurationFile();
    return new AdapterContext(
        process.getPlan(),
        process.getDialer(),
        LocalConfiguration.load(file == null ? null : Path.of(file)),
        process.getEventLog());
  }

  /**
   * Returns a context that reaches the nodes of {@code database.cluster} before an attempt exists.
   * The caller closes its dialer.
   */
  public static AdapterContext ofAttachedCluster(
      TrialSettings settings, LocalConfiguration localConfiguration) {
    Endpoint unused = new Endpoint("127.0.0.1", 0);
    List<ProcessPlan> processes =
        settings.listProcesses().stream()
            .map(process -> ProcessPlan.of(process, unused, () -> unused))
            .toList();
    AttemptPlan plan =
        new AttemptPlan("inspection", "", Map.of(), settings, processes, List.of(), 0)
            .attachCluster(localConfiguration.findCluster(settings).orElseThrow());
    return new AdapterContext(
        plan, new Dialer(plan, processes.get(0).name(), new LinkTable()), localConfiguration);
  }

  /**
   * Returns the attached cluster's account, or {@code defaultLogin} for servers that lossmeter
   * started.
   *
   * @throws org.lossmeter.common.UsageException if the password file is unreadable
   */
  public DatabaseLogin resolveLogin(DatabaseLogin defaultLogin) {
    return localConfiguration
        .findCluster(plan.settings())
        .map(
            cluster ->
                new DatabaseLogin(
                    Objects.requireNonNullElse(cluster.user(), defaultLogin.user()),
                    cluster.readPassword()))
        .orElse(defaultLogin);
  }

  /**
   * Returns the context of the load, in which {@code database.endpoint} replaces each node's
   * address.
   */
  public AdapterContext routeLoad() {
    Optional<Endpoint> endpoint =
        localConfiguration
            .findCluster(plan.settings())
            .flatMap(cluster -> cluster.findEndpoint(plan.settings().database()));
    if (endpoint.isEmpty()) {
      return this;
    }
    AttemptPlan routed =
        plan.attachNodes(Collections.nCopies(plan.settings().database().nodes(), endpoint.get()));
    return new AdapterContext(
        routed,
        new Dialer(routed, dialer.getSelfName(), new LinkTable()),
        localConfiguration,
        eventLog);
  }

  /** Records an event that may explain a loss. */
  public void recordEvent(String kind, String node, Map<String, String> details) {
    if (eventLog != null) {
      eventLog.record(kind, node, details);
    }
  }

  /**
   * Returns the address at which a blocking driver reaches {@code node}. Link rules act in the
   * agent's proxy if the route has one, and otherwise in the dialer.
   */
  public Endpoint resolveEndpoint(String node) {
    return resolveEndpoint(new Link(node));
  }

  /** Like {@link #resolveEndpoint}, for the {@link Link#ADMIN_PORT} if {@code node} has one. */
  public Endpoint resolveAdminEndpoint(String node) {
    return resolveEndpoint(new Link(node, plan.getProcess(node).selectAdminPort()));
  }

  private Endpoint resolveEndpoint(Link link) {
    Endpoint route = plan.resolveRoute(dialer.getSelfName(), link.target(), link.port());
    return route.equals(plan.getProcess(link.target()).resolvePort(link.port()))
        ? dialer.openLocalEndpoint(link)
        : route;
  }
}
