package org.lossmeter.database.server;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.protocol.Command;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.database.replication.PrimaryRole;
import org.lossmeter.network.Resp;
import org.lossmeter.network.SendBuffer;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** The commands that report or change a node's role. */
final class RoleCommands {
  private final DatabaseNode node;
  private final AttemptPlan plan;
  private final List<String> nodeNames;

  RoleCommands(DatabaseNode node, AttemptPlan plan) {
    this.node = node;
    this.plan = plan;
    this.nodeNames = plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
  }

  /** Executes {@code command} and replies with the resulting {@link NodeReport} as JSON. */
  void executeAdminCommand(Command command, ByteSlices request, SendBuffer output)
      throws IOException {
    switch (command) {
      case FENCE -> node.fence(Arguments.parseLong(request, 1));
      case PROMOTE ->
          node.promote(
              Arguments.parseLong(request, 1),
              IntStream.range(3, request.getCount())
                  .mapToObj(index -> Arguments.parseChoice(request, index, nodeNames))
                  .toList(),
              Arguments.parseBoolean(request, 2));
      case REPOINT ->
          node.repoint(
              Arguments.parseLong(request, 1), Arguments.parseChoice(request, 2, nodeNames));
      case ADDREPLICA ->
          node.addReplica(
              Arguments.parseLong(request, 1), Arguments.parseChoice(request, 2, nodeNames));
      case STALLAPPLY -> node.setApplyStalled(Arguments.parseBoolean(request, 1));
      default -> {}
    }
    Resp.writeBulk(output, node.createReport().encodeJson());
  }

  /** Replies in the form of Redis's {@code ROLE}. Offsets are record counts. */
  void writeRole(SendBuffer output) {
    NodeReport report = node.createReport();
    if (report.primary()) {
      Resp.writeArrayHeader(output, 3);
      Resp.writeBulk(output, "master");
      Resp.writeInteger(output, report.received().recordCount());
      Resp.writeArrayHeader(output, 0);
      return;
    }
    Endpoint upstream =
        report.upstream() == null ? null : plan.getProcess(report.upstream()).address();
    Resp.writeArrayHeader(output, 5);
    Resp.writeBulk(output, "slave");
    Resp.writeBulk(output, upstream == null ? "" : upstream.host());
    Resp.writeInteger(output, upstream == null ? 0 : upstream.port());
    Resp.writeBulk(output, report.connectedPeers().isEmpty() ? "connect" : "connected");
    Resp.writeInteger(output, report.received().recordCount());
  }

  void writeInfo(SendBuffer output) {
    PrimaryRole primary = node.getPrimaryRole();
    NodeReport report = node.createReport();
    Resp.writeBulk(
        output,
        String.join(
            "\r\n",
            "# Replication",
            "role:" + (report.primary() ? "master" : "slave"),
            "node:" + report.node(),
            "run_id:" + report.formatProcessIdentity(),
            "term:" + report.term(),
            "upstream:" + Objects.toString(report.upstream(), ""),
            "replica_set:" + String.join(",", report.replicaSet()),
            "connected_peers:" + String.join(",", report.connectedPeers()),
            "effective_mode:" + report.effectiveMode().getLabel(),
            "awaits_replica:" + (primary != null && primary.isAwaitingReplica() ? 1 : 0),
            "received_records:" + report.received().recordCount(),
            "synced_records:" + report.synced().recordCount(),
            "applied_records:" + report.applied().recordCount(),
            "",
            "# Keyspace",
            "db0:keys=" + node.getState().getKeyCount(),
            ""));
  }
}
