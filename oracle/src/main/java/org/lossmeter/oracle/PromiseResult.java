package org.lossmeter.oracle;

import java.util.List;
import java.util.stream.LongStream;
import org.lossmeter.oracle.check.Promise;

/**
 * What a batch of checks shows about one promise.
 *
 * @param runCount the runs that exercised the promise
 * @param evidenceTotal the sum of the promise's evidence figure
 * @param violations each with the directory that shows it
 */
record PromiseResult(Promise promise, long runCount, long evidenceTotal, List<String> violations) {
  static PromiseResult evaluatePromise(Promise promise, List<CheckBatch.JobResult> results) {
    long[] evidence =
        results.stream()
            .mapToLong(
                result -> result.report().figures().getOrDefault(promise.getEvidenceFigure(), 0L))
            .filter(value -> value > 0)
            .toArray();
    List<String> violations =
        results.stream()
            .flatMap(
                result ->
                    result.report().violations().stream()
                        .filter(violation -> violation.promise() == promise)
                        .map(violation -> result.directory() + ": " + violation.message()))
            .toList();
    return new PromiseResult(promise, evidence.length, LongStream.of(evidence).sum(), violations);
  }

  /** A promise that no run exercised has not passed. */
  boolean hasPassed() {
    return violations.isEmpty() && runCount > 0;
  }

  String formatLine() {
    String status = hasPassed() ? "PASS" : violations.isEmpty() ? "UNTESTED" : "FAIL";
    String detail =
        violations.isEmpty()
            ? "runs: %d, %s: %d".formatted(runCount, promise.getEvidenceFigure(), evidenceTotal)
            : "violations: %d, first in %s".formatted(violations.size(), violations.get(0));
    return "%-8s %s (%s)".formatted(status, promise.getStatement(), detail);
  }
}
