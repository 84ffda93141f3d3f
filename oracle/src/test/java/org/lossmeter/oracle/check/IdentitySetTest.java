package org.lossmeter.oracle.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.function.BiConsumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IdentitySetTest {
  private static final int CLIENT_ID = 7;

  @Property(tries = 2000, seed = "1")
  void behavesLikeABitSet(@ForAll long seed) {
    Random random = new Random(seed);
    BitSet firstBits = new BitSet();
    BitSet secondBits = new BitSet();
    IdentitySet first = addRandomRanges(random, new IdentitySet(), firstBits);
    IdentitySet second = addRandomRanges(random, new IdentitySet(), secondBits);

    addRandomRanges(
        random, first.unionWith(second), combineBits(firstBits, secondBits, BitSet::or));
    addRandomRanges(
        random, first.intersectWith(second), combineBits(firstBits, secondBits, BitSet::and));
    addRandomRanges(
        random, first.subtractSet(second), combineBits(firstBits, secondBits, BitSet::andNot));

    IdentityBitmap bitmap = new IdentityBitmap();
    firstBits.stream().forEach(sequence -> bitmap.addIdentity(CLIENT_ID, sequence));
    assertEqual(bitmap.toIdentitySet(), firstBits);
    assertEqual(first, firstBits);
    assertEqual(second, secondBits);
  }

  /** Compares both sets before and after each addition. A range may be empty. */
  private static IdentitySet addRandomRanges(Random random, IdentitySet identities, BitSet bits) {
    assertEqual(identities, bits);
    for (int remainingCount = random.nextInt(12); remainingCount > 0; remainingCount--) {
      int start = random.nextInt(50);
      int end = start + random.nextInt(1 << random.nextInt(5));
      boolean isNew = bits.get(start, end).isEmpty();
      assertThat(identities.intersectsRange(CLIENT_ID, start, end - 1L)).isEqualTo(!isNew);
      assertThat(identities.addRange(CLIENT_ID, start, end - 1L)).isEqualTo(isNew);
      bits.set(start, end);
      assertEqual(identities, bits);
    }
    return identities;
  }

  private static BitSet combineBits(
      BitSet first, BitSet second, BiConsumer<BitSet, BitSet> operation) {
    BitSet result = (BitSet) first.clone();
    operation.accept(result, second);
    return result;
  }

  private static void assertEqual(IdentitySet identities, BitSet bits) {
    assertThat(identities.getSequences(CLIENT_ID)).isEqualTo(bits);
    assertThat(identities.countIdentities()).isEqualTo(bits.cardinality());
    assertThat(identities.isEmpty()).isEqualTo(bits.isEmpty());
  }
}
