package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.OutcomeRange;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.result.WriteClass;

/**
 * A random history of writes and reads, with the expected class of each write. The expectations
 * come from the order of the events, one write at a time, and use no marker or range arithmetic.
 */
public final class RoundsModel {
  static final class Write {
    int clientId;
    long sequence;
    Outcome outcome;
    int round;
    boolean inState;
    boolean inLog;
    boolean everAbsent;
    boolean everMissing;
    boolean found;
    boolean reappeared;
    boolean disappeared;

    boolean isPromised() {
      return outcome == Outcome.ACKNOWLEDGED || outcome == Outcome.UNCOVERED;
    }

    WriteClass computeClass() {
      if (outcome == Outcome.ACKNOWLEDGED && everMissing) {
        return WriteClass.LOST;
      }
      return (isPromised() ? everAbsent : !inState) ? WriteClass.INDETERMINATE : WriteClass.PRESENT;
    }
  }

  private static final int CLIENT_COUNT = 3;

  public final Recording recording;
  final List<Write> writes = new ArrayList<>();
  private final Random random;
  private final double absenceProbability;
  private final RoundsBuilder builder;
  private int round;

  public RoundsModel(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    absenceProbability = List.of(0.0, 0.002, 0.02, 0.3).get(random.nextInt(4));
    int roundCount = random.nextInt(1, 6);
    builder = new RoundsBuilder(roundCount, CLIENT_COUNT);
    while (round < roundCount) {
      round++;
      sendRandomWrites();
      builder.injectFault();
      while (random.nextInt(3) == 0) {
        boolean complete = random.nextInt(4) == 0;
        builder.readIntermediatePrimary(drawRows(complete, false), complete);
        builder.promoteNode(random.nextBoolean() ? 1 : -1);
        builder.sendWrites(1, Outcome.ACKNOWLEDGED);
      }
      sendRandomWrites();
      if (round < roundCount || random.nextBoolean()) {
        boolean complete = random.nextInt(4) == 0;
        builder.finishRound(drawRows(complete, true), complete);
      }
    }
    sendRandomWrites();
    recording = builder.build(drawRows(true, true));
  }

  IdentitySet selectWrites(Predicate<Write> condition) {
    IdentitySet selected = new IdentitySet();
    writes.stream()
        .filter(condition)
        .forEach(write -> selected.add(write.clientId, write.sequence, write.sequence));
    return selected;
  }

  private void sendRandomWrites() {
    for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
      int slot = random.nextInt(CLIENT_COUNT);
      builder.sendWrites(
          slot, random.nextInt(1, 4), List.of(Outcome.values()).get(random.nextInt(4)));
      if (random.nextInt(5) == 0) {
        builder.replaceClient(slot);
      }
    }
  }

  /** A read from a cursor also returns an arbitrary part of the older rows. */
  private ReadRows drawRows(boolean complete, boolean settled) {
    builder
        .outcomes
        .streamRanges(builder.outcomes.getIssued().subtract(selectWrites(write -> true)))
        .forEach(this::addWrites);
    for (Write write : writes) {
      boolean compared = complete || write.round == round;
      boolean stored =
          (random.nextDouble() < absenceProbability) == (write.outcome == Outcome.REJECTED);
      write.inState = stored && (compared || random.nextInt(4) == 0);
      write.inLog = write.inState || (write.outcome != Outcome.REJECTED && random.nextInt(3) == 0);
      write.reappeared |=
          write.outcome == Outcome.ACKNOWLEDGED && write.everMissing && write.inState;
      if (compared) {
        write.disappeared |= write.found && !write.inState;
        write.found |= settled && write.inState;
        write.everAbsent |= !write.inState;
        write.everMissing |= !write.inState && !write.inLog;
      }
    }
    return new ReadRows(
        RowScan.of(selectWrites(write -> write.inState)),
        RowScan.of(selectWrites(write -> write.inLog)));
  }

  private void addWrites(OutcomeRange range) {
    for (long sequence = range.firstSequence(); sequence <= range.lastSequence(); sequence++) {
      Write write = new Write();
      write.clientId = range.clientId();
      write.sequence = sequence;
      write.outcome = range.outcome();
      write.round = round;
      writes.add(write);
    }
  }
}
