package org.lossmeter.cli;

import org.lossmeter.result.Verdict;

/** The process exit code of each verdict. */
public final class VerdictExitCode {
  private VerdictExitCode() {}

  public static int of(Verdict verdict) {
    return switch (verdict) {
      case ZERO_LOSS -> 0;
      case LOSS -> 3;
      case INVALID -> 4;
      case INCONCLUSIVE -> 5;
    };
  }
}
