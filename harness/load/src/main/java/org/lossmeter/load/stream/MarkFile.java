package org.lossmeter.load.stream;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.settings.ProcessConfiguration;

/**
 * The last sequence number that each client of one worker process may have sent. The file is memory
 * mapped, so it survives SIGKILL of the process, but not a crash of the machine.
 *
 * <p>Layout: a client ID and a sequence number (8 bytes each) per client, then the process's
 * identity.
 */
public final class MarkFile {
  private static final int SLOT_BYTES = 2 * Long.BYTES;

  private final ByteBuffer mapping;

  /** Creates the file. The identity is written last, so a partial file is never accepted. */
  public MarkFile(ProcessConfiguration worker, int[] clientIds) throws IOException {
    ByteBuffer identity = encodeIdentity(worker);
    try (FileChannel channel =
        FileChannel.open(
            resolveFile(worker),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      mapping =
          channel.map(
              FileChannel.MapMode.READ_WRITE,
              0,
              (long) clientIds.length * SLOT_BYTES + identity.remaining());
    }
    for (int clientId : clientIds) {
      mapping.putLong(clientId).putLong(0);
    }
    mapping.put(identity);
  }

  /** Must be called before {@code sequence} is sent. */
  public void storeMark(int clientIndex, long sequence) {
    mapping.putLong(clientIndex * SLOT_BYTES + Long.BYTES, sequence);
    VarHandle.releaseFence();
  }

  /** Returns the entries that release what an exited worker never sent; none without its marks. */
  public static List<byte[]> encodeReleases(ProcessConfiguration worker) throws IOException {
    List<byte[]> entries = new ArrayList<>();
    EntryWriter writer = new EntryWriter(entries::add);
    readMarks(worker)
        .forEach((clientId, mark) -> writer.writeRecord(RecordType.RELEASE, clientId, mark));
    writer.flushEntries();
    return entries;
  }

  /**
   * Returns an exited worker's marks by client ID; none if its file is missing, is malformed or
   * belongs to another process.
   */
  private static Map<Integer, Long> readMarks(ProcessConfiguration worker) throws IOException {
    Path file = resolveFile(worker);
    ByteBuffer content =
        ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    ByteBuffer identity = encodeIdentity(worker);
    int slotsEnd = content.limit() - identity.remaining();
    Map<Integer, Long> marks = new TreeMap<>();
    if (slotsEnd >= 0
        && slotsEnd % SLOT_BYTES == 0
        && content.slice(slotsEnd, identity.remaining()).equals(identity)) {
      while (content.position() < slotsEnd) {
        long clientId = content.getLong();
        long mark = content.getLong();
        if (clientId < 1 || clientId > Integer.MAX_VALUE || mark < 0) {
          return Map.of();
        }
        marks.put((int) clientId, mark);
      }
    }
    return Collections.unmodifiableMap(marks);
  }

  private static Path resolveFile(ProcessConfiguration worker) {
    return Path.of(worker.runtimeDirectory(), StreamNames.formatWorkerStream(worker) + ".marks");
  }

  private static ByteBuffer encodeIdentity(ProcessConfiguration worker) {
    return StandardCharsets.UTF_8.encode(
        worker.plan().attemptId() + "/" + StreamNames.formatWorkerStream(worker));
  }
}
