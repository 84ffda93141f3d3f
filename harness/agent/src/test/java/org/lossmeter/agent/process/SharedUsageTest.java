package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SharedUsageTest {
  private final AtomicLong cpuNanos = new AtomicLong();
  private final SharedUsage usage = new SharedUsage(cpuNanos::get, () -> 600);
  private final SharedUsage.Share first = usage.createShare();
  private final SharedUsage.Share second = usage.createShare();

  @Test
  void cpuTimeGoesToTheSharesThatWereActive() {
    first.setActive(true);
    cpuNanos.addAndGet(100);
    second.setActive(true);
    cpuNanos.addAndGet(40);
    first.setActive(false);
    cpuNanos.addAndGet(7);

    assertThat(first.readCpuNanos()).isEqualTo(100 + 20);
    assertThat(second.readCpuNanos()).isEqualTo(20 + 7);
  }

  @Test
  void exitOfTheProcessKeepsTheDividedTime() {
    first.setActive(true);
    cpuNanos.set(100);
    usage.divideCpuTime();
    cpuNanos.set(0);

    assertThat(first.readCpuNanos()).isEqualTo(100);
  }

  @Test
  void onlyConcurrentSharesDivideTheMemory() {
    first.setActive(true);
    first.setActive(false);
    second.setActive(true);
    assertThat(second.readPeakResidentBytes()).isEqualTo(600);

    usage.createShare().setActive(true);
    assertThat(second.readPeakResidentBytes()).isEqualTo(300);
  }
}
