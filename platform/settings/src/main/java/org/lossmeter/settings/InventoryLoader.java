package org.lossmeter.settings;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;
import org.lossmeter.settings.yaml.YamlFile;

/**
 * Reads {@code hosts}, a default {@code port} and {@code network}. An entry may have its own port,
 * and ranges such as {@code db[001-300]}.
 */
public final class InventoryLoader {
  public static final int DEFAULT_PORT = 7400;
  private static final int MAX_AGENTS = 10_000;
  private static final int MAX_ENTRY_LENGTH = 300;
  private static final Pattern RANGE = Pattern.compile("\\[(\\d{1,9})[-:](\\d{1,9})]");

  private InventoryLoader() {}

  public static Inventory load(Path file) {
    Value document = YamlFile.readFile(file);
    Section section = new Section(document.asMap());
    int port = section.getInt("port", DEFAULT_PORT, 1, 65_535);
    List<Value> hosts = section.getList("hosts", MAX_AGENTS, Function.identity());
    NetworkCapacity network =
        section
            .findValue("network")
            .map(value -> value.asRecord(InventoryLoader::readNetwork))
            .orElse(NetworkCapacity.DEFAULT);
    section.refuseUnknownNames();
    Set<Endpoint> agents = new LinkedHashSet<>();
    hosts.forEach(
        entry -> expandEntry(entry, entry.asText().strip().toLowerCase(Locale.ROOT), port, agents));
    if (agents.isEmpty()) {
      throw document.createError("lists no hosts");
    }
    return new Inventory(List.copyOf(agents), network);
  }

  private static NetworkCapacity readNetwork(Section section) {
    NetworkCapacity defaults = NetworkCapacity.DEFAULT;
    return new NetworkCapacity(
        section.getInt("packets_per_second", defaults.packetsPerSecond(), 1_000, Integer.MAX_VALUE),
        section.getInt("megabits_per_second", defaults.megabitsPerSecond(), 1, Integer.MAX_VALUE));
  }

  private static void expandEntry(Value entry, String text, int defaultPort, Set<Endpoint> agents) {
    if (text.length() > MAX_ENTRY_LENGTH) {
      throw entry.createMismatch("at most " + MAX_ENTRY_LENGTH + " characters");
    }
    Matcher range = RANGE.matcher(text);
    if (range.find()) {
      int first = Integer.parseInt(range.group(1));
      int last = Integer.parseInt(range.group(2));
      if (first > last) {
        throw entry.createMismatch("an ascending range");
      }
      for (int number = first; number <= last; number++) {
        String digits = String.format(Locale.ROOT, "%0" + range.group(1).length() + "d", number);
        expandEntry(
            entry,
            text.substring(0, range.start()) + digits + text.substring(range.end()),
            defaultPort,
            agents);
      }
      return;
    }
    if (!text.matches("[\\w.-]+(:\\d{1,5})?")) {
      throw entry.createMismatch("a host name or IPv4 address, with an optional :port");
    }
    Endpoint agent = text.contains(":") ? Endpoint.parse(text) : new Endpoint(text, defaultPort);
    if (!agent.hasValidPort()) {
      throw entry.createMismatch("a port from 1 to 65535");
    }
    if (!agents.add(agent) || agents.size() > MAX_AGENTS) {
      throw entry.createError(
          agents.size() > MAX_AGENTS
              ? "has more than " + MAX_AGENTS + " agents"
              : "lists " + agent + " twice");
    }
  }
}
