package org.lossmeter.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Event;
import org.lossmeter.process.EventLog;
import org.lossmeter.process.Uptime;

class EventTransferTest {
  private final Uptime origin;
  private final EventTransfer transfer = createTransfer();
  private byte[] content = {};
  private long fetchedBytes;
  @TempDir Path directory;

  EventTransferTest() throws IOException {
    origin = new Uptime(Uptime.readClock().bootId(), 0);
  }

  @Test
  void laterTransferFetchesOnlyTheLastKnownEventAndTheNewOnes() throws IOException {
    recordEvents(1_000);
    assertThat(transfer.readEvents(origin).join()).hasSize(1_000);
    recordEvents(2);
    fetchedBytes = 0;

    List<Event> events = transfer.readEvents(origin).join();

    assertThat(fetchedBytes).isLessThan(4L * content.length / 1_000);
    assertThat(events).hasSize(1_002).isEqualTo(createTransfer().readEvents(origin).join());
  }

  @Test
  void eventThatWasIncompleteInAnEarlierTransferAppearsOnce() throws IOException {
    recordEvents(3);
    byte[] complete = content;
    for (int length = 0; length < complete.length; length += 50) {
      content = Arrays.copyOf(complete, length);
      transfer.readEvents(origin).join();
    }
    content = complete;

    assertThat(transfer.readEvents(origin).join())
        .extracting(Event::node)
        .containsExactly("nœud-0", "nœud-1", "nœud-2");
  }

  @Test
  void anotherOriginAppliesToEarlierEventsToo() throws IOException {
    recordEvents(3);
    List<Event> events = transfer.readEvents(origin).join();

    assertThat(transfer.readEvents(new Uptime(origin.bootId(), 7)).join())
        .isEqualTo(events.stream().map(event -> event.shiftMillis(-7)).toList());
  }

  private void recordEvents(int count) throws IOException {
    EventLog log = new EventLog("worker-1", directory);
    IntStream.range(0, count).forEach(index -> log.record("kind", "nœud-" + index, Map.of()));
    content = Files.readAllBytes(directory.resolve(EventLog.FILE_NAME));
  }

  private EventTransfer createTransfer() {
    Object api =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {AgentApi.class},
            (proxy, method, arguments) ->
                CompletableFuture.completedFuture(
                    method.getName().equals("listFiles")
                        ? List.of("worker-1/" + EventLog.FILE_NAME)
                        : readChunk((Long) arguments[3])));
    return new EventTransfer((AgentApi) api, "attempt");
  }

  private byte[] readChunk(long offset) {
    fetchedBytes += content.length - offset;
    return Arrays.copyOfRange(content, (int) offset, content.length);
  }
}
