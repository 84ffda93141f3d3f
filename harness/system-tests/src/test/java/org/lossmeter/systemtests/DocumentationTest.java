package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.settings.InventoryLoader;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;

/** Checks the manual's links and examples. */
class DocumentationTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```.*?^```");
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!https?:)([^) ]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
  private static final Pattern MODULE_OPTION = Pattern.compile(" -pl ([\\w/-]+)");
  private static final Pattern YAML_BLOCK = Pattern.compile("(?ms)^```yaml\n(.*?)^```");
  private static final Pattern EXAMPLE_PATH = Pattern.compile("\\b(examples/[\\w./-]*\\w)");
  private static final Pattern COMMIT_OR_RELEASE =
      Pattern.compile("\\b((?=\\d*[a-f])(?=[a-f]*\\d)[0-9a-f]{7}|0\\.1\\.0)\\b");
  private static final Pattern QUOTED_CSV_LINE = Pattern.compile("(?m)^(\\w+\\.csv:.+)$");
  private static final Pattern TOP_LEVEL_NAME = Pattern.compile("(?m)^(\\w+):");
  private static final Pattern ASSEMBLY_INCLUDE = Pattern.compile("<include>([^/<]+)");
  private static final Pattern KNOWN_ISSUE_ROW =
      Pattern.compile("(?m)^\\| (`[\\w-]+`, `\\w+Test`) \\|");
  private static final Pattern EXPECTED_FAILURE =
      Pattern.compile("KnownIssue\\.expectFailure\\(\\s*\"([\\w-]+)\"");
  private static final Pattern MODULE = Pattern.compile("<module>([^<]+)");
  private static final int CORE_COUNT = 8;

  @Test
  void linksToExistingFilesAndHeadings() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : listPages("", "docs", "journal")) {
      for (String link : listMatches(RELATIVE_LINK, readProse(page))) {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
        if (!Files.exists(target)
            || (parts.length == 2 && !listAnchors(target).contains(parts[1]))) {
          brokenLinks.add(page + ": " + link);
        }
      }
    }
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void namesExistingModulesInMavenCommands() throws IOException {
    for (Path page : listPages("", "docs")) {
      for (String module : listMatches(MODULE_OPTION, Files.readString(page))) {
        assertThat(ROOT.resolve(module).resolve("pom.xml")).as("a module in %s", page).exists();
      }
    }
  }

  @Test
  void listsEachExpectedFailureAsAKnownIssue() throws IOException {
    List<String> expectedRows = new ArrayList<>();
    for (String module : listMatches(MODULE, Files.readString(ROOT.resolve("pom.xml")))) {
      File sources = ROOT.resolve(module).resolve("src").toFile();
      for (File file : FileUtils.listFiles(sources, new String[] {"java"}, true)) {
        for (String issueId : listMatches(EXPECTED_FAILURE, Files.readString(file.toPath()))) {
          expectedRows.add("`%s`, `%s`".formatted(issueId, file.getName().replace(".java", "")));
        }
      }
    }

    assertThat(listMatches(KNOWN_ISSUE_ROW, Files.readString(ROOT.resolve("README.md"))))
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  @Test
  void refersOnlyToDistributedFiles() throws IOException {
    Path assembly = ROOT.resolve("harness/cli/src/main/assembly/distribution.xml");
    List<String> distributedNames = listMatches(ASSEMBLY_INCLUDE, Files.readString(assembly));
    for (Path page : listManualPages()) {
      for (String link : listMatches(RELATIVE_LINK, readProse(page))) {
        Path target = link.startsWith("#") ? page : page.resolveSibling(link.split("#", 2)[0]);
        assertThat(ROOT.relativize(target.normalize()).getName(0).toString())
            .as("link %s in %s", link, page)
            .isIn(distributedNames);
      }
      for (String example : listMatches(EXAMPLE_PATH, Files.readString(page))) {
        assertThat(ROOT.resolve(example)).as("an example in %s", page).exists();
      }
    }
  }

  @Test
  void namesCommitsOnlyInMeasurements() throws IOException {
    for (Path page : listManualPages()) {
      if (!page.endsWith("measurements.md")) {
        assertThat(listMatches(COMMIT_OR_RELEASE, readProse(page))).as("%s", page).isEmpty();
      }
    }
  }

  @Test
  void loadsExampleFiles() throws IOException {
    try (Stream<Path> files = Files.walk(ROOT.resolve("examples"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".yaml")))
          .isNotEmpty()
          .allSatisfy(file -> assertThat(loadInputFile(file)).isNotNull());
    }
  }

  @Test
  void loadsYamlBlocks(@TempDir Path directory) throws IOException {
    for (Path page : listManualPages()) {
      for (String block : listMatches(YAML_BLOCK, Files.readString(page))) {
        Path file = Files.writeString(directory.resolve(page.getFileName() + ".yaml"), block);
        assertThat(loadInputFile(file)).isNotNull();
      }
    }
  }

  @Test
  void quotesAuditedRecording() throws IOException {
    Path recording = ROOT.resolve("examples/audit/recording");
    assertThat(listMatches(QUOTED_CSV_LINE, Files.readString(ROOT.resolve("docs/auditing.md"))))
        .isNotEmpty()
        .allSatisfy(
            line -> {
              String[] parts = line.split(":", 2);
              assertThat(Files.readAllLines(recording.resolve(parts[0]))).contains(parts[1]);
            });
  }

  /** Loads {@code file} as the kind of input that its top-level names indicate. */
  private static Object loadInputFile(Path file) throws IOException {
    List<String> names = listMatches(TOP_LEVEL_NAME, Files.readString(file));
    if (names.contains("faults") || names.contains("profiles")) {
      return CampaignLoader.load(file, CORE_COUNT);
    }
    if (names.contains("hosts")) {
      return InventoryLoader.load(file);
    }
    if (Stream.of(
            "configurations",
            "clusters",
            "binary_directories",
            "failover_tools",
            "sql",
            "applications")
        .anyMatch(names::contains)) {
      return LocalConfiguration.load(file);
    }
    return SettingsLoader.load(file, List.of(), CORE_COUNT);
  }

  private static List<Path> listManualPages() throws IOException {
    List<Path> pages = listPages("docs");
    pages.add(ROOT.resolve("README.md"));
    return pages;
  }

  private static List<Path> listPages(String... directories) throws IOException {
    List<Path> pages = new ArrayList<>();
    for (String directory : directories) {
      try (Stream<Path> files = Files.list(ROOT.resolve(directory))) {
        files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
      }
    }
    assertThat(pages).isNotEmpty();
    return pages;
  }

  /** Returns the anchors that GitHub gives the headings of {@code page}. */
  private static List<String> listAnchors(Path page) throws IOException {
    return listMatches(HEADING, readProse(page)).stream()
        .map(
            heading ->
                heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String readProse(Path page) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
  }

  private static List<String> listMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
