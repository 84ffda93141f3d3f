package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The figures and violations that the checks of one trial accumulate. Not thread-safe. */
public record CheckReport(
    String verdict, List<String> reasons, Map<String, Long> figures, List<Violation> violations) {
  /** An observation that contradicts {@code promise}. */
  public record Violation(Promise promise, String message) {}

  public CheckReport(String verdict, List<String> reasons) {
    this(verdict, reasons, new TreeMap<>(), new ArrayList<>());
  }

  public void expectTrue(Promise promise, boolean condition, String message) {
    if (!condition) {
      addViolation(promise, message);
    }
  }

  public void addViolation(Promise promise, String message) {
    violations.add(new Violation(promise, message));
  }

  /** Creates an empty report on the verdict of a trial's or a round's {@code result}. */
  static CheckReport forResult(JsonNode result) {
    return new CheckReport(
        result.required("verdict").asText(),
        result.required("reasons").valueStream().map(JsonNode::asText).toList());
  }

  /** Adds this report's figures to {@code totals}. */
  public void accumulateFigures(Map<String, Long> totals) {
    figures.forEach(
        (name, value) ->
            totals.merge(name, value, name.startsWith("max_") ? Long::max : Long::sum));
  }

  void addReport(String messagePrefix, CheckReport part) {
    part.accumulateFigures(figures);
    part.violations.forEach(
        violation -> addViolation(violation.promise(), messagePrefix + violation.message()));
  }

  public List<String> listMessages() {
    return violations.stream().map(Violation::message).toList();
  }

  public boolean hasCounts() {
    return figures.containsKey("upper_bound");
  }

  void expectEmpty(Promise promise, IdentitySet identities, String message) {
    expectTrue(
        promise,
        identities.isEmpty(),
        message
            + ": "
            + identities.countIdentities()
            + " identities, including "
            + identities.formatSample());
  }

  void recordSize(String figure, IdentitySet identities) {
    figures.put(figure, identities.countIdentities());
  }
}
