package org.lossmeter.volume;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads and writes the backing files. Not thread-safe. */
final class FileContents {
  private static final int MAX_OPEN_FILE_COUNT = 512;

  /** The least recently used channel is first. */
  private final Map<Inode, FileChannel> channels =
      new LinkedHashMap<>(MAX_OPEN_FILE_COUNT, 0.75f, /* accessOrder= */ true);

  /** Fills {@code target}, or stops at the end of the file. */
  void readBytes(Inode file, long offset, ByteBuffer target) throws IOException {
    long endOffset = Math.min(file.size, offset + target.remaining());
    for (long position = offset; position < endOffset; ) {
      int count = openChannel(file).read(target, position);
      if (count < 0) {
        throw new IOException(
            "the backing file ends at offset " + position + "; expected " + file.size + " bytes");
      }
      position += count;
    }
  }

  void writeBytes(Inode file, long offset, ByteBuffer source) throws IOException {
    for (long position = offset; source.hasRemaining(); ) {
      position += openChannel(file).write(source, position);
      file.size = Math.max(file.size, position);
    }
  }

  void setSize(Inode file, long size) throws IOException {
    if (size > file.size) {
      writeBytes(file, size - 1, ByteBuffer.allocate(1));
    } else if (size < file.size) {
      openChannel(file).truncate(size);
      file.size = size;
    }
  }

  /** Copies the content of a deleted {@code file} to the new backing file {@code path}. */
  void copyContent(Inode file, Path path) throws IOException {
    Files.copy(Channels.newInputStream(openChannel(file).position(0)), path);
    closeChannel(file);
  }

  /** The channel of a file that is deleted afterwards stays open until {@link #closeChannel}. */
  FileChannel openChannel(Inode file) throws IOException {
    FileChannel channel = channels.get(file);
    if (channel == null) {
      if (channels.size() >= MAX_OPEN_FILE_COUNT) {
        for (Inode unused :
            channels.keySet().stream().filter(open -> !open.isDeleted()).limit(1).toList()) {
          closeChannel(unused);
        }
      }
      channel =
          FileChannel.open(
              file.resolvePath(),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              LinkOption.NOFOLLOW_LINKS);
      channels.put(file, channel);
    }
    return channel;
  }

  void closeChannel(Inode file) throws IOException {
    FileChannel channel = channels.remove(file);
    if (channel != null) {
      channel.close();
    }
  }

  void closeChannels() throws IOException {
    for (Inode file : List.copyOf(channels.keySet())) {
      closeChannel(file);
    }
  }
}
