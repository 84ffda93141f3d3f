package org.lossmeter.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PowerSupplyTest {
  @Test
  void scheduledCutTakesEffectWithoutAnotherStore(@TempDir Path directory) throws IOException {
    PowerSupply writer = new PowerSupply(directory);
    PowerSupply reader = new PowerSupply(directory);

    writer.scheduleCut(List.of(1), System.nanoTime() + TimeUnit.HOURS.toNanos(1));
    assertThat(reader.hasPower(1)).isTrue();

    writer.scheduleCut(List.of(1), System.nanoTime());
    assertThat(reader.hasPower(1)).isFalse();
    assertThat(reader.hasPower(2)).isTrue();

    writer.setPower(List.of(1), true);
    assertThat(reader.hasPower(1)).isTrue();
  }
}
