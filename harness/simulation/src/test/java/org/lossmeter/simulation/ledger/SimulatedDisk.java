package org.lossmeter.simulation.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.lossmeter.ledger.log.LogFormat;
import org.lossmeter.ledger.log.LogScanner;
import org.lossmeter.ledger.log.StreamIndex;
import org.lossmeter.simulation.kernel.RandomStream;
import org.lossmeter.simulation.kernel.Simulator;
import org.lossmeter.storage.MemoryStorage;
import org.lossmeter.storage.StorageFile;

/** A node's file in memory. It can fail, be damaged, and tell which entries are really fsynced. */
final class SimulatedDisk implements StorageFile {
  /** What happens to the disk while its node is down. */
  enum Damage {
    NONE,
    POWER_CUT,
    OLD,
    EMPTY,
    CORRUPT
  }

  private final Simulator simulator;
  private final RandomStream random;
  private final MemoryStorage storage = new MemoryStorage();
  private final StorageFile file = storage.openFile(LogFormat.FILE_NAME);

  private long failingUntilNanos;
  private Map<String, Long> durableCounts = Map.of();
  private byte[] previousContent = new byte[0];

  SimulatedDisk(Simulator simulator, int nodeIndex) {
    this.simulator = simulator;
    random = simulator.getRandom("disk " + nodeIndex);
  }

  /** Returns the number of entries of {@code stream} in the fsynced bytes. */
  long getDurableCount(String stream) {
    return durableCounts.getOrDefault(stream, 0L);
  }

  /** Makes appends stop partway and fsyncs fail, as on a full disk. */
  void failWrites(long durationNanos) {
    failingUntilNanos = simulator.getNowNanos() + durationNanos;
  }

  void applyDamage(Damage damage) throws IOException {
    byte[] content = new byte[(int) file.getLength()];
    file.read(ByteBuffer.wrap(content), 0);
    switch (damage) {
      case NONE -> {}
      case POWER_CUT -> storage.crash(random);
      case OLD ->
          replaceContent(
              random.nextBoolean()
                  ? previousContent
                  : Arrays.copyOf(content, random.nextInt(content.length + 1)));
      case EMPTY -> replaceContent(new byte[0]);
      case CORRUPT -> {
        if (content.length > 0) {
          content[random.nextInt(content.length)] ^= (byte) (1 + random.nextInt(255));
        }
        replaceContent(content);
      }
    }
    previousContent = content;
  }

  @Override
  public long getLength() {
    return file.getLength();
  }

  @Override
  public void append(ByteBuffer source) throws IOException {
    if (isFailing() && random.drawBoolean(0.5)) {
      file.append(source.limit(source.position() + random.nextInt(source.remaining())));
      throw new IOException("No space left on device");
    }
    file.append(source);
  }

  @Override
  public int read(ByteBuffer destination, long position) throws IOException {
    return file.read(destination, position);
  }

  @Override
  public void sync() throws IOException {
    if (isFailing()) {
      throw new IOException("Input/output error");
    }
    syncFile();
  }

  @Override
  public void truncate(long length) throws IOException {
    file.truncate(length);
    syncFile();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private boolean isFailing() {
    return simulator.getNowNanos() < failingUntilNanos;
  }

  private void replaceContent(byte[] content) throws IOException {
    file.truncate(0);
    file.append(ByteBuffer.wrap(content));
    syncFile();
  }

  private void syncFile() throws IOException {
    file.sync();

    durableCounts =
        LogScanner.scanFile(file::read, file.getLength(), new LogScanner.Visitor() {})
            .streams()
            .stream()
            .collect(Collectors.toMap(StreamIndex::getName, StreamIndex::getDurableCount));
  }
}
