package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks that what the Markdown pages refer to exists in the repository. */
class DocumentationTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```.*?^```");
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!https?:)([^) ]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
  private static final Pattern MODULE_OPTION = Pattern.compile(" -pl ([\\w/-]+)");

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
