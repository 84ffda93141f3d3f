package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.lossmeter.adapter.Position;

class GtidPositionTest {
  private static final String SERVER_A = "0fbd5168-0b1e-11f2-9764-02fc00000001";
  private static final String SERVER_B = "1fbd5168-0b1e-11f2-9764-02fc00000002";

  @Test
  void appliedPositionEndsAtTheFirstGap() throws SQLException {
    String text = SERVER_A + ":1-5:7:9-12,\n" + SERVER_B + ":1";
    GtidPosition applied = GtidPosition.parseMysqlSet(text, Math::min);

    assertThat(applied.getSequence(SERVER_A)).isEqualTo(5);
    assertThat(applied.getSequence(SERVER_B)).isEqualTo(1);
    assertThat(GtidPosition.parseMysqlSet(text, Math::max).countMissingFrom(applied)).isEqualTo(7);
  }

  @Property(seed = "1", tries = 200)
  void positionsCombinePerDomain(
      @ForAll @LongRange(min = 1, max = 1L << 59) long first,
      @ForAll @LongRange(min = 1, max = 1L << 59) long second)
      throws SQLException {
    GtidPosition replica = GtidPosition.parseMariadbList("1-1-" + first + ",2-3-4");
    GtidPosition primary = GtidPosition.parseMariadbList("3-2-9,1-1-" + second);

    assertThat(replica.limitTo(primary).formatList()).isEqualTo("1-1-" + Math.min(first, second));
    assertThat(replica.extendTo(primary).formatList())
        .isEqualTo("1-1-" + Math.max(first, second) + ",2-3-4,3-2-9");
    assertThat(replica.countMissingFrom(primary)).isEqualTo(Math.max(0, first - second) + 4);
  }

  @Test
  void unknownNotationIsAnError() {
    assertThatThrownBy(() -> GtidPosition.parseMysqlSet(SERVER_A + ":1-5:tag", Math::max))
        .isInstanceOf(SQLException.class);
    assertThatThrownBy(() -> GtidPosition.parseMariadbList("1-1-5,"))
        .isInstanceOf(SQLException.class);
  }

  @Test
  void divergedTransactionsDoNotOutrankTheLatestTerm() throws SQLException {
    TermHistory history = TermHistory.EMPTY.appendTerm(1, "1", 0).appendTerm(2, "2", 0);

    assertThat(history.computePosition(GtidPosition.parseMariadbList("1-1-900,2-2-5")))
        .isEqualTo(new Position(2, 5))
        .isLessThan(history.computePosition(GtidPosition.parseMariadbList("1-1-100,2-2-6")));
  }

  @Test
  void secondTermOfOneServerStartsAtItsBaseSequence() throws SQLException {
    TermHistory history = TermHistory.EMPTY.appendTerm(1, SERVER_A, 0).appendTerm(2, SERVER_A, 10);

    assertThat(history.computePosition(GtidPosition.parseMysqlSet(SERVER_A + ":1-10", Math::max)))
        .isEqualTo(new Position(1, 10));
    assertThat(history.computePosition(GtidPosition.parseMysqlSet(SERVER_A + ":1-11", Math::max)))
        .isEqualTo(new Position(2, 1));
  }

  @Test
  void eachTagIsASourceOfItsOwn() throws SQLException {
    GtidPosition position =
        GtidPosition.parseMysqlSet(
            SERVER_A + ":1-779:admin:1:3-4:v2:1-8," + SERVER_B + ":admin:1-5", Math::max);

    assertThat(position.getSequence(SERVER_A)).isEqualTo(779);
    assertThat(position.getSequence(SERVER_A + ":admin")).isEqualTo(4);
    assertThat(position.getSequence(SERVER_A + ":v2")).isEqualTo(8);
    assertThat(position.getSequence(SERVER_B)).isZero();
    assertThat(position.getSequence(SERVER_B + ":admin")).isEqualTo(5);
  }
}
