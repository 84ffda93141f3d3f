package org.lossmeter.adapters.builtin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.lossmeter.common.Endpoint;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.RedisInputStream;
import redis.clients.jedis.util.RedisOutputStream;

/**
 * A blocking connection to a node. It uses Jedis's codec on a socket of its own, because an export
 * continues as a raw byte stream, which a Jedis connection does not expose. After an {@link
 * IOException} it must be closed. Not thread-safe.
 */
final class NodeConnection implements Closeable {
  private final Socket socket;
  private final ReplyInput input;
  private final RedisOutputStream output;

  private static final class ReplyInput extends RedisInputStream {
    ReplyInput(InputStream source) {
      super(source);
    }

    InputStream getRemainingStream() {
      return new SequenceInputStream(new ByteArrayInputStream(buf, count, limit - count), in);
    }
  }

  private NodeConnection(Socket socket) throws IOException {
    this.socket = socket;
    input = new ReplyInput(socket.getInputStream());
    output = new RedisOutputStream(socket.getOutputStream());
  }

  /** Connects and authenticates with {@code token}. */
  static NodeConnection connect(Endpoint endpoint, String token, Duration timeout)
      throws IOException {
    Socket socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.connect(
          new InetSocketAddress(endpoint.host(), endpoint.port()), toSocketTimeout(timeout));
      NodeConnection connection = new NodeConnection(socket);
      connection.executeCommand(List.of("AUTH", token), timeout);
      return connection;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** Returns the content of a scalar reply. An error reply is thrown as an {@link IOException}. */
  byte[] executeCommand(List<String> arguments, Duration timeout) throws IOException {
    String name = arguments.get(0);
    socket.setSoTimeout(toSocketTimeout(timeout));
    try {
      Protocol.sendCommand(
          output,
          new CommandArguments(() -> name.getBytes(UTF_8))
              .addObjects(arguments.subList(1, arguments.size())));
      output.flush();
      Object reply = Protocol.read(input);
      return reply instanceof byte[] content ? content : String.valueOf(reply).getBytes(UTF_8);
    } catch (JedisDataException e) {
      throw new IOException(name + " was answered with -" + e.getMessage(), e);
    } catch (JedisConnectionException e) {
      throw e.getCause() instanceof IOException cause
          ? cause
          : new EOFException(name + ": " + e.getMessage());
    }
  }

  /**
   * Returns the bytes that follow the last reply, with the last command's timeout on each read.
   * Call it once, and send no command afterwards.
   */
  InputStream openRemainingStream() {
    return input.getRemainingStream();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** A socket timeout of 0 would mean no timeout. */
  private static int toSocketTimeout(Duration timeout) {
    return (int) Math.max(1, Math.min(Integer.MAX_VALUE, timeout.toMillis()));
  }
}
