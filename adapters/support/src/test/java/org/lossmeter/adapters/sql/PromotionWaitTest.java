package org.lossmeter.adapters.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PromotionWaitTest {
  private final List<String> calls = new ArrayList<>();
  private final Connection connection =
      (Connection)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Connection.class},
              (proxy, method, arguments) -> calls.add(method.getName()));
  private int pollCount;

  @Test
  void keepsTheConnectionOpenAndReturnsAtThePromotion() throws SQLException {
    PromotionWait.awaitPromotion(connection, session -> ++pollCount == 3);

    assertThat(pollCount).isEqualTo(3);
    assertThat(calls).isEmpty();
  }

  @Test
  void stopsPollingANodeThatStaysAReplica() throws SQLException {
    PromotionWait.awaitPromotion(connection, session -> ++pollCount < 0);

    assertThat(pollCount).isEqualTo(PromotionWait.MAX_POLL_COUNT);
  }

  @Test
  void closesTheConnectionIfAPollFails() {
    assertThatThrownBy(
            () ->
                PromotionWait.awaitPromotion(
                    connection,
                    session -> {
                      throw new SQLException("the session was killed");
                    }))
        .isInstanceOf(SQLException.class);

    assertThat(calls).containsExactly("close");
  }
}
