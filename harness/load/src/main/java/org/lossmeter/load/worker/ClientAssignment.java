package org.lossmeter.load.worker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.settings.LoadSettings;

/**
 * The clients of one worker process and their shares of the whole load. Every worker computes the
 * same split.
 */
final class ClientAssignment {
  /** Standard deviations of slack, so that chance never exhausts a slow client's reservation. */
  private static final int WINDOW_DEVIATIONS = 4;

  private static final int MINIMUM_WINDOW = 8;

  private final List<Integer> slots = new ArrayList<>();
  private final double[] shareBySlot;
  private final LoadSettings load;

  /** Gives each client, busiest first, to the least loaded worker. */
  ClientAssignment(LoadSettings load, int workerNumber) {
    this.load = load;
    double[] weights =
        IntStream.rangeClosed(1, load.clients())
            .mapToDouble(rank -> StrictMath.pow(rank, -load.clientSkew()))
            .toArray();
    double totalWeight = Arrays.stream(weights).reduce(0, Double::sum);
    shareBySlot = Arrays.stream(weights).map(weight -> weight / totalWeight).toArray();
    double[] workerShares = new double[load.workers()];
    PriorityQueue<Integer> workers =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(worker -> workerShares[worker])
                .thenComparing(Comparator.naturalOrder()));
    IntStream.range(0, load.workers()).forEach(workers::add);
    for (int slot = 0; slot < load.clients(); slot++) {
      int worker = workers.remove();
      workerShares[worker] += shareBySlot[slot];
      workers.add(worker);
      if (worker == workerNumber - 1) {
        slots.add(slot);
      }
    }
  }

  /** Each incarnation of a worker has its own client IDs, so no identity is sent twice. */
  int[] computeClientIds(int incarnation) {
    return computeIds(slots.stream().mapToInt(Integer::intValue), incarnation);
  }

  /** Returns the IDs of all clients of {@code load.application}. */
  int[] computeApplicationIds(int incarnation) {
    return computeIds(IntStream.range(load.clients(), load.countClientSlots()), incarnation);
  }

  private int[] computeIds(IntStream slotIndexes, int incarnation) {
    ClientSlots allSlots = new ClientSlots(load.clients(), load.applicationClients());
    return slotIndexes.map(slot -> allSlots.computeClientId(slot, incarnation)).toArray();
  }

  double[] getShares() {
    return slots.stream().mapToDouble(slot -> shareBySlot[slot]).toArray();
  }

  /** Returns each connection's share of this worker's load. */
  double[] computeConnectionShares(int connectionCount) {
    double[] clientShares = getShares();
    double workerShare = Arrays.stream(clientShares).sum();
    double[] shares = new double[connectionCount];
    for (int index = 0; index < clientShares.length; index++) {
      shares[index % connectionCount] += clientShares[index] / workerShare;
    }
    return shares;
  }

  /** {@code writeCount} is the number of writes of all workers that the reservations must cover. */
  long[] computeWindowSizes(long writeCount) {
    return Arrays.stream(getShares())
        .map(share -> share * writeCount)
        .mapToLong(ClientAssignment::computeWindowSize)
        .toArray();
  }

  static long computeWindowSize(double meanWriteCount) {
    return (long) (meanWriteCount + WINDOW_DEVIATIONS * Math.sqrt(meanWriteCount)) + MINIMUM_WINDOW;
  }
}
