package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Json;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/**
 * What Patroni's REST API reports. Its read-only endpoints need no account.
 *
 * @param dynamic the dynamic configuration, which may hold secrets
 */
record PatroniCapture(JsonNode dynamic, JsonNode members) {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final String APPLY_DELAY = "recovery_min_apply_delay";

  static PatroniCapture queryCluster(String address) throws IOException {
    String url = (address.contains("://") ? address : "http://" + address).replaceFirst("/+$", "");
    if (!url.matches("https?://[\\w.:\\[\\]-]+")) {
      throw new UsageException(
          "--failover-tool must be the URL of Patroni's REST API, such as http://pg-a.example.com:8008");
    }
    // Patroni answers /config from a cache of its last loop, and /cluster renews that cache.
    JsonNode members = queryJson(url + "/cluster").path("members");
    return new PatroniCapture(queryJson(url + "/config"), members);
  }

  private static JsonNode queryJson(String url) throws IOException {
    URLConnection connection = URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    try (InputStream input = connection.getInputStream()) {
      return Json.getMapper().readTree(input);
    } catch (IOException e) {
      throw new IOException("cannot read " + url + " of --failover-tool: " + e, e);
    }
  }

  boolean isSynchronous() {
    return new PatroniSettings(dynamic).isSynchronous();
  }

  boolean isStrict() {
    return new PatroniSettings(dynamic).isStrict();
  }

  String getMemberName(CapturedServer server) {
    return findMember(server).path("name").asText();
  }

  /** Returns the names of the members that run none of {@code servers}. */
  List<String> listOtherMembers(List<CapturedServer> servers) {
    List<String> names = new ArrayList<>();
    members.forEach(member -> names.add(member.path("name").asText()));
    servers.forEach(server -> names.remove(getMemberName(server)));
    return names;
  }

  /**
   * Returns a clause for each fact that a trial runs without, unless it is known to be harmless.
   * {@code servers} starts with the primary.
   */
  List<String> listUnreproducedFacts(List<CapturedServer> servers) {
    List<String> facts = new ArrayList<>();
    addUnknownKeys(PatroniFile.DYNAMIC_SECTION, dynamic, facts);
    for (CapturedServer server : servers) {
      String upstream = findMember(server).at("/tags/replicatefrom").asText();
      if (members.findValuesAsText("name").contains(upstream)) {
        facts.add(server.address() + " has the tag replicatefrom, which may make it cascade");
      }
    }
    long eligibleCount =
        servers.stream()
            .skip(1)
            .map(server -> findMember(server).path("tags"))
            .filter(tags -> !PatroniSettings.isTrue(tags.path("nosync")))
            .filter(tags -> !PatroniSettings.isTrue(tags.path("nofailover")))
            .filter(tags -> tags.path("sync_priority").asInt(1) > 0)
            .filter(tags -> tags.path("failover_priority").asInt(1) > 0)
            .count();
    int expectedCount = new PatroniSettings(dynamic).countAwaitedStandbys((int) eligibleCount);
    int awaitedCount = servers.get(0).getAwaitedNames().count();
    if (isSynchronous() && awaitedCount < expectedCount) {
      facts.add(
          "synchronous_standby_names of %s waits for %s, and not for the %d of Patroni's mode"
              .formatted(
                  servers.get(0).address(),
                  Numbers.formatCount(awaitedCount, "standby"),
                  expectedCount));
    }
    return facts;
  }

  /** The servers report their parameters themselves. */
  private static void addUnknownKeys(String pointer, JsonNode section, List<String> facts) {
    for (Map.Entry<String, JsonNode> entry : section.properties()) {
      String key = pointer + "/" + entry.getKey();
      JsonNode value = entry.getValue();
      if (PatroniFile.isIsolatedKey(key) || key.endsWith(PatroniFile.PARAMETER_SECTION)) {
        continue;
      }
      if (value.isObject()) {
        addUnknownKeys(key, value, facts);
      } else if (!value.isValueNode() || !PatroniFile.isPlainKey(key, value.asText())) {
        facts.add(
            "Patroni's dynamic configuration sets "
                + key.substring(PatroniFile.DYNAMIC_SECTION.length() + 1).replace('/', '.'));
      }
    }
  }

  /** Returns the member that runs {@code server}. A leader has no name of its own in PostgreSQL. */
  JsonNode findMember(CapturedServer server) {
    return members
        .valueStream()
        .filter(
            member ->
                server.primary()
                    ? member.path("role").asText().equals("leader")
                    : member.path("name").asText().equals(server.getStandbyName()))
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "the Patroni of --failover-tool has no member that runs " + server.address()));
  }

  /** Returns the lines of a patroni.yml with what decides the failovers of {@code server}. */
  List<String> formatFile(CapturedServer server) {
    JsonNode member = findMember(server);
    ObjectNode file = Json.getMapper().createObjectNode();
    file.put("name", member.path("name").asText());
    copyAppliedKeys(PatroniFile.DYNAMIC_SECTION, dynamic, file);
    copyAppliedKeys("/tags", member.path("tags"), file);
    if (!server.getValue(APPLY_DELAY).equals("0")) {
      file.withObject("/postgresql/recovery_conf").put(APPLY_DELAY, server.getValue(APPLY_DELAY));
    }
    DumperOptions options = new DumperOptions();
    options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
    return new Yaml(options).dump(Json.getMapper().convertValue(file, Map.class)).lines().toList();
  }

  private static void copyAppliedKeys(String pointer, JsonNode section, ObjectNode file) {
    for (Map.Entry<String, JsonNode> entry : section.properties()) {
      String key = pointer + "/" + entry.getKey();
      JsonNode value = entry.getValue();
      if (value.isObject()) {
        copyAppliedKeys(key, value, file);
      } else if (value.isValueNode() && isApplied(pointer, entry.getKey(), value.asText())) {
        file.withObject(pointer).set(entry.getKey(), value);
      }
    }
  }

  private static boolean isApplied(String section, String name, String value) {
    return section.endsWith(PatroniFile.PARAMETER_SECTION)
        ? CapturedServer.isPortable(name, value)
        : PatroniFile.isPlainKey(section + "/" + name, value);
  }
}
