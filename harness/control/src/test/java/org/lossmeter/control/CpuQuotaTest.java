package org.lossmeter.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuQuotaTest {
  @TempDir Path mount;

  @Test
  void readsTheLowestQuotaOfTheAncestorsInVersion2() throws IOException {
    writeFile("pod/agent/cpu.max", "max 100000");
    assertThat(CpuQuota.read(List.of("0::/pod/agent"), mount, 7)).isNull();

    writeFile("pod/cpu.max", "150000 100000");
    writeFile("pod/cpu.stat", "usage_usec 42\nuser_usec 40");
    writeFile("cpu.max", "400000 100000");
    writeFile("cpu.stat", "usage_usec 99");

    assertThat(CpuQuota.read(List.of("0::/pod/agent"), mount, 7))
        .isEqualTo(new CpuQuota(1.5, 42, 7));
  }

  @Test
  void readsTheQuotaOfAContainerThatMountsOnlyItsOwnCgroupInVersion1() throws IOException {
    writeFile("cpu/cpu.cfs_quota_us", "200000");
    writeFile("cpu/cpu.cfs_period_us", "100000");
    writeFile("cpuacct/cpuacct.usage", "42000");

    assertThat(CpuQuota.read(List.of("3:cpuset:/", "2:cpu,cpuacct:/docker/1f", "0::/"), mount, 7))
        .isEqualTo(new CpuQuota(2, 42, 7));
  }

  private void writeFile(String name, String text) throws IOException {
    Files.createDirectories(mount.resolve(name).getParent());
    Files.writeString(mount.resolve(name), text + "\n");
  }
}
