package org.lossmeter.database.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.storage.StorageFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a connection from the node's event loop to an export loop, sends a byte range of a file as
 * fast as the client reads it, and closes the connection.
 */
final class ExportStream extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExportStream.class);
  private static final int CHUNK_BYTES = 256 << 10;

  private final EventLoop exportLoop;
  private final StorageFile file;
  private final long endOffset;
  private long offset;

  ExportStream(EventLoop exportLoop, StorageFile file, long startOffset, long endOffset) {
    this.exportLoop = exportLoop;
    this.file = file;
    this.offset = startOffset;
    this.endOffset = endOffset;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context
        .deregister()
        .addListener(
            deregistered ->
                exportLoop
                    .register(context.channel())
                    .addListener((ChannelFutureListener) this::sendNextChunk));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void sendNextChunk(ChannelFuture previous) {
    Channel channel = previous.channel();
    if (!previous.isSuccess() || offset == endOffset) {
      channel.close();
      return;
    }
    int length = (int) Math.min(CHUNK_BYTES, endOffset - offset);
    ByteBuf chunk = channel.alloc().ioBuffer(length);
    try {
      FrameReader.readFully(file, chunk.nioBuffer(0, length), offset);
    } catch (IOException e) {
      LOGGER.warn("Export failed at offset {}", offset, e);
      chunk.release();
      channel.close();
      return;
    }
    offset += length;
    // A new task for each chunk lets the other exports on this loop make progress too.
    channel
        .writeAndFlush(chunk.writerIndex(length))
        .addListener((ChannelFutureListener) sent -> exportLoop.execute(() -> sendNextChunk(sent)));
  }
}
