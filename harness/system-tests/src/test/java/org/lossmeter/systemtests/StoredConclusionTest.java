package org.lossmeter.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.ReferencedClassObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lossmeter.control.AgentApi;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.result.TrialResult;

/** The harness stores and transfers observations. Only the checker's outputs hold conclusions. */
class StoredConclusionTest {
  private static final Pattern CONCLUSION =
      Pattern.compile(
          "org\\.lossmeter\\.((result|rules)\\..*"
              + "|recording\\.(RoundFindings|LossBounds|Reason|(Fault|Failover|Load|Step)Evidence))");

  /** An abort records why the attempt was ended, and a manifest repeats the checker's results. */
  private static final Pattern EXEMPT =
      Pattern.compile("org\\.lossmeter\\.(recording\\.Invalidity|control\\.CampaignManifest).*");

  private static final Path OBSERVED_FIELDS = Path.of("src/test/resources/observed-fields.txt");

  @Test
  void recordingsAndSegmentsHoldNoConclusion() {
    assertThat(listConclusionTypes(List.of(ArchitectureTest.CLASSES.get(Observations.class))))
        .isEmpty();
  }

  /**
   * A conclusion can have any type, such as a list of the steps at which the primary was idle. So
   * each field of an observation is listed once its author has confirmed that no rule decides it.
   */
  @Test
  void everyRecordedFieldIsAListedObservation() throws IOException {
    List<String> fields =
        listReachableTypes(List.of(ArchitectureTest.CLASSES.get(Observations.class))).stream()
            .map(ArchitectureTest.CLASSES::get)
            .filter(type -> type.isRecord() && type.getName().contains(".recording."))
            .flatMap(type -> Stream.of(type.reflect().getRecordComponents()))
            .map(field -> field.getDeclaringRecord().getSimpleName() + "." + field.getName())
            .toList();

    assertThat(fields)
        .as("%s must list each field, which must hold no result of a rule", OBSERVED_FIELDS)
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(OBSERVED_FIELDS));
  }

  /** A controller names the type of each ledger entry with a class literal. */
  @Test
  void ledgerEntriesHoldNoConclusion() {
    List<JavaClass> entryTypes =
        ArchitectureTest.CLASSES.stream()
            .filter(type -> type.getPackageName().startsWith("org.lossmeter.controller"))
            .flatMap(type -> type.getReferencedClassObjects().stream())
            .map(ReferencedClassObject::getValue)
            .toList();

    assertThat(entryTypes).extracting(JavaClass::getSimpleName).contains("RoundReport", "Batch");
    assertThat(listConclusionTypes(entryTypes)).isEmpty();
  }

  @Test
  void agentsReceiveAndReturnNoConclusion() {
    List<JavaClass> messageTypes =
        ArchitectureTest.CLASSES.get(AgentApi.class).getMethods().stream()
            .flatMap(method -> method.getAllInvolvedRawTypes().stream())
            .toList();

    assertThat(listConclusionTypes(messageTypes)).isEmpty();
  }

  /** The controller may steer by single rules, but has no verdict or finding to store. */
  @Test
  void controllerAndWorkersNeverObtainAResult() {
    Pattern judge =
        Pattern.compile(
            "org\\.lossmeter\\.(result\\..*|recording\\.(RoundFindings|LossBounds|\\w+(?<!Seal)Evidence)"
                + "|rules\\.(history\\..*|campaign\\..*|trial\\.(Reconciler|RoundRules|TrialConclusions)))");
    noClasses()
        .that()
        .resideInAnyPackage("org.lossmeter.controller..", "org.lossmeter.load..")
        .should()
        .dependOnClassesThat(
            describe("match " + judge, type -> judge.matcher(type.getName()).matches()))
        .check(ArchitectureTest.CLASSES);
  }

  @Test
  void searchFindsConclusionsInNestedAndGenericFields() {
    assertThat(listConclusionTypes(List.of(ArchitectureTest.CLASSES.get(TrialResult.class))))
        .contains("org.lossmeter.recording.RoundFindings", "org.lossmeter.recording.StepEvidence");
  }

  /** Returns the conclusion types among {@code roots} and the types that their fields reach. */
  private static List<String> listConclusionTypes(Collection<JavaClass> roots) {
    return listReachableTypes(roots).stream().filter(CONCLUSION.asMatchPredicate()).toList();
  }

  private static Set<String> listReachableTypes(Collection<JavaClass> roots) {
    Set<String> names = new TreeSet<>();
    Deque<JavaClass> pending = new ArrayDeque<>(roots);
    while (!pending.isEmpty()) {
      JavaClass type = pending.remove();
      if (type.getName().startsWith("org.lossmeter.")
          && !EXEMPT.matcher(type.getName()).matches()
          && names.add(type.getName())) {
        streamFieldTypes(type).forEach(pending::add);
      }
    }
    return names;
  }

  private static Stream<JavaClass> streamFieldTypes(JavaClass type) {
    return type.getFields().stream()
        .filter(field -> !field.getModifiers().contains(JavaModifier.STATIC))
        .flatMap(field -> field.getAllInvolvedRawTypes().stream());
  }
}
