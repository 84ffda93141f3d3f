package org.lossmeter.rules.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.result.Fingerprint;

/**
 * Reduces a plan to the settings that have an effect, so that no other one separates two systems.
 * That happens at each comparison, because stored fingerprints have all of them.
 */
final class EffectivePlans {
  private EffectivePlans() {}

  /** {@code key} is one of the planned settings of both fingerprints. */
  static boolean hasEffect(String key, Fingerprint first, Fingerprint second) {
    return switch (key) {
      case "/database/group_commit_interval" -> hasBuiltinDatabase(first.planned());
      case "/failover/toggle_semi_sync" -> reportsSemiSync(first) || reportsSemiSync(second);
      case "/failover/promotion" -> !"2".equals(first.planned().settings().get("/database/nodes"));
      default -> true;
    };
  }

  /** Servers without such a setting have no flag to toggle. */
  private static boolean reportsSemiSync(Fingerprint fingerprint) {
    return Stream.ofNullable(fingerprint.servers())
        .flatMap(servers -> servers.settings().keySet().stream())
        .anyMatch(name -> name.contains("semi_sync"));
  }

  /** Returns {@code plan.replications()} with {@code wait_count} in place of {@code mode}. */
  static List<JsonNode> listReplications(Fingerprint.Planned plan) {
    return plan.replications().stream().map(text -> reduceReplication(plan, text)).toList();
  }

  private static JsonNode reduceReplication(Fingerprint.Planned plan, String text) {
    ObjectNode values;
    try {
      values = (ObjectNode) Json.getMapper().readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    values.removeNulls();
    if (!hasBuiltinDatabase(plan) || values.path("ack_point").asText().equals("fsync")) {
      values.remove("fsync_interval");
    }
    int nodeCount = Integer.parseInt(plan.settings().getOrDefault("/database/nodes", "3"));
    int impliedCount =
        switch (values.path("mode").asText()) {
          case "async" -> 0;
          case "sync" -> nodeCount - 1;
          default -> 1;
        };
    values.put("wait_count", values.path("wait_count").asInt(impliedCount));
    return values.without("mode");
  }

  private static boolean hasBuiltinDatabase(Fingerprint.Planned plan) {
    return plan.settings().getOrDefault("/database/type", "builtin").equals("builtin");
  }
}
