package org.lossmeter.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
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
  private final StorageControl control;
  private final MappedLongs syncedLength;
  private final Object openedInode;
  private volatile long length;

  /** Null from {@link #releaseDescriptor} until the next change or sync. */
  private volatile @Nullable FileChannel retainedChannel;

  private volatile boolean closed;
  private boolean directorySynced;

  ChannelFile(Path path, String name, StorageControl control) throws IOException {
    this.path = path;
    FileChannel channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    this.retainedChannel = channel;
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
    FileChannel channel = retainChannel();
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
    FileChannel retained = retainedChannel;
    if (retained != null) {
      int startPosition = destination.position();
      try {
        return retained.read(destination, position);
      } catch (ClosedChannelException e) {
        // Another thread has released the descriptor. Its read may have advanced the buffer.
        destination.position(startPosition);
      }
    }
    try (FileChannel channel = reopenChannel(StandardOpenOption.READ)) {
      return channel.read(destination, position);
    }
  }

  /**
   * Unlike the modification time, the change time cannot be set by a process. If a rename has
   * replaced the file, reads may still return the content of {@link #openedInode}.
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
    retainChannel().force(false);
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
    FileChannel channel = retainChannel();
    channel.truncate(newLength);
    length = channel.size();
    sync();
  }

  @Override
  public synchronized void releaseDescriptor() throws IOException {
    FileChannel channel = retainedChannel;
    retainedChannel = null;
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    FileChannel channel = retainedChannel;
    if (channel != null) {
      channel.close();
    }
  }

  /** Takes the lock only after a release, because an append must not wait for a stalled sync. */
  private FileChannel retainChannel() throws IOException {
    FileChannel channel = retainedChannel;
    if (channel == null) {
      synchronized (this) {
        channel = retainedChannel;
        if (channel == null) {
          channel = reopenChannel(StandardOpenOption.READ, StandardOpenOption.WRITE);
          retainedChannel = channel;
        }
      }
    }
    return channel;
  }

  private FileChannel reopenChannel(OpenOption... options) throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    return FileChannel.open(path, options);
  }
}
