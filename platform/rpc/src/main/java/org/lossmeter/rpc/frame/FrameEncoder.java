package org.lossmeter.rpc.frame;

import io.netty.handler.codec.LengthFieldPrepender;
import org.lossmeter.network.channel.DirectSocket;

/** Prefixes each frame with its length. A handler that bypasses it writes the prefix itself. */
public final class FrameEncoder extends LengthFieldPrepender implements DirectSocket.Bypassable {
  public FrameEncoder() {
    super(Integer.BYTES);
  }

  @Override
  public boolean isTransparent() {
    return true;
  }
}
