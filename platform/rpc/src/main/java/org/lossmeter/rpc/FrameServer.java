package org.lossmeter.rpc;

import io.netty.channel.ChannelPipeline;
import org.lossmeter.rpc.frame.FrameEncoder;
import org.lossmeter.rpc.frame.ServerFrameDecoder;

/** The accepting side of a framed connection. */
public final class FrameServer {
  private FrameServer() {}

  /**
   * Appends the framing handlers to {@code pipeline}. Later handlers read and write one {@code
   * ByteBuf} per frame, and read nothing before the client has presented {@code handshake}. A
   * refused or missing handshake, or a frame above {@code maxFrameBytes}, closes the connection.
   */
  public static void configure(ChannelPipeline pipeline, Handshake handshake, int maxFrameBytes) {
    pipeline.addLast(new FrameEncoder(), new ServerFrameDecoder(handshake, maxFrameBytes));
  }
}
