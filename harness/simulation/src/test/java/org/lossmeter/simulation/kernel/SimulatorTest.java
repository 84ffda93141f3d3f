package org.lossmeter.simulation.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  @Test
  void drawsOfOneComponentChangeNoOtherStream() {
    Simulator undisturbed = new Simulator(7);
    Simulator disturbed = new Simulator(7);
    disturbed.getRandom("worker-1").nextLong();

    assertThat(disturbed.getRandom("worker-2").nextLong())
        .isEqualTo(undisturbed.getRandom("worker-2").nextLong());
    assertThat(disturbed.getRandom().nextLong()).isEqualTo(undisturbed.getRandom().nextLong());
  }

  @Test
  void eachSeedAndComponentHasItsOwnStream() {
    assertThat(
            LongStream.range(0, 100)
                .mapToObj(Simulator::new)
                .flatMap(
                    simulator ->
                        IntStream.range(0, 100)
                            .mapToObj(index -> simulator.getRandom("worker-" + index)))
                .map(Random::nextLong))
        .doesNotHaveDuplicates();
  }

  @Test
  void messagesOfOneRouteChangeNoOtherRoutesLatency() {
    assertThat(measureLatency(5)).isEqualTo(measureLatency(0));
  }

  private static long measureLatency(int otherMessageCount) {
    Simulator simulator = new Simulator(7);
    SimulatedNetwork network = new SimulatedNetwork(simulator, random -> random.drawNanos(30));
    IntStream.range(0, otherMessageCount)
        .forEach(index -> network.getPath("a", "c").startOperation(() -> {}));
    AtomicLong arrivalNanos = new AtomicLong(-1);
    network.getPath("a", "b").startOperation(() -> arrivalNanos.set(simulator.getNowNanos()));
    while (arrivalNanos.get() < 0) {
      simulator.runNextEvent();
    }
    return arrivalNanos.get();
  }
}
