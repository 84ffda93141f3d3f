package org.lossmeter.ledger.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.lossmeter.ledger.protocol.Message.Accept;
import org.lossmeter.ledger.protocol.Message.Accepted;
import org.lossmeter.ledger.protocol.Message.Append;
import org.lossmeter.ledger.protocol.Message.Entries;
import org.lossmeter.ledger.protocol.Message.Fenced;
import org.lossmeter.ledger.protocol.Message.Fetch;
import org.lossmeter.ledger.protocol.Message.Resend;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Message.StatusRequest;
import org.lossmeter.ledger.protocol.Message.Vote;

/** The wire form of a {@link Message}: a type byte, the fields, and a CRC32C of both. */
public final class MessageCodec {
  private static final int APPEND = 1;
  private static final int VOTE = 2;
  private static final int RESEND = 3;
  private static final int FENCED = 4;
  private static final int STATUS_REQUEST = 5;
  private static final int STATUS = 6;
  private static final int ACCEPT = 7;
  private static final int ACCEPTED = 8;
  private static final int FETCH = 9;
  private static final int ENTRIES = 10;
  private static final List<NodeState> STATES = List.of(NodeState.values());
  private static final int TYPICAL_FIELD_BYTES = 256;

  private MessageCodec() {}

  /** Returns an initial buffer capacity that avoids copying a message's entries twice. */
  public static int estimateSize(Message message) {
    List<byte[]> entries = List.of();
    if (message instanceof Append append) {
      entries = append.entries();
    } else if (message instanceof Entries reply) {
      entries = reply.entries();
    }
    int size = TYPICAL_FIELD_BYTES;
    for (byte[] entry : entries) {
      size += Integer.BYTES + entry.length;
    }
    return size;
  }

  public static void encode(Message message, ByteBuf output) {
    int start = output.writerIndex();
    writeMessage(output, message);
    output.writeInt(Fields.computeChecksum(output.nioBuffer(start, output.writerIndex() - start)));
  }

  /**
   * Decodes the readable bytes of {@code frame}.
   *
   * @throws CorruptedFrameException if they are not exactly one message
   */
  public static Message decode(ByteBuf frame) {
    if (frame.readableBytes() <= Integer.BYTES) {
      throw new CorruptedFrameException("Message has only " + frame.readableBytes() + " bytes");
    }
    ByteBuf body = frame.readSlice(frame.readableBytes() - Integer.BYTES);
    if (Fields.computeChecksum(body.nioBuffer()) != frame.readInt()) {
      throw new CorruptedFrameException("Message checksum does not match");
    }
    try {
      Message message = readMessage(body);
      if (body.isReadable()) {
        throw new CorruptedFrameException("Message has " + body.readableBytes() + " extra bytes");
      }
      return message;
    } catch (IndexOutOfBoundsException e) {
      throw new CorruptedFrameException("Message field is truncated or out of range", e);
    }
  }

  private static void writeMessage(ByteBuf output, Message message) {
    if (message instanceof Append append) {
      Fields.writeString(output.writeByte(APPEND), append.stream());
      Fields.writeList(output.writeLong(append.firstIndex()), append.entries(), Fields::writeBytes);
    } else if (message instanceof Vote vote) {
      writeEpoch(output.writeByte(VOTE), vote.epoch());
      output.writeLong(vote.durableCount());
    } else if (message instanceof Resend resend) {
      output.writeByte(RESEND).writeLong(resend.firstIndex());
    } else if (message instanceof Fenced) {
      output.writeByte(FENCED);
    } else if (message instanceof StatusRequest request) {
      writeStatusRequest(output.writeByte(STATUS_REQUEST), request);
    } else if (message instanceof Status status) {
      writeStatus(output.writeByte(STATUS), status);
    } else if (message instanceof Accept accept) {
      Fields.writeProposal(output.writeByte(ACCEPT), accept.proposal());
    } else if (message instanceof Accepted accepted) {
      writeEpoch(output.writeByte(ACCEPTED), accepted.epoch());
      Fields.writeString(output, accepted.key());
    } else if (message instanceof Fetch fetch) {
      Fields.writeString(output.writeByte(FETCH), fetch.stream());
      output.writeLong(fetch.firstIndex());
    } else {
      Entries entries = (Entries) message;
      Fields.writeString(output.writeByte(ENTRIES), entries.stream());
      Fields.writeList(
          output.writeLong(entries.firstIndex()), entries.entries(), Fields::writeBytes);
    }
  }

