package org.lossmeter.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.lossmeter.common.DurableFiles;

/**
 * A real file that publishes its synced length after each fsync, before the caller can acknowledge
 * anything.
 */
final class ChannelFile implements StorageFile {
  private final Path path;
  private final FileChannel channel;
  private final StorageControl control;
  private final MappedLongs syncedLength;
  private volatile long length;
  private boolean directorySynced;

  ChannelFile(Path path, String name, StorageControl control) throws IOException {
    this.path = path;
    this.channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    this.control = control;
    this.length = channel.size();
    this.syncedLength = control.trackFile(name, length);
  }

  @Override
  public long getLength() {
    return length;
  }

  @Override
  public void append(ByteBuffer source) throws IOException {
    control.checkSpace();
    long position = length;
    try {
      while (source.hasRemaining()) {
        position += channel.write(source, position);
      }
    } catch (IOException e) {
      // A full disk may accept a prefix, which a shorter append would leave behind its own bytes.
      channel.truncate(length);
      throw e;
    }
    length = position;
  }

  @Override
  public int read(ByteBuffer destination, long position) throws IOException {
    return channel.read(destination, position);
  }

  @Override
  public synchronized void sync() throws IOException {
    long lengthBeforeSync = length;
    control.awaitDisk();
    channel.force(false);
    if (!directorySynced) {
      DurableFiles.syncParent(path);
      directorySynced = true;
    }
    // A handle opened for reading has an older length than the appender's.
    syncedLength.raiseValue(0, lengthBeforeSync);
  }

  @Override
  public synchronized void truncate(long newLength) throws IOException {
    syncedLength.setValue(0, Math.min(syncedLength.getValue(0), newLength));
    channel.truncate(newLength);
    length = channel.size();
    sync();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
