package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.settings.ClusterCapture;

/**
 * What one running server reports to a read-only account.
 *
 * @param replication the section of {@code info} with that name
 * @param parameters may hold secrets
 */
record CapturedServer(
    String address,
    String version,
    String runId,
    ServerInfo info,
    ServerInfo replication,
    Map<String, String> parameters) {
  /** Redis 6 accepts this parameter only at run time. It logs a stack trace. */
  private static final String RUN_TIME_PARAMETER = "watchdog-period";

  static CapturedServer parseReplies(
      String address, String infoReply, Map<String, String> parameters) throws IOException {
    ServerInfo info = ServerInfo.parseReply(infoReply);
    return new CapturedServer(
        address,
        info.getVersion(),
        info.getText("run_id"),
        info,
        ServerInfo.parseReply(
            infoReply.replaceFirst("(?s).*?# Replication", "").replaceFirst("(?s)\n# .*", "")),
        parameters);
  }

  boolean isPrimary() {
    return getField("role").equals("master");
  }

  boolean isReplicatingFrom(CapturedServer primary) {
    return getField("master_link_status").equals("up")
        && getField("master_replid").equals(primary.getField("master_replid"));
  }

  long countReplicas() {
    return info.getNumber("connected_slaves");
  }

  String getUpstream() {
    return getField("master_host") + ":" + getField("master_port");
  }

  boolean keepsLogOnTmpfs() {
    return "yes".equals(parameters.get(RedisConfiguration.APPEND_ONLY))
        && ServerFaults.isTmpfsPath(parameters.getOrDefault("dir", ""));
  }

  /**
   * Returns a clause for each fact that a trial runs without, unless it is known to be harmless.
   */
  List<String> listUnreproducedFacts() {
    List<String> facts = new ArrayList<>();
    for (String field : ReplicationFacts.listUnreproducedFields(replication)) {
      facts.add("INFO of %s has a value in %s".formatted(address, field));
    }
    for (String field : new TreeMap<>(info.fields()).keySet()) {
      if (field.matches("(aof|rdb)_\\w+_status") && !getField(field).equals("ok")) {
        facts.add("%s of %s is %s".formatted(field, address, getField(field)));
      }
    }
    if (!getField("unexpected_error_replies").matches("0?")) {
      facts.add(
          "%s has rejected a replicated command: unexpected_error_replies is %s"
              .formatted(address, getField("unexpected_error_replies")));
    }
    if ("yes".equals(parameters.get(RedisConfiguration.APPEND_ONLY))
        && !getField("aof_enabled").equals("1")) {
      facts.add(address + " has appendonly yes, but aof_enabled is 0");
    }
    for (String name : describeNode(List.of()).omitted()) {
      if (!RedisFormat.INSTANCE.isIsolated(RedisFormat.INSTANCE.resolveAlias(name))
          && !name.equals(RUN_TIME_PARAMETER)
          && !parameters.getOrDefault(name, "").matches("|0|no")) {
        facts.add(
            "%s sets %s, which may be an address, a path or a secret".formatted(address, name));
      }
    }
    return facts;
  }

  /** The server does not say which values are defaults, so all of them are captured. */
  ClusterCapture.Node describeNode(List<String> sentinelLines) {
    SortedMap<String, String> nameByKey = new TreeMap<>();
    new TreeMap<>(parameters)
        .keySet()
        .forEach(name -> nameByKey.putIfAbsent(RedisFormat.INSTANCE.resolveAlias(name), name));
    // The directive accumulates, so the user's files must not add to it.
    List<String> lines = new ArrayList<>(List.of("save \"\""));
    List<String> omitted = new ArrayList<>();
    nameByKey.forEach(
        (key, name) -> {
          String value = parameters.getOrDefault(name, "");
          if (key.equals("cluster-enabled") && value.equals("yes")) {
            lines.add(RedisLine.of(name, value, "").text());
          } else if (RedisFormat.INSTANCE.isIsolated(key)
              || RedisFormat.INSTANCE.isOverridden(key, value)
              || key.equals(RUN_TIME_PARAMETER)) {
            omitted.add(name);
          } else {
            lines.addAll(formatLines(name, value));
          }
        });
    return new ClusterCapture.Node(address, version, lines, sentinelLines, omitted);
  }

  private String getField(String name) {
    return info.fields().getOrDefault(name, "");
  }

  /** Redis 6 reads only one group of arguments from a line. An empty value is a default. */
  private static List<String> formatLines(String name, String value) {
    List<String> words = value.isEmpty() ? List.of() : List.of(value.split(" "));
    int groupSize =
        switch (name) {
          case "save" -> 2;
          case "client-output-buffer-limit" -> 4;
          default -> words.size();
        };
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < words.size(); index += groupSize) {
      lines.add(name + " " + String.join(" ", words.subList(index, index + groupSize)));
    }
    return lines;
  }
}
