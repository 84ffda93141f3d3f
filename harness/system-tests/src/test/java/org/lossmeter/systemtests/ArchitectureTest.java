package org.lossmeter.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.RowCollector;

class ArchitectureTest {
  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("org.lossmeter");

  private static final Pattern DATABASE_NAME =
      Pattern.compile(
          "(?i:mysql|mariadb|postgres|valkey|sentinel|patroni)|Redis|\\b(redis|REDIS)\\b");

  private static final String[] COUNTING_PACKAGES = {
    "org.lossmeter.recording..",
    "org.lossmeter.result..",
    "org.lossmeter.rules..",
    "org.lossmeter.ledger..",
    "org.lossmeter.load..",
    "org.lossmeter.controller.."
  };

  private static final DescribedPredicate<JavaAccess<?>> READS_WALL_CLOCK =
      matchTarget(
          "java\\.lang\\.System\\.currentTimeMillis\\(\\)",
          "java\\.time\\..*\\.now\\(.*",
          "java\\.time\\.(Clock|InstantSource)\\..*",
          "java\\.util\\.Date\\.<init>\\(\\)",
          "java\\.util\\.(Gregorian)?Calendar\\..*",
          "org\\.agrona\\..*Epoch.*Clock\\..*");

  private static final DescribedPredicate<JavaAccess<?>> CREATES_CONCLUSION =
      matchTarget(
          "org\\.lossmeter\\.\\w+\\.(LossBounds|Invalidity|RoundFindings|Reasons)\\.<init>.*",
          "org\\.lossmeter\\.recording\\.Invalidity\\.with(Cause|FirstDisturbedRound)\\(.*");

  @Test
  void modulesHaveNoDependencyCycle() {
    slices().matching("org.lossmeter.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void importsBetweenRootDirectoriesGoOneWay() throws IOException {
    List<String> higherPackages = new ArrayList<>(listPackages("harness"));
    for (String group : List.of("reference", "adapters", "checker", "platform")) {
      List<String> packages = listPackages(group);
      noClasses()
          .that()
          .resideInAnyPackage(packages.toArray(String[]::new))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(higherPackages.toArray(String[]::new))
          .as(group + " imports only lower root directories")
          .check(CLASSES);
      higherPackages.addAll(packages);
    }
  }

  @Test
  void checkerUsesNoSocketAndNoClock() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "org.lossmeter.recording..", "org.lossmeter.result..", "org.lossmeter.rules..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "(javax?\\.net|io\\.netty)\\..*|java\\.nio\\.channels\\..*(Socket|Datagram).*")
        .orShould()
        .accessTargetWhere(
            READS_WALL_CLOCK.or(matchTarget("java\\.lang\\.System\\.nanoTime\\(\\)")))
        .check(CLASSES);
  }

  @ParameterizedTest
  @MethodSource("listCountingPackages")
  void countingCodeReadsNoWallClock(String countingPackage) {
    noClasses()
        .that()
        .resideInAPackage(countingPackage)
        .should()
        .accessTargetWhere(READS_WALL_CLOCK)
        .check(CLASSES);
  }

  @Test
  void wallClockRuleDetectsCallsAndMethodReferences() {
    assertThatThrownBy(
            () ->
                noClasses()
                    .should()
                    .accessTargetWhere(READS_WALL_CLOCK)
                    .check(new ClassFileImporter().importClasses(WallClockReader.class)))
        .hasMessageContainingAll("System.currentTimeMillis()", "Instant.now()");
  }

