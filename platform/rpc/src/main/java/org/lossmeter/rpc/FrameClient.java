package org.lossmeter.rpc;

import io.netty.channel.ChannelPipeline;
import org.lossmeter.rpc.frame.ClientFrameDecoder;
import org.lossmeter.rpc.frame.FrameEncoder;
import org.lossmeter.rpc.frame.HandshakeSender;

/** The dialing side of a framed connection. */
public final class FrameClient {
  private FrameClient() {}

  /**
   * Appends the framing handlers to the {@code pipeline} of a channel that is not yet connected.
   * Later handlers read and write one {@code ByteBuf} per frame, and may write as soon as the
   * channel is connected. A refusal reaches them as a {@link HandshakeException}, followed by the
   * close.
   */
  public static void configure(ChannelPipeline pipeline, Handshake handshake, int maxFrameBytes) {
    pipeline.addLast(
        new FrameEncoder(), new HandshakeSender(handshake), new ClientFrameDecoder(maxFrameBytes));
  }
}
