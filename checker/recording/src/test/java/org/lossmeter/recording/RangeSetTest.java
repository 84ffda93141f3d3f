package org.lossmeter.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeSetTest {
  @Property(seed = "11", tries = 500)
  void matchesBitSetModel(@ForAll long seed) {
    Random random = new Random(seed);
    BitSet leftModel = new BitSet();
    BitSet rightModel = new BitSet();
    RangeSet left = generateRanges(random, leftModel);
    RangeSet right = generateRanges(random, rightModel);

    assertMatches(left.union(right), combineModels(leftModel, rightModel, BitSet::or));
    assertMatches(left.intersect(right), combineModels(leftModel, rightModel, BitSet::and));
    assertMatches(left.subtract(right), combineModels(leftModel, rightModel, BitSet::andNot));
    assertMatches(left, leftModel);
  }

  @Property(seed = "12", tries = 500)
  void returnsRangesOfAnyMagnitudeAddedInAnyOrder(@ForAll long seed) {
    Random random = new Random(seed);
    List<RangeSet.Range> expected = new ArrayList<>();
    long next = random.nextLong(1L << random.nextInt(63));
    for (int index = 0; index < 60; index++) {
      long last = next + random.nextLong(1L << random.nextInt(55));
      expected.add(new RangeSet.Range(next, last));
      next = last + 2 + random.nextLong(1L << random.nextInt(55));
    }
    List<RangeSet.Range> shuffled = new ArrayList<>(expected);
    Collections.shuffle(shuffled, random);
    RangeSet ranges = new RangeSet();

    shuffled.forEach(range -> ranges.add(range.first(), range.last()));

    assertThat(ranges.streamRanges()).containsExactlyElementsOf(expected);
    assertThat(ranges.getRangeCount()).isEqualTo(expected.size());
  }

  /** The sets are large enough for an index, and the right one may follow the left one. */
  @Property(seed = "13", tries = 300)
  void matchesBitSetModelWithAnIndex(@ForAll long seed) {
    Random random = new Random(seed);
    BitSet leftModel = new BitSet();
    BitSet rightModel = new BitSet();
    RangeSet left = generateManyRanges(random, leftModel, 0);
    RangeSet right =
        generateManyRanges(
            random,
            rightModel,
            Math.max(0, leftModel.length() + 3 - random.nextInt(1 << random.nextInt(13))));
    RangeSet union = left.union(right);
    BitSet unionModel = combineModels(leftModel, rightModel, BitSet::or);

    assertMatches(union, unionModel);
    assertMatches(union.intersect(right), rightModel);
    assertMatches(left.intersect(right), combineModels(leftModel, rightModel, BitSet::and));
    assertMatches(right.subtract(left), combineModels(rightModel, leftModel, BitSet::andNot));
    assertMatches(left, leftModel);
    assertThat(IntStream.range(0, unionModel.length() + 2).filter(union::contains).toArray())
        .isEqualTo(unionModel.stream().toArray());
  }

  private static RangeSet generateManyRanges(Random random, BitSet model, int start) {
    RangeSet ranges = new RangeSet();
    int next = start;
    for (int remaining = random.nextInt(700); remaining > 0; remaining--) {
      int first = random.nextInt(50) == 0 ? start + random.nextInt(next - start + 1) : next;
      int last = first + random.nextInt(3);
      ranges.add(first, last);
      model.set(first, last + 1);
      next = Math.max(next, last + 1 + random.nextInt(random.nextInt(100) == 0 ? 1_500 : 4));
    }
    return ranges;
  }

  @Test
  void handlesLargestSequenceNumbers() {
    RangeSet all = RangeSet.of(0, RangeSet.MAX_VALUE);

    assertThat(all.getCardinality()).isEqualTo(Long.MAX_VALUE);
    assertThat(all.subtract(RangeSet.of(1, RangeSet.MAX_VALUE))).isEqualTo(RangeSet.of(0, 0));
  }

  @ParameterizedTest
  @CsvSource({"-1,3", "5,4", "1,9223372036854775807"})
  void rejectsInvalidRange(long first, long last) {
    assertThatThrownBy(() -> RangeSet.of(first, last)).hasMessageContaining("first=" + first);
  }

  private static RangeSet generateRanges(Random random, BitSet model) {
    RangeSet ranges = new RangeSet();
    for (int remaining = random.nextInt(25); remaining > 0; remaining--) {
      int first = random.nextInt(120);
      int last = first + random.nextInt(random.nextInt(8) == 0 ? 40 : 3);
      ranges.add(first, last);
      model.set(first, last + 1);
    }
    return ranges;
  }

  private static BitSet combineModels(
      BitSet left, BitSet right, BiConsumer<BitSet, BitSet> operation) {
    BitSet result = (BitSet) left.clone();
    operation.accept(result, right);
    return result;
  }

  private static void assertMatches(RangeSet actual, BitSet expected) {
    int end = 0;
    for (RangeSet.Range range : actual.streamRanges().toList()) {
      int start = expected.nextSetBit(end);
      assertThat(range.first()).isEqualTo(start);
      end = expected.nextClearBit(start);
      assertThat(range.last()).isEqualTo(end - 1L);
    }
    assertThat(actual.getCardinality()).isEqualTo(expected.cardinality());
    assertThat(IntStream.range(0, 200).filter(actual::contains).toArray())
        .isEqualTo(expected.stream().filter(value -> value < 200).toArray());
  }
}
