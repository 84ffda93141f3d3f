package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapters.configuration.RestartCheck;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** Relates a capture to the user's files. */
record CaptureInspection(
    TrialSettings settings, LocalConfiguration machine, ClusterCapture capture) {
  /**
   * Returns the lines of the node's sentinel.conf, followed by the captured ones. The lines of the
   * file's other groups are omitted.
   */
  static List<RedisLine> readSentinelLines(
      TrialSettings settings, LocalConfiguration machine, String node) throws IOException {
    List<String> listedFiles = machine.findListedFiles(settings, node).failoverTool();
    List<String> files = machine.findFiles(settings, node).failoverTool();
    List<RedisLine> listed = RedisLine.readFiles(listedFiles);
    if (files.equals(listedFiles)) {
      return listed;
    }
    List<RedisLine> captured = RedisLine.readFiles(files);
    List<String> groups = listGroups(listed);
    String capturedGroup = listGroups(captured).stream().findFirst().orElse("");
    String group = groups.size() == 1 ? groups.get(0) : capturedGroup;
    return Stream.concat(
            listed.stream()
                .filter(line -> getGroup(line).equals(group) || !groups.contains(getGroup(line))),
            captured.stream()
                .map(
                    line ->
                        new RedisLine(
                            line.text()
                                .replaceFirst(
                                    "^(\\S+ \\S+ )\\S+", "$1" + Matcher.quoteReplacement(group)),
                            line.location())))
        .toList();
  }

  private static List<String> listGroups(List<RedisLine> lines) {
    return lines.stream()
        .filter(line -> line.listWords().get(0).equalsIgnoreCase("monitor"))
        .map(CaptureInspection::getGroup)
        .distinct()
        .toList();
  }

  private static String getGroup(RedisLine line) {
    List<String> words = line.listWords();
    return line.getName().equals("sentinel") && words.size() > 2 ? words.get(1) : "";
  }

  /**
   * Finds the replication parameters that a restart may change. A server does not report where a
   * value comes from, so only its files show that.
   *
   * @param parameters what {@code server} makes of the node's files and capture together
   */
  Optional<MissingInput> checkNode(String node, Path server, Map<String, String> parameters)
      throws IOException {
    Map<String, String> capturedValues = selectValues(parameters);
    RestartCheck check =
        new RestartCheck(
            node,
            capture
                .nodes()
                .get(settings.describeTopology().listNames(Role.DATABASE).indexOf(node))
                .address(),
            capturedValues.keySet().stream()
                .collect(Collectors.toMap(name -> name, unused -> ClusterCapture.Origin.RUN_TIME)),
            RedisFormat.INSTANCE.normalizeSettings(settings).keySet());
    List<String> files = machine.findListedFiles(settings, node).server();
    if (files.isEmpty()) {
      return check.checkOrigins();
    }
    Map<String, String> fileValues =
        ParameterProbe.resolveParameters(
            server, RedisLine.selectApplied(RedisLine.readFiles(files)));
    return check.compareFiles(Set.of(), capturedValues, selectValues(fileValues));
  }

  private static Map<String, String> selectValues(Map<String, String> parameters) {
    Map<String, String> values = new HashMap<>();
    parameters.forEach(
        (name, value) -> values.put(RedisFormat.INSTANCE.normalizeName(name), value));
    values.keySet().removeIf(name -> !ReplicationFacts.isReplicationParameter(name));
    return values;
  }
}
