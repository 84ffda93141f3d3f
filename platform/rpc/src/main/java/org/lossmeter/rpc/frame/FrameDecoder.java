package org.lossmeter.rpc.frame;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import org.lossmeter.network.channel.DirectSocket;
import org.lossmeter.rpc.HandshakeException;

/**
 * Splits a stream into frames with a 4-byte big-endian length prefix. The first frame belongs to
 * the handshake and has a small size limit, so an unauthenticated peer cannot occupy memory.
 * Nothing is decoded after a protocol violation.
 */
abstract class FrameDecoder extends ByteToMessageDecoder implements DirectSocket.Bypassable {
  private static final int MAX_HANDSHAKE_BYTES = 1024;

  private final int maxFrameBytes;
  private boolean handshakeReceived;
  private boolean failed;

  FrameDecoder(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /** Handles the text of the first frame; an exception closes the connection. */
  abstract void handleHandshake(ChannelHandlerContext context, String text)
      throws HandshakeException;

  /** Reports why the connection is about to be closed. */
  abstract void reportFailure(ChannelHandlerContext context, IOException cause);

  @Override
  public final boolean isTransparent() {
    return handshakeReceived && !failed && actualReadableBytes() == 0;
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    if (failed) {
      input.skipBytes(input.readableBytes());
      return;
    }
    try {
      decodeFrame(context, input, frames);
    } catch (IOException e) {
      failed = true;
      reportFailure(context, e);
      context.close();
    }
  }

  private void decodeFrame(ChannelHandlerContext context, ByteBuf input, List<Object> frames)
      throws IOException {
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    long length = input.getUnsignedInt(input.readerIndex());
    int limit = handshakeReceived ? maxFrameBytes : MAX_HANDSHAKE_BYTES;
    if (length > limit) {
      throw new IOException("frame length " + length + " exceeds the limit of " + limit + " bytes");
    }
    if (input.readableBytes() - Integer.BYTES < length) {
      return;
    }
    ByteBuf frame = input.skipBytes(Integer.BYTES).readSlice((int) length);
    if (handshakeReceived) {
      frames.add(frame.retain());
    } else {
      handleHandshake(context, frame.toString(UTF_8));
      handshakeReceived = true;
    }
  }
}
