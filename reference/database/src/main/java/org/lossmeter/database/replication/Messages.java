package org.lossmeter.database.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.log.LogHistory;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.state.SegmentChunk;
import org.lossmeter.database.state.SegmentHeader;

/**
 * The replication protocol. A replica sends {@link Subscribe} and then {@link Ack}s. The primary
 * sends {@link Accept} and then {@link Batches}. Each message starts with a type byte.
 *
 * <p>A primary that has purged the next batch sends {@link LogPurged}. The replica answers with
 * {@link RequestState}, and gets {@link Segment}s with their {@link Chunk}s until the batches can
 * continue.
 */
public final class Messages {
  /** A frame's length is below 2^24, so its first byte is 0 and log bytes need no envelope. */
  private static final int BATCHES = 0;

  private static final int SUBSCRIBE = 1;
  private static final int ACCEPT = 2;
  private static final int ACK = 3;
  private static final int LOG_PURGED = 4;
  private static final int REQUEST_STATE = 5;
  private static final int SEGMENT = 6;
  private static final int CHUNK = 7;
  private static final int COMMITTED = 8;

  /** A message of either direction. */
  public sealed interface Message {
    ByteReader encode();
  }

  /** Asks the primary of {@code term} for the log that the replica's {@code history} lacks. */
  public record Subscribe(String replica, long term, LogHistory history) implements Message {
    @Override
    public ByteReader encode() {
      ByteWriter output = startMessage(SUBSCRIBE);
      writeText(output, replica);
      output.writeVarint(term);
      history.writeTo(output);
      return output.asReader();
    }
  }

  /** Tells the replica to truncate to {@code commonEnd}, where the batches will start. */
  public record Accept(LogPosition commonEnd, long primaryEndOffset, List<String> replicaSet)
      implements Message {
    @Override
    public ByteReader encode() {
      ByteWriter output = startMessage(ACCEPT);
      commonEnd.writeTo(output);
      output.writeVarint(primaryEndOffset);
      replicaSet.forEach(replica -> writeText(output, replica));
      return output.asReader();
    }
  }

  /** One or more frames, exactly as they are in the primary's log. */
  public record Batches(ByteReader frames) implements Message {
    @Override
    public ByteReader encode() {
      return frames;
    }
  }

  /** Confirms that the primary's log up to {@code offset} has reached the replica's ack point. */
  public record Ack(long offset) implements Message {
    @Override
    public ByteReader encode() {
      ByteWriter output = startMessage(ACK);
      output.writeVarint(offset);
      return output.asReader();
    }
  }

  /** Lets the replica purge its log up to {@code offset}, which is committed. */
  public record Committed(long offset) implements Message {
    @Override
    public ByteReader encode() {
      ByteWriter output = startMessage(COMMITTED);
      output.writeVarint(offset);
      return output.asReader();
    }
  }

  /** Tells the replica that the primary's log lacks the next batch. */
  public record LogPurged() implements Message {
    @Override
    public ByteReader encode() {
      return startMessage(LOG_PURGED).asReader();
    }
  }

  /** Asks for the state's segments from the boundary {@code start}. */
  public record RequestState(LogPosition start) implements Message {
    @Override
    public ByteReader encode() {
      ByteWriter output = startMessage(REQUEST_STATE);
      start.writeTo(output);
      return output.asReader();
    }
  }

  /** Precedes the chunks of one segment. */
  public record Segment(SegmentHeader header) implements Message {
    @Override
    public ByteReader encode() {
      ByteWriter output = startMessage(SEGMENT);
      header.writeTo(output);
      return output.asReader();
    }
  }

  /** The next keys or blocks of the announced segment. */
  public record Chunk(SegmentChunk chunk) implements Message {
    @Override
    public ByteReader encode() {
      ByteWriter output = startMessage(CHUNK);
      chunk.writeTo(output);
      return output.asReader();
    }
  }

  private Messages() {}

  public static Message decodeMessage(ByteReader message) {
    ByteReader input = message.duplicate();
    int type = input.readSize();
    return switch (type) {
      case BATCHES -> new Batches(message);
      case SUBSCRIBE ->
          new Subscribe(readText(input), input.readVarint(), LogHistory.readFrom(input));
      case ACCEPT -> new Accept(LogPosition.readFrom(input), input.readVarint(), readTexts(input));
      case ACK -> new Ack(input.readVarint());
      case COMMITTED -> new Committed(input.readVarint());
      case LOG_PURGED -> new LogPurged();
      case REQUEST_STATE -> new RequestState(LogPosition.readFrom(input));
      case SEGMENT -> new Segment(SegmentHeader.readFrom(input));
      case CHUNK -> new Chunk(SegmentChunk.readFrom(input));
      default -> throw new MalformedDataException("unknown replication message type " + type);
    };
  }

  private static ByteWriter startMessage(int type) {
    ByteWriter output = new ByteWriter();
    output.writeVarint(type);
    return output;
  }

  private static void writeText(ByteWriter output, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    output.writeField(bytes, 0, bytes.length);
  }

  private static String readText(ByteReader input) {
    return new String(input.readField(), UTF_8);
  }

  private static List<String> readTexts(ByteReader input) {
    List<String> texts = new ArrayList<>();
    while (input.hasRemaining()) {
      texts.add(readText(input));
    }
    return texts;
  }
}
