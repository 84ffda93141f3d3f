package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.common.Json;

/**
 * Recounts recordings with intermediate reads, restarts and trailing rounds, which real trials
 * rarely have. The rule tests and the simulation of version 0.3.0 produced them and their counts.
 */
class LegacyReadSelectionTest {
  /** {@code digest} is that of {@link LegacyTrialTest#computeCountDigest}. */
  record Fixture(String digest, Map<String, String> files) {}

  static List<Arguments> listFixtures() throws IOException {
    List<Arguments> fixtures = new ArrayList<>();
    try (ZipFile archive =
        new ZipFile(LegacyTrialTest.FIXTURES.resolve("read-selection-of-0.3.0.zip").toFile())) {
      for (var entry : archive.stream().toList()) {
        fixtures.add(
            Arguments.argumentSet(
                entry.getName(),
                Json.fromBytes(archive.getInputStream(entry).readAllBytes(), Fixture.class)));
      }
    }
    return fixtures;
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void countsAsVersion030WithoutAStoredResult(Fixture fixture, @TempDir Path directory)
      throws IOException {
    Path recording = Files.createDirectory(directory.resolve("recording"));
    for (Map.Entry<String, String> file : fixture.files().entrySet()) {
      Files.writeString(recording.resolve(file.getKey()), file.getValue());
    }

    assertThat(LegacyTrialTest.computeCountDigest(LegacyTrialTest.analyzeTrial(directory)))
        .isEqualTo(fixture.digest());
  }
}
