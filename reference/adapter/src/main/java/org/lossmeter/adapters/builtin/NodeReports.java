package org.lossmeter.adapters.builtin;

import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.recording.observation.LinearLog;

/** Converts a built-in node's report to the adapter API. A position's offset is a record count. */
public final class NodeReports {
  private NodeReports() {}

  public static NodeStatus convertToStatus(NodeReport report) {
    return new NodeStatus(
        report.node(),
        report.formatProcessIdentity(),
        report.primary(),
        report.term(),
        report.upstream(),
        report.replicaSet(),
        convertPosition(report.received()),
        convertPosition(report.synced()),
        convertPosition(report.applied()),
        report.diskUnverified(),
        !report.caughtUp(),
        new LinearLog(
            new LinearLog.End(report.inherited().epoch(), report.inherited().recordCount())));
  }

  private static Position convertPosition(LogPosition position) {
    return new Position(position.term(), position.recordCount());
  }
}
