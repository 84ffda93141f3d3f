package org.lossmeter.coordinator.placement;

import java.time.Duration;
import org.lossmeter.agent.MachineRequirements;
import org.lossmeter.load.worker.TickInterval;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** Estimates a trial's network traffic. journal/placement.md has the measurements. */
final class TrafficModel {
  /** A connection sends the writes of one tick in one packet. */
  private static final double REQUEST_PACKETS_PER_WRITE = 0.9;

  private static final int CLIENT_PROTOCOL_BYTES_PER_WRITE = 49;
  private static final int REPLICATION_PROTOCOL_BYTES_PER_WRITE = 6;
  private static final int LEDGER_BYTES_PER_WRITE = 3;
  private static final int LEDGER_PACKETS_PER_BATCH = 2;

  /** For TCP over Ethernet with an MTU of 1,500 bytes. */
  private static final int SEGMENT_BYTES = 1_448;

  private static final int PACKET_HEADER_BYTES = 66;

  private TrafficModel() {}

  static TrialTraffic estimateTraffic(TrialSettings settings) {
    LoadSettings load = settings.load();
    double rate = (double) load.getPeakRate();
    int connectionCount = MachineRequirements.countClientConnections(load);
    double requestRate =
        Math.min(rate, connectionCount * computeFrequency(TickInterval.computeInterval(settings)));
    double replyRate =
        Math.min(
            requestRate,
            connectionCount * computeFrequency(settings.database().groupCommitInterval()));
    double valueBytes = ProbeCodec.HEADER_BYTES + load.computeMeanPayloadBytes();
    return new TrialTraffic(
        createTraffic(
            requestRate * REQUEST_PACKETS_PER_WRITE + replyRate,
            rate * (valueBytes + CLIENT_PROTOCOL_BYTES_PER_WRITE)),
        createTraffic(0, rate * (valueBytes + REPLICATION_PROTOCOL_BYTES_PER_WRITE)),
        createTraffic(
            LEDGER_PACKETS_PER_BATCH * computeFrequency(settings.ledger().batchInterval()),
            rate / load.workers() * LEDGER_BYTES_PER_WRITE),
        load.workers(),
        settings.database().cluster() == null ? settings.countProcesses(Role.DATABASE) : 0,
        settings.ledger().nodes(),
        MachineRequirements.relaysRemoteClients(settings) ? connectionCount : 0);
  }

  /** A message that exceeds one segment takes several packets. */
  private static Traffic createTraffic(double messageRate, double byteRate) {
    double packetRate = Math.max(messageRate, byteRate / SEGMENT_BYTES);
    return new Traffic(
        Math.round(packetRate), Math.round(byteRate + packetRate * PACKET_HEADER_BYTES));
  }

  private static double computeFrequency(Duration interval) {
    return 1e3 / Math.max(1, interval.toMillis());
  }
}
