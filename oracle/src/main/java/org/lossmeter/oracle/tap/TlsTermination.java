package org.lossmeter.oracle.tap;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Detects a client's start of TLS, and then decrypts between the two channels. Both sessions use
 * the trial's own certificate, so the client still verifies it.
 */
final class TlsTermination extends ByteToMessageDecoder {
  private static final byte HANDSHAKE_RECORD = 0x16;
  private static final long POSTGRESQL_SSL_REQUEST = 0x0000_0008_04d2_162fL;

  /** The header of a MySQL packet of 32 bytes with sequence ID 1. */
  private static final int MYSQL_SSL_REQUEST = 0x2000_0001;

  private static final int MYSQL_SSL_REQUEST_BYTES = 36;

  /** The two ends of the tap's sessions. */
  record Contexts(SslContext server, SslContext client) {
    static Contexts readFile(Path pemFile) throws IOException {
      return new Contexts(
          SslContextBuilder.forServer(pemFile.toFile(), pemFile.toFile()).build(),
          SslContextBuilder.forClient()
              .trustManager(pemFile.toFile())
              .endpointIdentificationAlgorithm("")
              .build());
    }
  }

  private final SocketChannel upstream;
  private final Contexts contexts;
  private final Runnable startListener;

  TlsTermination(SocketChannel upstream, Contexts contexts, Runnable startListener) {
    this.upstream = upstream;
    this.contexts = contexts;
    this.startListener = startListener;
  }

  /** Every first message, plain or not, has at least 8 bytes. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (!input.isReadable(Long.BYTES)) {
      return;
    }
    int start = input.readerIndex();
    if (input.getLong(start) == POSTGRESQL_SSL_REQUEST) {
      upstream.writeAndFlush(input.readBytes(Long.BYTES));
    } else if (input.getInt(start) == MYSQL_SSL_REQUEST) {
      if (input.isReadable(MYSQL_SSL_REQUEST_BYTES)) {
        upstream.writeAndFlush(input.readBytes(MYSQL_SSL_REQUEST_BYTES));
      }
    } else if (input.getByte(start) == HANDSHAKE_RECORD) {
      startListener.run();
      upstream.pipeline().addFirst(contexts.client().newHandler(upstream.alloc()));
      context.pipeline().replace(this, null, contexts.server().newHandler(context.alloc()));
    } else {
      // A PostgreSQL cancel request is not encrypted.
      context.pipeline().remove(this);
    }
  }
}
