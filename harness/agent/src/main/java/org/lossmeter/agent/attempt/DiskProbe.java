package org.lossmeter.agent.attempt;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Overwrites one block of an unlinked file. The write bypasses the page cache where the file system
 * allows that. It is not synced, because a sync would also make the database's writes durable.
 */
final class DiskProbe implements Closeable {
  private static final int MAX_DIRECT_BLOCK_BYTES = 1 << 20;
  private static final int BUFFERED_BLOCK_BYTES = 4096;

  private final FileChannel channel;
  private final ByteBuffer block;

  private DiskProbe(FileChannel channel, int blockBytes) {
    this.channel = channel;
    block =
        ByteBuffer.allocateDirect(2 * blockBytes)
            .alignedSlice(blockBytes)
            .limit(blockBytes)
            .slice();
  }

  static DiskProbe openFile(Path file) throws IOException {
    Set<OpenOption> options =
        new HashSet<>(
            List.of(
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE));
    DiskProbe direct = null;
    try {
      long blockBytes = Files.getFileStore(file.toAbsolutePath().resolveSibling("")).getBlockSize();
      if (blockBytes <= MAX_DIRECT_BLOCK_BYTES && Long.bitCount(blockBytes) == 1) {
        options.add(ExtendedOpenOption.DIRECT);
        direct = new DiskProbe(FileChannel.open(file, options), (int) blockBytes);
        direct.writeBlock();
        return direct;
      }
    } catch (IOException | UnsupportedOperationException noDirectIo) {
      // A disk that has failed also fails the buffered write.
      if (direct != null) {
        direct.close();
      }
    }
    options.remove(ExtendedOpenOption.DIRECT);
    return new DiskProbe(FileChannel.open(file, options), BUFFERED_BLOCK_BYTES);
  }

  void writeBlock() throws IOException {
    channel.write(block.clear(), 0);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