  private static Message readMessage(ByteBuf input) {
    int type = input.readByte();
    return switch (type) {
      case APPEND ->
          new Append(
              Fields.readString(input),
              Fields.readIndex(input),
              Fields.readList(input, Fields::readBytes));
      case VOTE -> new Vote(readEpoch(input), Fields.readIndex(input));
      case RESEND -> new Resend(Fields.readIndex(input));
      case FENCED -> new Fenced();
      case STATUS_REQUEST -> readStatusRequest(input);
      case STATUS -> readStatus(input);
      case ACCEPT -> new Accept(Fields.readProposal(input));
      case ACCEPTED -> new Accepted(readEpoch(input), Fields.readString(input));
      case FETCH -> new Fetch(Fields.readString(input), Fields.readIndex(input));
      case ENTRIES ->
          new Entries(
              Fields.readString(input),
              Fields.readIndex(input),
              Fields.readList(input, Fields::readBytes));
      default -> throw new CorruptedFrameException("Unknown message type " + type);
    };
  }

  private static void writeStatusRequest(ByteBuf output, StatusRequest request) {
    Epoch epoch = request.epoch();
    output.writeLong(request.sentNanos()).writeBoolean(epoch != null);
    if (epoch != null) {
      writeEpoch(output, epoch);
    }
    output.writeLong(request.controllerId());
    output.writeBoolean(request.fence()).writeBoolean(request.includeProposals());
  }

  private static StatusRequest readStatusRequest(ByteBuf input) {
    return new StatusRequest(
        input.readLong(),
        input.readBoolean() ? readEpoch(input) : null,
        input.readLong(),
        input.readBoolean(),
        input.readBoolean());
  }

  private static void writeStatus(ByteBuf output, Status status) {
    writeEpoch(output.writeLong(status.requestSentNanos()), status.epoch());
    output.writeByte(STATES.indexOf(status.state())).writeLong(status.promisedControllerId());
    ContactEvidence contact = status.contact();
    output.writeBoolean(status.fenced()).writeBoolean(contact != null);
    if (contact != null) {
      output.writeLong(contact.longestGapNanos()).writeLong(contact.ageNanos());
    }
    Fields.writeList(output, status.streams(), MessageCodec::writePrefix);
    Fields.writeList(output, status.proposals(), Fields::writeProposal);
  }

  private static Status readStatus(ByteBuf input) {
    return new Status(
        input.readLong(),
        readEpoch(input),
        STATES.get(input.readByte()),
        input.readLong(),
        input.readBoolean(),
        input.readBoolean() ? new ContactEvidence(input.readLong(), input.readLong()) : null,
        Fields.readList(input, MessageCodec::readPrefix),
        Fields.readList(input, Fields::readProposal));
  }

  private static void writePrefix(ByteBuf output, StreamPrefix prefix) {
    Fields.writeString(output, prefix.name());
    output.writeLong(prefix.entryCount()).writeLong(prefix.digest());
  }

  private static StreamPrefix readPrefix(ByteBuf input) {
    return new StreamPrefix(Fields.readString(input), Fields.readIndex(input), input.readLong());
  }

  private static void writeEpoch(ByteBuf output, Epoch epoch) {
    Fields.writeList(output, epoch.incarnations(), ByteBuf::writeInt);
  }

  private static Epoch readEpoch(ByteBuf input) {
    return new Epoch(Fields.readList(input, ByteBuf::readInt));
  }
}
