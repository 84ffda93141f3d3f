package org.lossmeter.recording;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentitySetTest {
  private record Identity(int clientId, long sequence) {}

  /** A single range is packed only if it ends below 2^31. */
  @ParameterizedTest
  @ValueSource(longs = {0, (1L << 31) - 10, RangeSet.MAX_VALUE - 30})
  void operationsAgreeWithSetsOfIdentities(long lowestSequence) {
    Random random = new Random(lowestSequence);
    for (int iteration = 0; iteration < 500; iteration++) {
      IdentitySet left = new IdentitySet();
      IdentitySet right = new IdentitySet();
      Set<Identity> expectedLeft = addRandomRanges(left, lowestSequence, random);
      Set<Identity> expectedRight = addRandomRanges(right, lowestSequence, random);

      assertMembers(
          left.union(right), Stream.concat(expectedLeft.stream(), expectedRight.stream()));
      assertMembers(left.intersect(right), expectedLeft.stream().filter(expectedRight::contains));
      assertMembers(
          left.subtract(right),
          expectedLeft.stream().filter(Predicate.not(expectedRight::contains)));
      assertThat(left.subtract(right).union(left.intersect(right)))
          .isEqualTo(left)
          .hasSameHashCodeAs(left);
    }
  }

  private static Set<Identity> addRandomRanges(
      IdentitySet set, long lowestSequence, Random random) {
    Set<Identity> added = new HashSet<>();
    for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
      long first = lowestSequence + random.nextInt(20);
      IdentityRange range =
          new IdentityRange(random.nextInt(-1, 3), first, first + random.nextInt(10));
      set.add(range.clientId(), first, range.lastSequence());
      expandRange(range).forEach(added::add);
    }
    return added;
  }

  private static void assertMembers(IdentitySet actual, Stream<Identity> expected) {
    assertThat(actual.streamRanges().flatMap(IdentitySetTest::expandRange))
        .containsExactlyInAnyOrderElementsOf(expected.distinct().toList());
  }

  private static Stream<Identity> expandRange(IdentityRange range) {
    return LongStream.rangeClosed(range.firstSequence(), range.lastSequence())
        .mapToObj(sequence -> new Identity(range.clientId(), sequence));
  }
}
