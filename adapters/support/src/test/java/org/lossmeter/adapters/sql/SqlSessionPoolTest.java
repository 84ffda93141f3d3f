package org.lossmeter.adapters.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SqlSessionPoolTest {
  @Test
  void queryThatOutlastsThePoolClosesItsConnection() throws IOException {
    List<String> calls = new ArrayList<>();
    Connection connection =
        (Connection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Connection.class},
                (proxy, method, arguments) -> calls.add(method.getName()));
    SqlSessionPool pool = new SqlSessionPool((node, timeout) -> connection);

    pool.runUpdate("database-1", Duration.ofSeconds(1), session -> pool.close());

    assertThat(calls).containsOnlyOnce("close");
  }
}
