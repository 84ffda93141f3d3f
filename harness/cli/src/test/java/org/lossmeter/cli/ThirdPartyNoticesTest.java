package org.lossmeter.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ThirdPartyNoticesTest {
  private static final Path DISTRIBUTION = Path.of("src/main/distribution");

  @Test
  void namesExactlyTheShippedLibraries() throws IOException {
    List<String> coordinates = readQuotedNames(2);
    List<String> shipped =
        Files.readAllLines(Path.of("target/shipped-libraries.txt")).stream()
            .filter(line -> line.contains(":jar:"))
            .map(line -> line.strip().split(":", -1))
            .map(parts -> coordinates.contains(parts[0]) ? parts[0] : parts[0] + ":" + parts[1])
            .toList();

    assertThat(coordinates).isNotEmpty().hasSameElementsAs(shipped);
  }

  @Test
  void shipsEveryLicenseTextThatItNames() throws IOException {
    assertThat(readQuotedNames(4))
        .filteredOn(name -> !name.equals("LICENSE"))
        .contains("licenses/LGPL-2.1.txt")
        .allSatisfy(name -> assertThat(DISTRIBUTION.resolve(name)).isNotEmptyFile());
  }

  private static List<String> readQuotedNames(int columnNumber) throws IOException {
    return Files.readAllLines(DISTRIBUTION.resolve("THIRD-PARTY-NOTICES.md")).stream()
        .filter(line -> line.startsWith("|"))
        .flatMap(
            line ->
                Pattern.compile("`([^`]+)`").matcher(line.split("\\|", -1)[columnNumber]).results())
        .map(match -> match.group(1))
        .toList();
  }
}
