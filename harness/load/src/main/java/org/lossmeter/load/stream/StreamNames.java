package org.lossmeter.load.stream;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.settings.ProcessConfiguration;

/** The names of the two ledger streams that describe one worker process. */
public final class StreamNames {
  /** Precedes the name of the worker's stream in the name of the agent's release stream. */
  public static final String RELEASE_PREFIX = "release.";

  private StreamNames() {}

  public static String formatWorkerStream(ProcessConfiguration worker) {
    return worker.name() + "." + worker.incarnation();
  }

  public static String formatReleaseStream(ProcessConfiguration worker) {
    return RELEASE_PREFIX + formatWorkerStream(worker);
  }

  /**
   * Returns both streams of each earlier process of the worker that writes {@code workerStream}.
   */
  public static List<String> listEarlierStreams(String workerStream) {
    String prefix = workerStream.substring(0, workerStream.lastIndexOf('.') + 1);
    return IntStream.range(1, Integer.parseInt(workerStream.substring(prefix.length())))
        .mapToObj(incarnation -> prefix + incarnation)
        .flatMap(stream -> Stream.of(stream, RELEASE_PREFIX + stream))
        .toList();
  }
}
