package org.lossmeter.oracle.campaign;

import java.util.List;
import java.util.Map;

/** Draws a short, light trial. The seed's remainders select its database and its family. */
final class GeneratedTrial {
  private static final int FAMILY_PERIOD = 7;

  /** The primary's pause minus {@code load.timeout}. */
  private static final List<Integer> PAUSE_OFFSETS_MILLIS =
      List.of(-200, -150, -100, -75, -50, -30, -15, 0, 15, 50, 100);

  private final Scenario scenario;
  private final long seed;
  private final GeneratedDatabase database;
  private final int detectionMillis;
  private final int faultMillis;

  GeneratedTrial(Scenario scenario, long seed) {
    this.scenario = scenario;
    this.seed = seed;
    database = GeneratedDatabase.selectBySeed(seed);
    detectionMillis = scenario.drawElement(List.of(1000, 1000, 1500, 2000));
    faultMillis = scenario.random.nextInt(2500, 3500);
  }

  void drawScenario() {
    scenario.settings.putAll(database.getSettings());
    scenario.settings.putAll(
        Map.of(
            "load.clients",
            scenario.random.nextInt(4, 13),
            "load.rate",
            scenario.random.nextInt(300, 800),
            "load.duration",
            "4s",
            "load.keys",
            200,
            "load.timeout",
            scenario.drawElement(List.of("1s", "2s", "5s")),
            "failover.detection_timeout",
            detectionMillis + "ms",
            "failover.deadline",
            "10s",
            "ledger.quorum_timeout",
            "10s"));
    switch (Math.floorMod(seed, FAMILY_PERIOD)) {
      case 3 ->
          pausePrimary(
              PAUSE_OFFSETS_MILLIS.get(
                  Math.floorMod(seed / FAMILY_PERIOD, PAUSE_OFFSETS_MILLIS.size())));
      case 4 -> {
        // After the first stop, all connections are due. The primary replies during the second.
        int firstStopMillis = scenario.random.nextInt(150, 400);
        pausePrimary(firstStopMillis + scenario.random.nextInt(100, 250));
        scenario.outsideFaults.add(
            OutsideFault.stopWorkersAtTimeouts(
                List.of(firstStopMillis, scenario.random.nextInt(500, 900))));
        scenario.allowUncoveredWorkers(2);
      }
      case 5 -> {
        int timeoutMillis = pausePrimary(scenario.random.nextInt(-200, 200));
        scenario.outsideFaults.add(
            OutsideFault.starveWorkers(
                faultMillis + scenario.random.nextInt(-1000, 1000),
                timeoutMillis + 2000,
                scenario.random.split()));
        scenario.allowUncoveredWorkers(2);
      }
      case 6 -> {
        drawSteps();
        scenario.settings.putAll(
            Map.of(
                "conditions.timeout_share", scenario.drawElement(List.of(0.05, 0.1, 0.3)),
                "load.timeout", scenario.drawDuration(300, 700)));
      }
      default -> drawSteps();
    }
  }

  private void drawSteps() {
    scenario.settings.putAll(scenario.drawElement(database.listProfiles()));
    scenario.settings.putAll(
        Map.of(
            "load.clients_per_connection", scenario.drawElement(List.of(1, 1, 3)),
            "conditions.link_latency", scenario.drawElement(List.of("250us", "250us", "20ms"))));
    scenario.setFault(
        faultMillis + "ms", new StepGenerator(scenario, database, detectionMillis).drawSteps());
  }

  /**
   * Pauses an async primary until it has been replaced, so that its late acks are lost and arrive
   * {@code offsetMillis} after the clients' timeout. Returns that timeout.
   */
  private int pausePrimary(int offsetMillis) {
    int timeoutMillis = detectionMillis + 1500;
    scenario.settings.putAll(
        Map.of("replication.mode", "async", "load.timeout", timeoutMillis + "ms"));
    if (database == GeneratedDatabase.BUILTIN) {
      // Many connections must time out at once for a reply to meet a close.
      scenario.settings.putAll(Map.of("load.clients", 200, "load.rate", 3000));
    }
    scenario.setFault(
        faultMillis + "ms",
        List.of(
            Steps.markAsFault(
                Steps.createStep(
                    "signal",
                    List.of("primary"),
                    Map.of("signal", "stop", "duration", (timeoutMillis + offsetMillis) + "ms"))),
            Steps.createWait((timeoutMillis + 1000) + "ms")));
    return timeoutMillis;
  }
}
