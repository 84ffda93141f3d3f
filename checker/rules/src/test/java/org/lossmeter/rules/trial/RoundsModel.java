package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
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
    int sendingRound;

    /** The round in which the write counts. */
    int round;

    boolean verified;
    boolean inState;
    boolean inLog;
    boolean everAbsent;
    boolean everMissing;
    boolean found;
    boolean reappeared;
    final Set<Integer> disappearanceRounds = new HashSet<>();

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

  private enum ReadKind {
    INTERMEDIATE,
    SETTLED,
    FINAL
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
        builder.readIntermediatePrimary(drawRows(complete, ReadKind.INTERMEDIATE), complete);
        builder.promoteNode(random.nextBoolean() ? 1 : -1);
        builder.sendWrites(1, Outcome.ACKNOWLEDGED);
      }
      sendRandomWrites();
      if (round < roundCount || random.nextBoolean()) {
        boolean complete = random.nextInt(4) == 0;
        builder.finishRound(drawRows(complete, ReadKind.SETTLED), complete);
      }
    }
    sendRandomWrites();
    recording = builder.build(drawRows(true, ReadKind.FINAL));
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
  private ReadRows drawRows(boolean complete, ReadKind kind) {
    builder
        .outcomes
        .streamRanges(builder.outcomes.getIssued().subtract(selectWrites(write -> true)))
        .forEach(this::addWrites);
    for (Write write : writes) {
      boolean compared =
          kind == ReadKind.FINAL || (complete && write.verified) || write.sendingRound == round;
      boolean stored =
          (random.nextDouble() < absenceProbability) == (write.outcome == Outcome.REJECTED);
      write.inState = stored && (compared || random.nextInt(4) == 0);
      write.inLog = write.inState || (write.outcome != Outcome.REJECTED && random.nextInt(3) == 0);
      write.reappeared |=
          write.outcome == Outcome.ACKNOWLEDGED
              && write.everMissing
              && write.inState
              && (kind == ReadKind.FINAL || !write.verified);
      if (compared && !write.inState) {
        if (kind == ReadKind.FINAL ? write.found : write.verified) {
          write.disappearanceRounds.add(round);
          write.round = write.everAbsent ? write.round : round;
        }
        write.everAbsent = true;
        write.everMissing |= !write.inLog;
      }
      if (kind == ReadKind.SETTLED) {
        write.verified = write.inState || (write.verified && !complete);
        write.found =
            write.verified
                && (write.found
                    || write.sendingRound == round
                    || write.outcome == Outcome.ACKNOWLEDGED);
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
      write.sendingRound = round;
      write.round = round;
      writes.add(write);
    }
  }
}
