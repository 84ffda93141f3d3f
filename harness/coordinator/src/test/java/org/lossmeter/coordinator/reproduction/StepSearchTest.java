package org.lossmeter.coordinator.reproduction;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.StepList;
import org.lossmeter.settings.TrialSettings;

/** Searches against models that give each draw a probability of loss. */
class StepSearchTest {
  private static final int SAMPLE_TRIAL_COUNT = 6;
  private static final TrialSettings RECORDED =
      TrialTemplateTest.loadSettings(
          """
          fault.steps=[
            {action: disk-delay, target: replicas, delay: 40ms},
            {action: load-burst, factor: 2, duration: 500ms},
            {action: link-stall, target: primary, peers: replicas},
            {action: link-reset, target: primary, peers: replicas},
            {action: wait, duration: 1s},
            {name: fault, action: signal, signal: kill, target: primary, trigger: ack, offset: 900ms},
            {name: pause, action: signal, signal: stop, target: replica-1},
            {action: signal, signal: cont, target: 'targets-of:pause'},
            {action: heal}]""");
  private static final StepList ORIGINAL = StepList.of(RECORDED.fault().steps());

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void keepsTheNeededStepsAndOneOfTwoThatReplaceEachOther(int seed) throws Exception {
    Model model = new Model(seed, steps -> isCutOff(steps) && !sumWaits(steps).isZero() ? 0.95 : 0);

    assertThat(model.searchSteps().steps())
        .extracting(step -> step.path("action").asText().replaceFirst("link-.*", "link"))
        .containsExactly("link", "wait", "signal");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void lengthensAWaitThatRarelyOutlastsATimeout(int seed) throws Exception {
    Model model =
        new Model(
            seed, steps -> !isCutOff(steps) ? 0 : sumWaits(steps).toMillis() > 1_200 ? 1 : 0.05);

    StepList steps = model.searchSteps();

    assertThat(steps.countSteps()).isEqualTo(3);
    assertThat(model.measureSample(steps).computeLossShare()).isEqualTo(1);
  }

  @Test
  void keepsTheOriginalIfNothingLoses() throws Exception {
    assertThat(new Model(1, steps -> 0).searchSteps()).isEqualTo(ORIGINAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 12, 15, 25})
  void staysWithinItsTime(int trialLimit) throws Exception {
    Model model = new Model(1, steps -> isCutOff(steps) ? 1 : 0);
    model.remainingTrialCount = trialLimit;

    StepList steps = model.searchSteps();

    assertThat(model.remainingTrialCount).isNotNegative();
    assertThat(model.measureSample(steps).computeLossShare()).isEqualTo(1);
  }

  private static boolean isCutOff(List<FaultStep> steps) {
    return steps.stream().anyMatch(FaultStep::affectsLinks)
        && steps.stream().anyMatch(step -> step.trigger() != null);
  }

  private static Duration sumWaits(List<FaultStep> steps) {
    return steps.stream()
        .filter(step -> step.action() == Action.WAIT)
        .map(FaultStep::duration)
        .reduce(Duration.ZERO, Duration::plus);
  }

  private static final class Model implements Experiment {
    private final SettingsVariant variant = TrialTemplateTest.createVariant(RECORDED);
    private final Random random;
    private final ToDoubleFunction<List<FaultStep>> lossProbability;
    private int remainingTrialCount = 1_000;

    Model(int seed, ToDoubleFunction<List<FaultStep>> lossProbability) {
      this.random = new Random(seed);
      this.lossProbability = lossProbability;
    }

    StepList searchSteps() throws Exception {
      return new StepSearch(this, SAMPLE_TRIAL_COUNT, measureSample(ORIGINAL)).reduceSteps();
    }

    Measurement measureSample(StepList steps) {
      return measureCandidates("", List.of(steps), SAMPLE_TRIAL_COUNT).get(0);
    }

    @Override
    public boolean isValid(StepList steps) {
      try {
        variant.resolveSettings(steps);
        return true;
      } catch (UsageException refused) {
        return false;
      }
    }

    @Override
    public boolean hasTimeFor(int trialCount) {
      return trialCount <= remainingTrialCount;
    }

    @Override
    public List<Measurement> measureCandidates(
        String purpose, List<StepList> candidates, int trialCount) {
      remainingTrialCount -= candidates.size() * trialCount;
      return candidates.stream()
          .map(steps -> runRounds(steps, trialCount * TrialTemplate.ROUND_COUNT))
          .toList();
    }

    private Measurement runRounds(StepList steps, int roundCount) {
      TrialSettings settings = variant.resolveSettings(steps).withSeed(random.nextLong());
      List<StepList> losingDraws = new ArrayList<>();
      for (int number = 1; number <= roundCount; number++) {
        List<FaultStep> draw = RoundDraw.drawRound(settings, number).steps();
        if (random.nextDouble() < lossProbability.applyAsDouble(draw)) {
          losingDraws.add(StepList.of(draw));
        }
      }
      return new Measurement(steps, roundCount, losingDraws);
    }
  }
}
