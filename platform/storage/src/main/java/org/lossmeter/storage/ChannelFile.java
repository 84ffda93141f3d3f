package org.lossmeter.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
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
  private final Object openedInode;
  private volatile long length;
  private boolean directorySynced;

  ChannelFile(Path path, String name, StorageControl control) throws IOException {
    this.path = path;
    this.channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    this.openedInode = Files.getAttribute(path, "unix:ino");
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

  /**
   * Unlike the modification time, the change time cannot be set by a process. If a rename has
   * replaced the file, reads still return the content of {@link #openedInode}.
   */
  @Override
  public @Nullable String readVersion(long startOffset, long endOffset) throws IOException {
    Map<String, Object> attributes = Files.readAttributes(path, "unix:ino,ctime,size");
    if (!openedInode.equals(attributes.get("ino"))) {
      return null;
    }
    long changeNanos =
        ((FileTime) Objects.requireNonNull(attributes.get("ctime"))).to(TimeUnit.NANOSECONDS);
    return openedInode + ":" + changeNanos + ":" + attributes.get("size");
  }

  @Override
  public boolean isSynced() {
    return syncedLength.getValue(0) >= length;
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
