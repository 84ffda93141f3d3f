package org.lossmeter.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.oracle.check.CheckReport;
import org.lossmeter.oracle.check.Promise;

class PromiseResultTest {
  private final CheckReport report = new CheckReport("loss", List.of());

  @Test
  void passesOnlyWithEvidenceAndWithoutViolations() {
    assertThat(formatLine()).startsWith("UNTESTED");

    report.figures().put("true_loss", 5L);
    report.addViolation(Promise.CALIBRATION, "lost but not planted");
    assertThat(formatLine()).startsWith("PASS").endsWith("(runs: 1, true_loss: 5)");

    report.addViolation(Promise.LOSS_BOUNDS, "true loss outside the bounds");
    assertThat(formatLine()).startsWith("FAIL").contains("seed-1: true loss outside the bounds");
  }

  private String formatLine() {
    return PromiseResult.evaluatePromise(
            Promise.LOSS_BOUNDS,
            List.of(new CheckBatch.JobResult(Path.of("seed-1"), "builtin", report)))
        .formatLine();
  }
}
