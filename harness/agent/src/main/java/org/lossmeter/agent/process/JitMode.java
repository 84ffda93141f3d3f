package org.lossmeter.agent.process;

import java.util.List;

/** How much CPU a JVM invests in compiled code; see journal/cpu-per-write.md. */
public enum JitMode {
  /** The quick compiler only, for a process in which optimized code would not repay its cost. */
  QUICK,
  /** The optimizing compiler with little inlining, which more than halves its CPU time. */
  LIMITED_INLINING,
  /** The JVM's default tiers. */
  OPTIMIZING,
  /**
   * Lower thresholds, for a long trial. Code that runs once per batch would otherwise spend minutes
   * in the slow profiling tier.
   */
  EAGER;

  List<String> getJvmOptions() {
    return switch (this) {
      case QUICK -> List.of("-XX:TieredStopAtLevel=1");
      case LIMITED_INLINING ->
          List.of("-XX:FreqInlineSize=35", "-XX:InlineSmallCode=500", "-XX:MaxInlineLevel=3");
      case OPTIMIZING -> List.of();
      case EAGER -> List.of("-XX:CompileThresholdScaling=0.2");
    };
  }
}
