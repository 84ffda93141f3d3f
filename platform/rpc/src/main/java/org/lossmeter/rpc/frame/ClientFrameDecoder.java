package org.lossmeter.rpc.frame;

import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import org.lossmeter.rpc.HandshakeException;

/** Reads the server's reply to the handshake, then passes its frames on. */
public final class ClientFrameDecoder extends FrameDecoder {
  public ClientFrameDecoder(int maxFrameBytes) {
    super(maxFrameBytes);
  }

  @Override
  void handleHandshake(ChannelHandlerContext context, String text) throws HandshakeException {
    if (!text.isEmpty()) {
      throw new HandshakeException("handshake refused: " + text);
    }
  }

  @Override
  void reportFailure(ChannelHandlerContext context, IOException cause) {
    context.fireExceptionCaught(cause);
  }
}
