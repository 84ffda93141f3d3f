package org.lossmeter.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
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

class MessageCodecTest {
  @Property(tries = 100, seed = "1")
  void decodesWhatWasEncoded(@ForAll long seed, @ForAll @Size(max = 4) List<byte[]> entries) {
    for (Message expected : createMessages(new Random(seed), entries)) {
      Message actual = MessageCodec.decode(encodeMessage(expected));

      assertThat(actual).hasSameClassAs(expected).usingRecursiveComparison().isEqualTo(expected);
    }
  }

  @Property(tries = 200, seed = "2")
  void refusesAFlippedBit(@ForAll long seed) {
    Random random = new Random(seed);
    for (Message message : createMessages(random, List.of(new byte[9]))) {
      ByteBuf frame = encodeMessage(message);
      int offset = random.nextInt(frame.readableBytes());
      frame.setByte(offset, frame.getByte(offset) ^ (1 << random.nextInt(8)));

      assertThatThrownBy(() -> MessageCodec.decode(frame))
          .isInstanceOf(CorruptedFrameException.class);
    }
  }

  @Property(tries = 200, seed = "3")
  void refusesATruncatedMessageWithAValidChecksum(@ForAll long seed) {
    Random random = new Random(seed);
    for (Message message : createMessages(random, List.of(new byte[9]))) {
      ByteBuf frame = encodeMessage(message);
      frame.writerIndex(random.nextInt(frame.readableBytes() - Integer.BYTES));
      frame.writeInt(Fields.computeChecksum(frame.nioBuffer()));

      assertThatThrownBy(() -> MessageCodec.decode(frame))
          .isInstanceOf(CorruptedFrameException.class);
    }
  }

  private static ByteBuf encodeMessage(Message message) {
    ByteBuf frame = Unpooled.buffer();
    MessageCodec.encode(message, frame);
    return frame;
  }

  private static List<Message> createMessages(Random random, List<byte[]> entries) {
    String name = "ström-" + random.nextInt();
    long index = random.nextLong(Long.MAX_VALUE);
    Epoch epoch = Epoch.createInitial(5, random.nextInt(5), random.nextInt(1, 1_000));
    Proposal proposal = new Proposal(name, random.nextLong(), new byte[] {1, 2});
    ContactEvidence contact =
        random.nextBoolean() ? new ContactEvidence(random.nextLong(), random.nextLong()) : null;
    return List.of(
        new Append(name, index, entries),
        new Vote(epoch, index),
        new Resend(index),
        new Fenced(),
        new StatusRequest(
            random.nextLong(),
            random.nextBoolean() ? epoch : null,
            random.nextLong(),
            random.nextBoolean(),
            random.nextBoolean()),
        new Status(
            random.nextLong(),
            epoch,
            random.nextBoolean() ? NodeState.RECOVERING : NodeState.IN_SERVICE,
            random.nextLong(),
            random.nextBoolean(),
            contact,
            List.of(new StreamPrefix(name, index, random.nextLong())),
            List.of(proposal)),
        new Accept(proposal),
        new Accepted(epoch, name),
        new Fetch(name, index),
        new Entries(name, index, entries));
  }
}
