package org.lossmeter.oracle.check;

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
