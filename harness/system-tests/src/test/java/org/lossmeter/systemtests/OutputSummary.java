package org.lossmeter.systemtests;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reduces the output of a trial or campaign to one line that explains its exit code. */
final class OutputSummary {
  private OutputSummary() {}

  /** Returns the verdict, its reasons, and the latest progress and error lines. */
  static String summarizeOutput(String stdout, String stderr) {
    List<String> messages = stderr.lines().toList();
    return Stream.of(
            stdout.lines().limit(2),
            stdout
                .lines()
                .dropWhile(line -> !line.equals("Reasons"))
                .skip(1)
                .takeWhile(line -> !line.isEmpty()),
            selectLast(messages, "lossmeter: .*|.*\\b(inconclusive|invalid|WARN|ERROR)\\b.*", 3),
            selectLast(messages, "load .*", 1),
            selectLast(messages, ".+", 1))
        .flatMap(Function.identity())
        .map(String::strip)
        .filter(line -> !line.isEmpty())
        .distinct()
        .collect(Collectors.joining(" | "));
  }

  private static Stream<String> selectLast(List<String> lines, String regex, int maxCount) {
    List<String> matches = lines.stream().filter(line -> line.matches(regex)).toList();
    return matches.stream().skip(Math.max(0, matches.size() - maxCount));
  }
}
