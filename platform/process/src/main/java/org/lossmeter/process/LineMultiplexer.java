package org.lossmeter.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries many two-way channels of text lines over one pair of streams. The line {@code ID TEXT}
 * belongs to a channel, and {@code ID} alone ends its sender's side. No write blocks, and a channel
 * whose reader is slow delays no other. Thread-safe.
 */
public final class LineMultiplexer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LineMultiplexer.class);
  private static final Pattern LINE = Pattern.compile("([0-9]{1,18})( .*)?", Pattern.DOTALL);
  private static final byte[] END_OF_INPUT = {};

  private final OutputStream output;
  private final Map<Long, Channel> channels = new ConcurrentHashMap<>();

  /** Has at most one thread, and none while it is idle. */
  private final Executor writer =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("control-writer", true));

  private volatile boolean inputEnded;

  public LineMultiplexer(OutputStream output) {
    this.output = output;
  }

  /** {@code id} must not be negative, and must never be used again. */
  public Channel openChannel(long id) {
    Channel channel = new Channel(id);
    channels.put(id, channel);
    if (inputEnded) {
      channel.endInput();
    }
    return channel;
  }

  /**
   * Passes the lines of {@code input} to their channels, and ends the input of all when it ends.
   *
   * @param listener gets each channel that the peer opens, and must not block
   */
  public void dispatchUntilEnd(InputStream input, Consumer<Channel> listener) throws IOException {
    try (BufferedReader reader = new BufferedReader(new InputStreamReader(input, UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        dispatchLine(line, listener);
      }
    } finally {
      inputEnded = true;
      channels.values().forEach(Channel::endInput);
    }
  }

  private void dispatchLine(String line, Consumer<Channel> listener) {
    Matcher matcher = LINE.matcher(line);
    if (!matcher.matches()) {
      // The JVM prints its own warnings on standard output.
      LOGGER.warn("Ignoring a line without a channel ID: {}", line);
      return;
    }
    long id = Long.parseLong(matcher.group(1));
    String text = matcher.group(2);
    Channel channel = text == null ? channels.remove(id) : channels.get(id);
    if (text != null) {
      if (channel == null) {
        channel = openChannel(id);
        listener.accept(channel);
      }
      channel.receivedLines.add((text.substring(1) + "\n").getBytes(UTF_8));
    } else if (channel != null) {
      channel.endInput();
      channel.peerClose.complete(null);
    }
  }

  private void writeLine(String line) {
    writer.execute(
        () -> {
          try {
            output.write((line + "\n").getBytes(UTF_8));
            output.flush();
          } catch (IOException e) {
            LOGGER.debug("The peer exited before it got a line", e);
          }
        });
  }

  /** One channel. Its input is confined to one thread. */
  public final class Channel {
    private final long id;
    private final BlockingQueue<byte[]> receivedLines = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> peerClose = new CompletableFuture<>();
    private final LineInput channelInput = new LineInput();
    private final OutputStream channelOutput = new LineOutput();

    private Channel(long id) {
      this.id = id;
    }

    /** Blocks for the next line, and returns no bytes at the end of the input. */
    public byte[] readLine() throws IOException {
      return channelInput.awaitLine().readAllBytes();
    }

    public InputStream getInput() {
      return channelInput;
    }

    /** Ends the input after the lines that have arrived. May be called from any thread. */
    public void endInput() {
      receivedLines.add(END_OF_INPUT);
    }

    /** Sends each complete line. After a close, it discards them. */
    public OutputStream getOutput() {
      return channelOutput;
    }

    /** Completes when the peer closes its output, but not when the whole input ends. */
    public CompletableFuture<Void> awaitPeerClose() {
      return peerClose.copy();
    }

    private final class LineInput extends InputStream {
      private ByteArrayInputStream line = new ByteArrayInputStream(new byte[0]);
      private boolean ended;

      @Override
      public int read() throws IOException {
        return awaitLine().read();
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return length == 0 ? 0 : awaitLine().read(bytes, offset, length);
      }

      @Override
      public int available() {
        byte[] nextLine = ended ? null : receivedLines.peek();
        return line.available() + (nextLine == null ? 0 : nextLine.length);
      }

      private InputStream awaitLine() throws InterruptedIOException {
        if (!ended && line.available() == 0) {
          try {
            line = new ByteArrayInputStream(receivedLines.take());
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading channel " + id);
          }
          ended = line.available() == 0;
        }
        return line;
      }
    }

    private final class LineOutput extends OutputStream {
      private final ByteArrayOutputStream line = new ByteArrayOutputStream();
      private boolean closed;

      @Override
      public synchronized void write(int value) {
        if (value != '\n') {
          line.write(value);
          return;
        }
        String text = line.toString(UTF_8);
        line.reset();
        if (!closed) {
          writeLine(id + " " + text);
        }
      }

      @Override
      public synchronized void write(byte[] bytes, int offset, int length) {
        for (int index = offset; index < offset + length; index++) {
          write(bytes[index]);
        }
      }

      @Override
      public synchronized void close() {
        if (!closed) {
          closed = true;
          writeLine(Long.toString(id));
        }
      }
    }
  }
}
