package org.lossmeter.database.state;

import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.CounterDictionary;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;

/** A frame of the state file. A segment is its dictionary, its blocks and then its index. */
record SegmentFrame(Type type, ByteReader body) {
  /** The ordinal is stored. */
  enum Type {
    /** A {@link CounterDictionary}. */
    DICTIONARY,
    /** A {@link Block}. */
    BLOCK,
    /**
     * The block count, each block's offset in the segment and its last key ID, and this frame's own
     * offset in the segment as 4 bytes.
     */
    INDEX
  }

  private static final Type[] TYPES = Type.values();

  /** Returns the offset to pass to {@link Frames#finishFrame}. */
  @SuppressWarnings("EnumOrdinal")
  static int startFrame(Type type, ByteWriter output) {
    int frameOffset = Frames.startFrame(output);
    output.writeVarint(type.ordinal());
    return frameOffset;
  }

  /** Consumes one frame of {@code frames} and verifies its checksum. */
  static SegmentFrame readFrom(ByteReader frames) {
    ByteReader body = Frames.readBody(frames);
    int ordinal = body.readSize();
    if (ordinal >= TYPES.length) {
      throw new MalformedDataException("unknown frame type " + ordinal);
    }
    return new SegmentFrame(TYPES[ordinal], body);
  }
}