  @Test
  void onlyTheCheckerCreatesAReasonOrALossBound() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "org.lossmeter.recording..", "org.lossmeter.result..", "org.lossmeter.rules..")
        .should()
        .accessTargetWhere(CREATES_CONCLUSION)
        .check(CLASSES);
  }

  @Test
  void conclusionRuleDetectsEachWayToCreateOne() {
    assertThatThrownBy(
            () -> noClasses().should().accessTargetWhere(CREATES_CONCLUSION).check(CLASSES))
        .hasMessageContainingAll(
            "LossBounds.<init>",
            "Invalidity.<init>",
            "Invalidity.withCause",
            "RoundFindings.<init>",
            "Reasons.<init>");
  }

  /** The coordinator and the reports compare a result's reasons with the constants. */
  @Test
  void measuringCodeNamesNoReason() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "org.lossmeter.recording..",
            "org.lossmeter.result..",
            "org.lossmeter.rules..",
            "org.lossmeter.coordinator..",
            "org.lossmeter.report..")
        .should()
        .accessTargetWhere(matchTarget("org\\.lossmeter\\.recording\\.Reason\\.([A-Z_]+|value.*)"))
        .check(CLASSES);
  }

  @Test
  void rulesUseNoThread() {
    noClasses()
        .that()
        .resideInAPackage("org.lossmeter.rules..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.lang\\.Thread.*|java\\.util\\.(Timer|concurrent\\.).*")
        .orShould()
        .accessTargetWhere(matchTarget(".*\\.parallel\\w*\\(.*"))
        .check(CLASSES);
  }

  /** The demo's help text compares a profile of the built-in database with a product. */
  @ParameterizedTest
  @ValueSource(strings = {"checker", "harness", "platform"})
  void onlyAdaptersNameADatabase(String group) throws IOException {
    assertThat(listSources(group))
        .filteredOn(file -> !file.getName().equals("DemoCommand.java"))
        .filteredOn(
            file ->
                DATABASE_NAME.matcher(Uncheck.get(() -> Files.readString(file.toPath()))).find())
        .isEmpty();
  }

  @Test
  void checkerDependsOnlyOnCommonCode() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "org.lossmeter.recording..", "org.lossmeter.result..", "org.lossmeter.rules..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("org\\.lossmeter\\.(?!result\\.|recording\\.|rules\\.|common\\.).*")
        .check(CLASSES);
  }

  @Test
  void otherAdaptersUseNeitherTheBuiltinAdapterNorTheReferenceSystem() {
    noClasses()
        .that()
        .resideInAnyPackage("org.lossmeter.adapter..", "org.lossmeter.adapters..")
        .and()
        .resideOutsideOfPackage("org.lossmeter.adapters.builtin..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "org.lossmeter.adapters.builtin..",
            "org.lossmeter.database..",
            "org.lossmeter.failover..")
        .check(CLASSES);
  }

  @Test
  void harnessReachesDatabasesOnlyThroughTheAdapterApi() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "org.lossmeter.adapters..", "org.lossmeter.database..", "org.lossmeter.failover..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "org.lossmeter.database..",
            "org.lossmeter.failover..",
            "org.lossmeter.adapters..",
            "java.sql..",
            "redis.clients..",
            "io.lettuce..",
            "com.mysql..",
            "org.mariadb..",
            "org.postgresql..")
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"org.lossmeter.database..", "org.lossmeter.failover.."})
  void systemUnderTestUsesNeitherLedgerNorProbes(String testedPackage) {
    noClasses()
        .that()
        .resideInAPackage(testedPackage)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "org.lossmeter.ledger..",
            "org.lossmeter.load..",
            "org.lossmeter.agent..",
            "org.lossmeter.controller..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(
            ProbeCodec.class, RowCollector.class, IdentitySet.class, Outcomes.class, Marker.class)
        .check(CLASSES);
  }

  static Stream<String> listCountingPackages() {
    return Stream.of(COUNTING_PACKAGES);
  }

  private static List<File> listSources(String group) throws IOException {
    try (Stream<Path> modules = Files.list(Path.of("../..", group))) {
      List<File> sources =
          modules
              .map(module -> module.resolve("src/main/java").toFile())
              .filter(File::isDirectory)
              .flatMap(directory -> FileUtils.listFiles(directory, null, true).stream())
              .toList();
      assertThat(sources).isNotEmpty();
      return sources;
    }
  }

  private static List<String> listPackages(String group) throws IOException {
    return listSources(group).stream()
        .map(file -> file.getParent().replaceFirst(".*/src/main/java/", "").replace('/', '.'))
        .distinct()
        .toList();
  }

  private static DescribedPredicate<JavaAccess<?>> matchTarget(String... signaturePatterns) {
    Pattern pattern = Pattern.compile(String.join("|", signaturePatterns));
    return describe(
        "the target matches " + pattern,
        access -> pattern.matcher(access.getTarget().getFullName()).matches());
  }

  static final class WallClockReader {
    final long millis = System.currentTimeMillis();
    final List<Supplier<Instant>> clocks = List.of(Instant::now);
  }
}
