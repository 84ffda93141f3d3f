package org.lossmeter.database.format;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.lossmeter.storage.StorageFile;

/** Reads a file in chunks of whole frames, into one reused buffer. Not thread-safe. */
public final class FrameReader {
  private final StorageFile file;
  private final int chunkBytes;
  private byte[] buffer;

  public FrameReader(StorageFile file, int chunkBytes) {
    this.file = file;
    this.chunkBytes = chunkBytes;
    this.buffer = new byte[chunkBytes];
  }

  /**
   * Returns consecutive frames from {@code startOffset}, valid until the next call. Checksums are
   * not verified. The result is empty only if the first frame extends past {@code endOffset}.
   *
   * @throws MalformedDataException if the length of the first frame is out of range
   */
  public ByteReader readChunk(long startOffset, long endOffset) throws IOException {
    long availableBytes = endOffset - startOffset;
    ByteReader chunk = readBytes(startOffset, (int) Math.min(chunkBytes, availableBytes));
    if (chunk.getRemaining() >= Frames.HEADER_BYTES) {
      int frameBytes = Frames.peekFrameBytes(chunk);
      if (frameBytes > chunk.getRemaining() && frameBytes <= availableBytes) {
        return readBytes(startOffset, frameBytes);
      }
    }
    while (Frames.hasWellFormedFrame(chunk)) {
      chunk.skipBytes(Frames.peekFrameBytes(chunk));
    }
    return new ByteReader(buffer, 0, chunk.getOffset());
  }

  /**
   * Like {@link #readChunk}, between two frame boundaries. Fails, naming {@code fileName}, unless
   * there is at least one frame and every checksum is right.
   */
  public ByteReader readVerifiedChunk(String fileName, long startOffset, long endOffset)
      throws IOException {
    try {
      ByteReader frames = readChunk(startOffset, endOffset);
      if (!frames.hasRemaining()) {
        throw new MalformedDataException("the first frame extends past offset " + endOffset);
      }
      Frames.verifyChecksums(frames);
      return frames;
    } catch (MalformedDataException e) {
      throw new IOException(fileName + " is corrupt after offset " + startOffset, e);
    }
  }

  /** Fills {@code destination} from {@code file}, starting at {@code offset}. */
  public static void readFully(StorageFile file, ByteBuffer destination, long offset)
      throws IOException {
    long endOffset = offset + destination.remaining();
    while (destination.hasRemaining()) {
      if (file.read(destination, endOffset - destination.remaining()) <= 0) {
        throw new EOFException("file ends before offset " + endOffset);
      }
    }
  }

  /** Returns {@code byteCount} bytes from {@code offset}, valid until the next call. */
  public ByteReader readBytes(long offset, int byteCount) throws IOException {
    if (buffer.length < byteCount) {
      buffer = new byte[byteCount];
    }
    readFully(file, ByteBuffer.wrap(buffer, 0, byteCount), offset);
    return new ByteReader(buffer, 0, byteCount);
  }
}
