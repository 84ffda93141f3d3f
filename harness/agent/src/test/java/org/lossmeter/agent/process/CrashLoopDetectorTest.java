package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrashLoopDetectorTest {
  @ParameterizedTest
  @CsvSource({"false, 22, 3", "false, 1, 6", "true, 1, 20", "false, 301, 0"})
  void detectsLoopAtExpectedExit(boolean killed, int intervalSeconds, int expectedExitCount) {
    CrashLoopDetector detector = new CrashLoopDetector();

    int exitCount =
        IntStream.rangeClosed(1, 100)
            .filter(
                count ->
                    detector.recordExit(killed, count * TimeUnit.SECONDS.toNanos(intervalSeconds)))
            .findFirst()
            .orElse(0);

    assertThat(exitCount).isEqualTo(expectedExitCount);
  }
}
