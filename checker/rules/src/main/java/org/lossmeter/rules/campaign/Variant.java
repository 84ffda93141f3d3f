package org.lossmeter.rules.campaign;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;

/**
 * The trials of one profile whose rounds are samples of the same experiment.
 *
 * @param number null if the profile has no other variant
 * @param servers null if no attempt observed them
 * @param planned {@code trials}, and those with the same settings that ran on other servers
 */
record Variant(
    @Nullable Integer number,
    String buildVersion,
    @Nullable ServerSummary servers,
    List<TrialSummary> trials,
    List<TrialSummary> planned) {
  Variant withNumber(@Nullable Integer newNumber) {
    return new Variant(newNumber, buildVersion, servers, trials, planned);
  }

  String getName() {
    return trials.get(0).profile();
  }

  Expectation getExpectation() {
    return trials.get(0).expectation();
  }

  List<AttemptSummary> listAttempts() {
    return TrialSummary.listAttempts(trials);
  }
}
