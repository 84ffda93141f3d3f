package org.lossmeter.database.replication;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.settings.ReplicationMode;

/**
 * A node's answer to {@code STATUS} and {@code FENCE}.
 *
 * @param caughtUp false from an empty or corrupt disk until the node has copied a primary's log
 * @param diskUnverified true until this process has copied a primary's log or become primary
 * @param logApplied whether the state holds the whole log, except a primary's own writes that await
 *     a replica
 * @param backlogApplied whether the node is primary and has applied the log from before its
 *     promotion
 * @param upstream the primary that this node replicates from
 * @param replicaSet the term's replica set; on a replica, empty until it has reached its upstream
 * @param connectedPeers the nodes with which replication is established
 * @param effectiveMode the configured mode, or async after a fallback
 * @param inherited the end of the log without what this process wrote as primary of this term
 */
public record NodeReport(
    String node,
    int incarnation,
    boolean primary,
    long term,
    boolean caughtUp,
    boolean diskUnverified,
    boolean logApplied,
    boolean backlogApplied,
    @Nullable String upstream,
    List<String> replicaSet,
    List<String> connectedPeers,
    ReplicationMode effectiveMode,
    LogPosition received,
    LogPosition synced,
    LogPosition applied,
    LogPosition inherited) {
  public String formatProcessIdentity() {
    return node + "." + incarnation;
  }

  /**
   * Returns the bytes of {@link Json#toBytes}. A node is polled many times per second from its
   * start on, when the mapper's reflection would still run in the interpreter.
   */
  public byte[] encodeJson() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.getMapper().getFactory().createGenerator(bytes)) {
      json.writeStartObject();
      json.writeStringField("node", node);
      json.writeNumberField("incarnation", incarnation);
      json.writeBooleanField("primary", primary);
      json.writeNumberField("term", term);
      json.writeBooleanField("caught_up", caughtUp);
      json.writeBooleanField("disk_unverified", diskUnverified);
      json.writeBooleanField("log_applied", logApplied);
      json.writeBooleanField("backlog_applied", backlogApplied);
      if (upstream != null) {
        json.writeStringField("upstream", upstream);
      }
      writeNames(json, "replica_set", replicaSet);
      writeNames(json, "connected_peers", connectedPeers);
      json.writeStringField("effective_mode", effectiveMode.getLabel());
      writePosition(json, "received", received);
      writePosition(json, "synced", synced);
      writePosition(json, "applied", applied);
      writePosition(json, "inherited", inherited);
      json.writeEndObject();
    }
    return bytes.toByteArray();
  }

  private static void writeNames(JsonGenerator json, String field, List<String> names)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (String name : names) {
      json.writeString(name);
    }
    json.writeEndArray();
  }

  private static void writePosition(JsonGenerator json, String field, LogPosition position)
      throws IOException {
    json.writeObjectFieldStart(field);
    json.writeNumberField("epoch", position.epoch());
    json.writeNumberField("record_count", position.recordCount());
    json.writeNumberField("offset", position.offset());
    json.writeEndObject();
  }
}
