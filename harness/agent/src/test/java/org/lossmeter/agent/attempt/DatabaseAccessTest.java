package org.lossmeter.agent.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.recording.RowSink;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;

class DatabaseAccessTest {
  private static final String NODE = "database-1";

  private final LongAdder deliveryCount = new LongAdder();
  private final DatabaseAccess access = createAccess();
  private boolean cursorDuringRead = true;

  @Test
  void cursorEndsARunningReadEvenIfTheAdapterIgnoresThat() throws IOException {
    assertThatIOException().isThrownBy(this::readRowCount).withMessageContaining("replaced");
    assertThat(deliveryCount.sum()).isEqualTo(1);

    cursorDuringRead = false;
    assertThat(readRowCount()).isEqualTo(2);
  }

  private long readRowCount() throws IOException {
    return access.scanNewRows(NODE, RowReader.NO_CURSOR, RowReader.NO_CURSOR).state().rowCount();
  }

  private DatabaseAccess createAccess() {
    AttemptPlan plan =
        new AttemptPlan(
            "attempt",
            "token",
            Map.of(),
            SettingsLoader.load(null, List.of(), 2),
            List.of(),
            List.of(),
            0);
    DatabaseAdapter adapter =
        (DatabaseAdapter)
            Proxy.newProxyInstance(
                DatabaseAccessTest.class.getClassLoader(),
                new Class<?>[] {DatabaseAdapter.class},
                (proxy, method, arguments) -> new TwoRowReader());
    AdapterContext context =
        new AdapterContext(
            plan, new Dialer(plan, "agent", new LinkTable()), LocalConfiguration.load(null));
    return new DatabaseAccess(
        adapter, context, Map.of(), deliveryCount, Set.of(), new AtomicLong());
  }

  private final class TwoRowReader implements RowReader {
    @Override
    public void readState(String node, Supplier<RowSink> sinks) throws IOException {
      RowSink sink = sinks.get();
      sink.acceptRow(new byte[1], 0, 1, new byte[1], 0, 1);
      if (cursorDuringRead) {
        access.takeCursor(node, NO_CURSOR);
      }
      try {
        sink.acceptRow(new byte[1], 0, 1, new byte[1], 0, 1);
      } catch (CancellationException ignored) {
        // The read must fail nevertheless.
      }
    }

    @Override
    public boolean isLogReadable() {
      return false;
    }

    @Override
    public LogCoverage readLog(String node, Supplier<RowSink> sinks) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void awaitBacklog(String node, Duration timeout) {}

    @Override
    public void close() {}
  }
}
