package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.topology.Link;

/**
 * Everything that the processes of one attempt must agree on.
 *
 * @param formerControllerAgents the agent that each move took the controller from, in order
 * @param controllerSilenceMillis for how long the last of those had been silent at the move
 * @param formerLedgerNodes the ledger node that each replacement took out, in order
 * @param managerPassword guards a failover tool's API that can run programs. Unlike {@code token},
 *     it is not given to the user.
 */
@RecordBuilder
public record AttemptPlan(
    String attemptId,
    String token,
    Map<String, String> labels,
    TrialSettings settings,
    List<ProcessPlan> processes,
    List<ProxyPlan> proxies,
    int controllerGeneration,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Endpoint> formerControllerAgents,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long controllerSilenceMillis,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<ProcessPlan> formerLedgerNodes,
    @Nullable ServerCertificate certificate,
    String managerPassword)
    implements AttemptPlanBuilder.With {
  /** Creates a plan without a certificate, and with a random {@code managerPassword}. */
  public AttemptPlan(
      String attemptId,
      String token,
      Map<String, String> labels,
      TrialSettings settings,
      List<ProcessPlan> processes,
      List<ProxyPlan> proxies,
      int controllerGeneration) {
    this(
        attemptId,
        token,
        labels,
        settings,
        processes,
        proxies,
        controllerGeneration,
        List.of(),
        0,
        List.of(),
        null,
        UUID.randomUUID().toString());
  }

  /** Omits the secrets, which must not reach a log. */
  @Override
  public String toString() {
    return "AttemptPlan[attemptId="
        + attemptId
        + ", controllerGeneration="
        + controllerGeneration
        + "]";
  }

  public ProcessPlan getProcess(String name) {
    return processes.stream()
        .filter(process -> process.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("attempt " + attemptId + " has no process " + name));
  }

  public List<ProcessPlan> getProcesses(Role role) {
    return processes.stream().filter(process -> process.role() == role).toList();
  }

  @JsonIgnore
  public List<Endpoint> getAgents() {
    return processes.stream().map(ProcessPlan::agent).distinct().toList();
  }

  /** Returns this plan with the ledger node {@code name} at {@code address} on {@code agent}. */
  public AttemptPlan replaceLedgerNode(String name, Endpoint agent, Endpoint address) {
    ProcessPlan former = getProcess(name);
    List<ProcessPlan> replaced = new ArrayList<>(processes);
    replaced.set(
        processes.indexOf(former),
        new ProcessPlan(name, former.role(), former.number(), agent, address));
    return withProcesses(replaced)
        .withFormerLedgerNodes(
            Stream.concat(formerLedgerNodes.stream(), Stream.of(former)).toList());
  }

  public int countReplacements(String name) {
    return (int) formerLedgerNodes.stream().filter(node -> node.name().equals(name)).count();
  }

  /** Returns a number that every move of the controller and every replacement raises. */
  public int computeRevision() {
    return controllerGeneration + formerLedgerNodes.size();
  }

  /**
   * Returns whether this plan and {@code earlier} may both be in force. Otherwise two coordinators
   * have changed the ledger independently, and two of its processes could get one start number.
   */
  public boolean isCompatibleWith(AttemptPlan earlier) {
    return listAllLedgerNodes().containsAll(earlier.listAllLedgerNodes())
        && (formerLedgerNodes.equals(earlier.formerLedgerNodes)
            || controllerGeneration >= earlier.controllerGeneration);
  }

  private List<ProcessPlan> listAllLedgerNodes() {
    return Stream.concat(formerLedgerNodes.stream(), getProcesses(Role.LEDGER).stream()).toList();
  }

  /** Returns this plan with the nodes of {@code cluster} as its database nodes, and no proxies. */
  public AttemptPlan attachCluster(AttachedCluster cluster) {
    return attachNodes(cluster.nodes());
  }

  /** Like {@link #attachCluster}, for a caller that knows only the addresses. */
  public AttemptPlan attachNodes(List<Endpoint> nodes) {
    List<ProcessPlan> attached = new ArrayList<>(processes);
    attached.replaceAll(
        process ->
            process.role() != Role.DATABASE
                ? process
                : new ProcessPlan(
                    process.name(),
                    process.role(),
                    process.number(),
                    process.agent(),
                    nodes.get(process.number() - 1)));
    return with().processes(attached).proxies(List.of()).build();
  }

  /** Returns the process that {@code from} reaches at {@code address}, or null if there is none. */
  public @Nullable String findRouteTarget(String from, String address) {
    return processes.stream()
        .map(ProcessPlan::name)
        .filter(to -> resolveRoute(from, to).toString().equals(address))
        .findFirst()
        .orElse(null);
  }

  /** Returns the address that {@code from} dials to reach the main port of {@code to}. */
  public Endpoint resolveRoute(String from, String to) {
    return resolveRoute(from, to, Link.MAIN_PORT);
  }

  public Endpoint resolveRoute(String from, String to, String port) {
    return proxies.stream()
        .filter(
            proxy ->
                proxy.from().equals(from) && proxy.to().equals(to) && proxy.port().equals(port))
        .map(ProxyPlan::address)
        .findFirst()
        .orElseGet(() -> getProcess(to).resolvePort(port));
  }

  /**
   * Returns the address at which the emulated link from the process {@code from} ends: the {@link
   * ProxyPlan#isIngress ingress proxy} of {@code to} if that applies, and otherwise its port.
   */
  public Endpoint resolveLinkEnd(String from, String to, String port) {
    ProcessPlan sender = getProcess(from);
    if (sender.agent().equals(getProcess(to).agent())) {
      return getProcess(to).resolvePort(port);
    }
    return resolveRoute(
        sender.role() == Role.WORKER ? ProxyPlan.REMOTE_CLIENTS : ProxyPlan.formatIngressName(from),
        to,
        port);
  }
}
